package io.tidetable.core.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.engine.TableReader;
import io.tidetable.wire.Reply;
import io.tidetable.wire.TopRows;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopSearchTest {
    private final List<String> calls = new ArrayList<>();
    private final List<TableReader> partitions =
            IntStream.of(2, 3, 1).<TableReader>mapToObj(OneRow::new).toList();

    @Test
    void theFirstRankedQueryIsAnsweredBeforeAnyHintsAreBuilt() {
        TopSearch search = answered(true);
        assertThat(calls).containsExactlyInAnyOrder("scan 1", "scan 2", "scan 3");
        calls.clear();
        assertThat(search.hasFollowUp()).isTrue();
        assertThat(search.followUp()).isTrue();
        assertThat(calls).containsExactlyInAnyOrder("build 1", "build 2", "build 3");
    }

    @Test
    void aLaterQueryOpensOnlyThePartitionsThatCanGetIn() {
        assertThat(answered(true).followUp()).isTrue();
        calls.clear();
        assertThat(answered(true).hasFollowUp()).isFalse();
        assertThat(calls).containsExactly("hints 3");
    }

    @Test
    void anOrderThatTheJobDoesNotRankByGetsNoHints() {
        assertThat(answered(false).hasFollowUp()).isFalse();
    }

    private TopSearch answered(boolean ranked) {
        var search = new TopSearch(partitions, new TopRows.Order(0, true), 1, ranked ? 16 : 0, 1);
        assertThat(search.step()).isTrue();
        assertThat(((Reply.Top) search.reply(0, false, 0)).rows())
                .extracting(TopRows.Entry::score)
                .containsExactly(3L);
        return search;
    }

    private final class OneRow implements TableReader {
        private final TopRows.Entry row;
        private boolean hasHints;

        OneRow(int score) {
            row = new TopRows.Entry(score, new byte[0], new byte[] {(byte) score}, new byte[0]);
        }

        @Override
        public Reply.Part read(long rank, int bytes) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long offer(TopRows.Order order, long rank, TopRows top) {
            calls.add("scan " + row.score());
            top.add(row);
            return Reply.Part.END;
        }

        @Override
        public long highestScore(TopRows.Order order) {
            return hasHints ? row.score() : Long.MAX_VALUE;
        }

        @Override
        public void offerHinted(TopRows.Order order, TopRows top) {
            if (!hasHints) return;
            calls.add("hints " + row.score());
            top.add(row);
        }

        @Override
        public boolean hintsSuffice(TopRows top) {
            return hasHints;
        }

        @Override
        public boolean buildHints(TopRows.Order order, int rows) {
            calls.add("build " + row.score());
            hasHints = true;
            return false;
        }

        @Override
        public long keysRead() {
            return 0;
        }
    }
}
