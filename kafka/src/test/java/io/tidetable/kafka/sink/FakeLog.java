package io.tidetable.kafka.sink;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.catalog.Predecessor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The rows of an output's log, as several clusters wrote them one after another. A record is one letter, which is its key. */
final class FakeLog implements SinkPages {
    private static final Schema OUTPUT =
            new Schema("out", 0, List.of(new Catalog.Field("key", FieldType.STRING, 8, List.of(), 0, false)));

    private final Map<String, byte[]> rows = new HashMap<>();
    private final List<Predecessor> clusters = new ArrayList<>();

    /** Adds a cluster, with the records of each of its epochs: from 1, or from 2 in a restored cluster. The epochs are a second apart. */
    Predecessor add(String... epochs) {
        long before = clusters.isEmpty() ? 0 : Outputs.RESTORED_EPOCH;
        var cluster = new Predecessor(clusters.size() + 1, before + 1, before + epochs.length, "out");
        clusters.add(cluster);
        for (int epoch = 1; epoch <= epochs.length; epoch++)
            for (char letter : epochs[epoch - 1].toCharArray()) append(cluster, before + epoch, (byte) letter);
        return cluster;
    }

    private void append(Predecessor cluster, long epoch, byte letter) {
        int shard = new OutputRecord(epoch, 0, new Row(OUTPUT, new byte[] {1, letter})).shard();
        String headKey = cluster.key(Outputs.headKey(shard));
        Outputs.Chunk head = Outputs.Chunk.of(rows.getOrDefault(headKey, new byte[0]));
        var chunk = new Outputs.Chunk(
                head.number(), epoch, 1000 * epoch, head.first(), head.previousEpoch(), new byte[] {2, 1, letter});
        rows.put(cluster.key(Outputs.chunkKey(shard, head.number())), chunk.toRow());
        rows.put(headKey, new Outputs.Chunk(head.number() + 1, 0, 0, head.first() + 1, epoch, new byte[0]).toRow());
    }

    void expireThrough(long epoch) {
        rows.entrySet()
                .removeIf(row -> row.getKey().contains("/")
                        && Outputs.Chunk.of(row.getValue()).epoch() <= epoch);
    }

    Inheritance inheritance() {
        return new Inheritance(0, OUTPUT, clusters, rows::get);
    }

    /** The running cluster has made no record. */
    @Override
    public CompletableFuture<OutputPage> read(OutputCursor cursor, int limit, Duration wait) {
        return CompletableFuture.completedFuture(
                cursor.cluster() == 0
                        ? new OutputPage(List.of(), Optional.empty(), cursor, 0, false)
                        : inheritance().read(cursor, limit));
    }
}
