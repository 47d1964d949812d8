package io.tidetable.core.lineage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.LogEntry;
import io.tidetable.core.spi.spill.Block;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.NodeCodec;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineageFormTest {
    private static final NodeCodec<Lineage> CODEC = NodeCodec.of(Lineage.class);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 127, 300})
    void itIsWrittenAndReadAsTheCodecWould(int count) {
        List<LogEntry> updates = IntStream.range(0, count)
                .mapToObj(i -> new LogEntry(9, ~i, 2, 3, 4, 5, "é".repeat(i), new byte[i], LogEntry.IdKind.ERASURE))
                .toList();
        var lineage = new Lineage(7, 1234, updates, List.of(-1L, 0L, 8L), List.of(0, 0, 2));

        HistoryChunk chunk =
                lineage.toChunk(Format.CURRENT, new ChunkId(9, 1, ChunkId.Kind.LINEAGE, 1, 2, 0, true), List.of());

        assertThat(chunk.sections().getFirst()).isEqualTo(CODEC.encode(Format.CURRENT, lineage));
        assertThat(CODEC.encode(Format.CURRENT, Lineage.of(chunk))).isEqualTo(CODEC.encode(Format.CURRENT, lineage));
    }

    @Test
    void aRoundsInputMayBeCutIntoPartsOrBeMissing() {
        var lineage = new Lineage(7, 1234, List.of(), List.of(), List.of(1, 1, 1, 3));
        List<HistoryChunk> parts = List.of(
                new HistoryChunk(part(0, false), List.of(new byte[] {1, 2})),
                new HistoryChunk(part(1, false), List.of(new byte[] {3})),
                lineage.toChunk(Format.CURRENT, part(2, true), List.of(new byte[] {4}, new byte[] {5})));

        assertThat(sectionsByRound(parts)).containsExactly("", "[1, 2][3][4]", "", "[5]");
    }

    @Test
    void releasedLineageHasOneSectionForEachRound() {
        byte[] released =
                Codec.of(Lineage.class, Format.OLDEST).encode(new Lineage(7, 1234, List.of(), List.of(), List.of()));
        List<HistoryChunk> parts = List.of(
                new HistoryChunk(part(0, false), List.of(new byte[] {1})),
                new HistoryChunk(part(1, true), List.of(released, new byte[0], new byte[] {2})));

        assertThat(sectionsByRound(parts)).containsExactly("[1]", "[]", "[2]");
    }

    private static Stream<String> sectionsByRound(List<HistoryChunk> parts) {
        List<Block> sections = parts.stream()
                .flatMap(part -> Lineage.sectionsOf(part).stream())
                .map(Block::of)
                .toList();
        return Lineage.of(parts.getLast()).inputs(sections).rounds().stream()
                .map(round -> round.stream()
                        .map(section -> Arrays.toString(section.read()))
                        .collect(Collectors.joining()));
    }

    private static ChunkId part(int number, boolean last) {
        return new ChunkId(9, 1, ChunkId.Kind.LINEAGE, 1, 2, number, last);
    }
}
