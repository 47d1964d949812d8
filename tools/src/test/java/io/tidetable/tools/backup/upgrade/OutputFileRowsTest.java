package io.tidetable.tools.backup.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.client.json.OutputJson;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.scan.OutputShard;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.catalog.Outputs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputFileRowsTest {
    private static final Schema OUTPUT = new Schema(
            "output:out",
            0,
            List.of(
                    new Catalog.Field("key", FieldType.STRING, 64, List.of(), Long.MIN_VALUE, true),
                    new Catalog.Field("n", FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false)));

    @Test
    void aSinkFindsEachRecordOfTheFileInItsShardAndInOrder(@TempDir Path folder) throws IOException {
        List<OutputRecord> made = IntStream.range(0, 30_000)
                .mapToObj(n -> new OutputRecord(
                        5 + n / 20_000, 1700 + n / 20_000, Row.of(OUTPUT, List.of("zoë" + n % 7, (long) n))))
                .toList();
        var gap = new OutputPage.Missed(1, 4, OptionalLong.empty());
        Path file = folder.resolve("output-out.jsonl.gz");
        try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write(OutputJson.lines(new OutputPage(made, Optional.of(gap), OutputCursor.oldest(), 0, false), 6));
            out.write("{\"epoch\":6,\"time\":1701,\"record\":{\"n\":\"x\"}}\n".getBytes(UTF_8));
        }
        Map<String, byte[]> rows = new HashMap<>();
        List<String> remarks = new ArrayList<>();

        OutputFileRows.read(file, OUTPUT, (key, row) -> rows.put(new String(key, UTF_8), row), remarks::add);

        assertThat(remarks).singleElement().asString().startsWith("1 lines");
        IntStream.range(0, Outputs.SHARDS).forEach(shard -> {
            OutputShard.Slice slice = new OutputShard(
                            key -> rows.get(new String(key, UTF_8)), shard, new CommittedEpoch(6, 0))
                    .read(1, 0, Integer.MAX_VALUE, Integer.MAX_VALUE);
            assertThat(slice.lostThrough()).isZero();
            assertThat(slice.batches().stream()
                            .flatMap(batch -> OutputRecord.of(OUTPUT, batch).stream())
                            .map(String::valueOf)
                            .toList())
                    .isEqualTo(made.stream()
                            .filter(record -> record.shard() == shard)
                            .map(String::valueOf)
                            .toList());
        });
    }
}
