package io.tidetable.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogCheckTest {
    private boolean compacted = true;

    /** Whether a record before the mark is dated a minute after those that were read. */
    private boolean newer;

    private final LogCheck check =
            new LogCheck(() -> !compacted, (dates, _) -> newer && dates.firstExcludedMillis() <= 61_700);

    @BeforeEach
    void read() {
        check.onRecord(record(1, 30, "first"));
        check.onRead(record(1, 59, "second"));
        assertThat(check.begin(0)).isEmpty();
    }

    @Test
    void theLogOfAnEarlierLeaderThatComesBackIsNotReadOn() {
        assertThat(check.admits(List.of(record(0, 60, "first")))).isFalse();
        assertThat(check.begin(0)).hasValue(59);
        assertThat(check.admits(List.of(record(0, 59, "first")))).isFalse();
        assertThat(check.state()).isEqualTo(LogCheck.State.DIFFERENT);
    }

    @Test
    void aCleanElectionCostsOneCheck() {
        var next = List.of(record(2, 60, "third"));
        assertThat(check.admits(next)).isFalse();
        assertThat(check.begin(0)).hasValue(59);
        assertThat(check.admits(List.of(record(1, 59, "second")))).isFalse();
        assertThat(check.begin(0)).isEmpty();
        assertThat(check.admits(next)).isTrue();
    }

    @Test
    void aSilenceIsCheckedOnceAndARecordThatWasCompactedAwayProvesNothing() {
        var next = List.of(record(1, 60, "third"));
        assertThat(check.begin(1)).hasValue(59);
        assertThat(check.admits(next)).isFalse();
        assertThat(check.begin(1)).isEmpty();
        assertThat(check.admits(next)).isTrue();
    }

    @Test
    void aRestoredLogThatHasAMarkerWhereTheLastRecordWasIsNotReadOn() {
        compacted = false;
        assertThat(afterGapAtTheMark()).isEqualTo(LogCheck.State.DIFFERENT);
    }

    @Test
    void norIsThatOfACompactedTopic() {
        newer = true;
        assertThat(afterGapAtTheMark()).isEqualTo(LogCheck.State.DIFFERENT);
    }

    @Test
    void datesDoNotReachBackOverRecordsThatAnotherReaderSentWithoutAMark() {
        for (long next : List.of(60L, 70L)) {
            check.resume(new Mark(59, 0), new ReadDates(30, 0), next);
            check.onRecord(record(1, next, "next"));
            assertThat(check.dates()).isEqualTo(new ReadDates(next == 60 ? 30 : 70, 1));
        }
    }

    /** Its producers gave the new records old timestamps, so it could be the log that was read. */
    @Test
    void expectedToFailNorIsThatOfACompactedTopicWithNoNewerRecord() {
        LogCheck.State found = afterGapAtTheMark();
        assertThatThrownBy(() -> assertThat(found).isEqualTo(LogCheck.State.DIFFERENT))
                .isInstanceOf(AssertionError.class);
    }

    /** The brokers give only the present policy, so the gap that compaction left looks like a marker in a restored log. */
    @Test
    void expectedToFailATopicThatWasOnceCompactedIsReadOn() {
        compacted = false;
        assertThat(check.begin(1)).hasValue(59);
        assertThat(check.admits(List.of(record(1, 60, "second")))).isFalse();
        assertThatThrownBy(() -> assertThat(check.state()).isEqualTo(LogCheck.State.SAME))
                .isInstanceOf(AssertionError.class);
    }

    private LogCheck.State afterGapAtTheMark() {
        assertThat(check.begin(1)).hasValue(59);
        assertThat(check.admits(List.of(record(1, 60, "of another log")))).isFalse();
        return check.state();
    }

    @Test
    void aStoredMarkHoldsOnlyInItsLeaderEpoch() {
        var reached = new Position(899_998, 9_999_999_999_999L);
        Mark mark = Mark.of(record(1, reached.offset() - 1, "last"));
        long stored = mark.streamOffset(reached);
        assertThat(Mark.stored(stored, reached)).isEqualTo(mark);
        assertThat(Mark.stored(stored, reached.divergeAt(reached.offset()))).isNull();
        assertThat(Mark.stored(0, new Position(0, 5))).isNull();
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> record(int leaderEpoch, long offset, String value) {
        return new ConsumerRecord<>(
                "clicks",
                0,
                offset,
                1700,
                TimestampType.CREATE_TIME,
                0,
                0,
                null,
                ByteBuffer.wrap(value.getBytes(UTF_8)),
                new RecordHeaders(),
                Optional.of(leaderEpoch));
    }
}
