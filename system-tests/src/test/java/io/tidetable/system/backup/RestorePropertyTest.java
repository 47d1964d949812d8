package io.tidetable.system.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.EveryTypeJob;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.PackedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster that is restored from a backup ends with the same rows as the one that went on. {@code -Drestore.seed=N} tries
 * other values.
 */
@Timeout(480)
class RestorePropertyTest {
    private static final long SEED = Long.getLong("restore.seed", 1);
    private static final int FEW = 300;

    /** So many that the sweeper needs 128 epochs to report all their expiries. */
    private static final int MANY = 9000;

    private static final List<Long> WHOLES = List.of(0L, -1L, Long.MAX_VALUE, Long.MIN_VALUE);
    private static final List<Double> REALS =
            List.of(0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE, Double.MAX_VALUE, 1e23);
    private static final List<Float> FLOATS =
            List.of(0f, -0f, Float.NaN, Float.POSITIVE_INFINITY, Float.MIN_VALUE, Float.MAX_VALUE, 7.038531e-26f);
    private static final List<String> TEXTS = List.of("", " a ", "\"\\\n\0", "\uFFFD", "\uFEFFé", "😀\u2028", "null");

    private final Random random = new Random(SEED);
    private int sent;

    @TempDir
    Path folder;

    @Test
    void aRestoredClusterEndsWithTheSameRows() throws IOException, InterruptedException {
        Path jar = LedgerJob.writeJar(EveryTypeJob.class, folder.resolve("job.jar"));
        var options = LocalCluster.Options.DEFAULTS.with("interval", "100ms");
        Path backup = folder.resolve("backup");
        try (var first = LocalCluster.start(
                        folder.resolve("first"), options.with("partitions", 2).with("job", jar));
                var second = LocalCluster.start(folder.resolve("second"), options.with("partitions", 7));
                Tidetable original = connect(first)) {
            // At the backup the first events' expiries are partly reported, and all of the second's is yet to come.
            EventBatch expired = generate(original.source("things"), MANY);
            EventBatch pending = generate(original.source("things"), FEW);
            EventBatch later = generate(original.source("things"), FEW);
            send(original, 0, expired);
            await(() -> rows(original, "sessions").isEmpty());
            send(original, MANY, pending);
            Run.on(first, "backup", backup).json();
            await(() -> rows(original, "sessions").isEmpty());
            Run.on(second, "restore", backup).json();

            try (Tidetable restored = connect(second)) {
                assertSame(restored, original, Catalog.DEAD_LETTERS);
                assertThat(rows(restored, Catalog.DEAD_LETTERS)).isNotEmpty();
                send(restored, MANY, pending);
                for (LocalCluster cluster : List.of(first, second)) {
                    Run.on(cluster, "job", "deploy", jar, "--param", "mended=1").json();
                    Run.on(cluster, "dead-letters", "resend").json();
                }
                for (Tidetable client : List.of(original, restored)) send(client, MANY + FEW, later);
                await(() -> sum(original, "tallies", "closed") == sent && sum(original, "kept", "rung") == sent);
                await(() -> sum(restored, "tallies", "closed") == sent && sum(restored, "kept", "rung") == sent);
                for (String table : List.of("tallies", "kept", "sessions", Catalog.DEAD_LETTERS))
                    assertSame(restored, original, table);
                assertThat(sum(restored, "tallies", "closed")).isEqualTo(sent);
                assertThat(sum(restored, "kept", "rung")).isEqualTo(sent);
            }
        }
    }

    /** Nodes that have just started on a busy machine can take longer over the first events than a client waits by default. */
    private static Tidetable connect(LocalCluster cluster) throws IOException {
        return Tidetable.connect(cluster.clientOptions().withTimeout(Duration.ofMinutes(2)));
    }

    /** Each event has a key of its own, so no row depends on how long a step of the test takes. */
    private EventBatch generate(Schema source, int count) {
        EventBatch batch = new EventBatch(source);
        for (int i = 0; i < count; i++) {
            byte[] text = text();
            byte[] id = Arrays.copyOf(text(), EveryTypeJob.TEXT_BYTES + 2);
            id[id.length - 2] = (byte) (sent >> 7);
            id[id.length - 1] = (byte) (sent++ & 0x7f);
            float[] vector = new float[EveryTypeJob.FLOATS];
            for (int at = 0; at < vector.length; at++)
                vector[at] = oneOf(FLOATS, Float.intBitsToFloat(random.nextInt()));
            batch.set(source.field("id"), id)
                    .set(source.field("whole"), oneOf(WHOLES, random.nextLong() >>> random.nextInt(64)))
                    .set(source.field("real"), oneOf(REALS, Double.longBitsToDouble(random.nextLong())))
                    .set(source.field("flag"), random.nextBoolean())
                    .set(source.field("text"), text)
                    .set(source.field("blob"), text())
                    .set(source.field("vector"), vector)
                    .setChoice(source.field("day"), random.nextInt(7))
                    .endEvent();
        }
        return batch;
    }

    private byte[] text() {
        byte[] noise = new byte[random.nextInt(EveryTypeJob.TEXT_BYTES + 1)];
        random.nextBytes(noise);
        return oneOf(TEXTS.stream().map(text -> text.getBytes(UTF_8)).toList(), noise);
    }

    private <T> T oneOf(List<T> edges, T otherwise) {
        return random.nextBoolean() ? edges.get(random.nextInt(edges.size())) : otherwise;
    }

    /** The source has another number in each cluster. */
    private static void send(Tidetable client, long offset, EventBatch events) {
        EventBatch batch = new EventBatch(client.source("things"));
        byte[] packed = events.toBytes();
        for (var in = new PackedReader(packed, 0, packed.length); in.hasMore(); ) {
            int length = in.length();
            batch.addPacked(packed, in.skip(length), length);
        }
        Futures.await(client.send("feed", offset, batch));
    }

    /** Gives up in silence, so that the comparison which follows shows what is wrong. */
    private static void await(BooleanSupplier done) throws InterruptedException {
        for (int tries = 0; tries < 200 && !done.getAsBoolean(); tries++) Thread.sleep(200);
    }

    private static void assertSame(Tidetable restored, Tidetable original, String table) {
        Map<String, Row> got = rows(restored, table);
        Map<String, Row> wanted = rows(original, table);
        assertThat(got.size()).as("rows of %s, seed %d", table, SEED).isEqualTo(wanted.size());
        wanted.forEach((key, row) -> assertThat(got.get(key))
                .as("%s %s, seed %d", table, key, SEED)
                .extracting(found -> Arrays.deepToString(found.exactValues().toArray()))
                .isEqualTo(Arrays.deepToString(row.exactValues().toArray())));
    }

    private static long sum(Tidetable client, String table, String field) {
        return rows(client, table).values().stream()
                .mapToLong(row -> row.getLong(field))
                .sum();
    }

    private static Map<String, Row> rows(Tidetable client, String table) {
        return client.withSnapshot(snapshot -> {
            Map<String, Row> rows = new ConcurrentSkipListMap<>();
            snapshot.scan(
                    table,
                    2,
                    page -> page.forEach((key, row) -> rows.put(HexFormat.of().formatHex(key), row)));
            return rows;
        });
    }
}
