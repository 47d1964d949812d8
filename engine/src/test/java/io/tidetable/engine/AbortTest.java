package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Source;
import io.tidetable.api.Table;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An aborted epoch's rows are changed back in place, unless that could mislead a reader. */
@Timeout(120)
class AbortTest {
    private static final int FIELDS = 40;

    private static final Job STAMPING = job -> {
        Source events = job.source("events");
        Table rows = job.table("rows");
        List<IntegerField> fields =
                IntStream.range(0, FIELDS).mapToObj(i -> rows.integer("f" + i)).toList();
        events.keyBy(events.key("key"))
                .fold("stamp", rows, (_, row, context) -> fields.forEach(field -> row.set(field, context.epoch())));
    };

    @Test
    void takingAnEpochBackNeedsNoMemory() {
        byte[][] events = IntStream.range(0, 20_000)
                .mapToObj(i -> Packing.pack("key-" + i))
                .toArray(byte[][]::new);
        try (Rig rig = new Rig(STAMPING, 1, 1)) {
            long first = rig.send("events", events).commit();
            var runs = rig.send("events", events).run(1);
            long before = rig.engine.memoryBytes();

            runs.forEach(run -> run.abort(() -> {}));
            rig.workers.finish();

            assertThat(rig.engine.memoryBytes()).isLessThanOrEqualTo(before);
            assertThat(rig.scan("rows", first).values())
                    .hasSize(events.length)
                    .allSatisfy(row -> assertThat(row).containsOnly(first));
        }
    }

    /** One reader mostly runs beside the writer. Of many, some are descheduled in the middle of a row. */
    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void readersSeeTheCommittedRowWhileEpochsAbort(int readers) throws Exception {
        var writing = new AtomicBoolean(true);
        byte[] key = Packing.utf8("key");
        try (Rig rig = new Rig(STAMPING, 1, 1);
                ExecutorService threads = Executors.newFixedThreadPool(readers)) {
            rig.send("events", Packing.pack("key")).commit();
            long committed = rig.send("events", Packing.pack("key")).commit();
            byte[] expected = rig.rows[0].read(1, key, committed, 0);
            Runnable read = () -> {
                while (writing.get())
                    if (!Arrays.equals(rig.rows[0].read(1, key, committed, 0), expected))
                        throw new AssertionError("a reader got another row than the committed one");
            };
            List<Future<?>> reads = Stream.<Future<?>>generate(() -> threads.submit(read))
                    .limit(readers)
                    .toList();
            try {
                for (int i = 0; i < 60_000; i++)
                    rig.send("events", Packing.pack("key")).abortAfter(1);
            } finally {
                writing.set(false);
            }
            for (Future<?> reader : reads) reader.get();
            assertThat(rig.read("rows", "key", committed)).containsOnly(committed);
        }
    }
}
