package io.tidetable.engine;

import static io.tidetable.engine.ScriptedJob.Action.ADD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(80)
class ConcurrencyTest {
    private static final int KEYS = 300;

    private static final Job STAMPING = stamping(0);

    private volatile long committed;

    /** Rows without padding are saved whole, and the others as patches. */
    @ParameterizedTest
    @CsvSource({
        "0, false, false",
        "200, false, false",
        "300, false, false",
        "300, true, true",
        "0, true, false",
        "200, true, false",
        "0, true, true",
        "200, true, true"
    })
    void readersSeeWholeEpochsWhileRowsMoveTheIndexGrowsAndEpochsAbort(
            int paddingFloats, boolean spills, boolean writersSpill) throws Exception {
        AtomicBoolean writing = new AtomicBoolean(true);
        LongAdder checked = new LongAdder();
        try (Rig rig = new Rig(stamping(paddingFloats), 2, 1);
                ExecutorService threads = Executors.newFixedThreadPool(6)) {
            rig.workers = new QueuedWorkers(2, threads);
            rig.engine.coldRows().follow(_ -> writersSpill);
            committed = stamp(rig, 0).commit();
            Future<?> reads = threads.submit(() -> repeat(writing, checked, () -> read(rig, committed)));
            Future<?> pinnedReads = threads.submit(() -> {
                while (writing.get()) read(rig, 1);
            });
            Future<?> scans = threads.submit(() -> repeat(writing, checked, () -> scan(rig, committed)));
            Future<?> spilling = threads.submit(() -> {
                while (spills && writing.get()) rig.spill(Long.MAX_VALUE, committed);
            });
            try {
                for (int i = 1; i < 400; i++) {
                    stamp(rig, i);
                    if (i % 7 == 0) rig.abortAfter(1);
                    else committed = rig.commit();
                    rig.retain(committed, 0, 1);
                    rig.lineage.clear();
                }
            } finally {
                writing.set(false);
            }
            for (Future<?> reader : List.of(reads, pinnedReads, scans, spilling)) reader.get();
            assertThat(checked.sum()).isPositive();
        }
    }

    @Test
    void severalThreadsRestoreOneCheckpoint() throws Exception {
        try (Rig rig = new Rig(STAMPING, 1, 1);
                ExecutorService threads = Executors.newFixedThreadPool(4)) {
            Rows rebuilt = rig.engine.create(0);
            long since = 0;
            for (int checkpoint = 0; checkpoint < 2; checkpoint++) {
                long epoch = 0;
                for (int i = 0; i < 100; i++)
                    epoch = stamp(rig, 100 * checkpoint + i).commit();
                long at = epoch;
                List<Callable<Object>> chunks = new ArrayList<>();
                for (Rows.Cursor cursor = rig.rows[0].checkpoint(since, at); !cursor.done(); ) {
                    byte[] chunk = cursor.next(4096);
                    chunks.add(Executors.callable(() -> rebuilt.restore(rig.catalog, at, chunk)));
                }
                assertThat(chunks).hasSizeGreaterThan(4);
                for (Future<Object> chunk : threads.invokeAll(chunks)) chunk.get();
                since = at;
            }

            assertThat(rebuilt.rowCount()).isEqualTo(rig.rowCount());
            assertThat(all(rig, rebuilt, since)).isEqualTo(all(rig, rig.rows[0], since));
        }
    }

    private static Map<String, List<Object>> all(Rig rig, Rows rows, long epoch) {
        Map<String, List<Object>> seen = new HashMap<>();
        for (Rows.Cursor cursor = rows.scan(1, epoch, 0); !cursor.done(); )
            rig.addPage("rows", cursor.next(4096), seen);
        return seen;
    }

    @Test
    void aCursorSeesEachRowOnceWhileTheIndexSplits() {
        try (Rig rig = new Rig(STAMPING, 1, 1)) {
            long pinned = stamp(rig, 0).commit();
            Rows.Cursor cursor = rig.rows[0].scan(1, pinned, 0);
            Map<String, List<Object>> seen = new HashMap<>();
            for (int i = 1; !cursor.done(); i++) {
                rig.addPage("rows", cursor.next(20), seen);
                rig.retain(stamp(rig, i).commit(), 0, pinned);
            }
            assertThat(rig.rowCount()).as("more than a segment holds").isGreaterThan(4096);
            assertThat(seen).hasSize(KEYS + 40);
            seen.values().forEach(row -> assertThat(row).containsExactly(pinned, pinned, text(pinned)));
        }
    }

    @Test
    void aHangIsNamedAndDoesNotHoldUpClosing() throws Exception {
        CompletableFuture<Void> released = new CompletableFuture<>();
        Job hanging = job -> {
            Source events = job.source("events");
            Table rows = job.table("rows");
            IntegerField count = rows.integer("count");
            events.keyBy(events.key("key")).fold("slow", rows, (_, row, _) -> {
                row.add(count, 1);
                released.join();
                row.add(count, 1);
            });
        };
        try (ExecutorService threads = Executors.newSingleThreadExecutor();
                Rig rig = new Rig(hanging, 1, 1)) {
            Future<?> epoch = threads.submit(
                    () -> rig.send("events", Packing.pack("tarpit")).commit());
            while (rig.engine.problems().isEmpty()) LockSupport.parkNanos(20_000_000);
            List<String> problems = rig.engine.problems();
            while (rig.engine.stuckNanos() == 0) LockSupport.parkNanos(1_000_000);
            rig.engine.close();
            long held = rig.engine.memoryBytes();
            released.complete(null);
            epoch.get();

            assertThat(problems).singleElement().asString().contains("stuck", "stage 'slow' on key 'tarpit'");
            assertThat(held).isPositive();
            assertThatThrownBy(() -> rig.read("rows", "tarpit")).isInstanceOf(Rows.GoneException.class);
        }
    }

    @Test
    void slowRecordsAreNotOneThatIsStuck() throws Exception {
        var began = new Semaphore(0);
        var mayEnd = new Semaphore(0);
        Job slow = job -> {
            Source events = job.source("events");
            Table rows = job.table("rows");
            IntegerField count = rows.integer("count");
            Set<String> seen = ConcurrentHashMap.newKeySet();
            var key = events.key("key");
            events.keyBy(key).fold("slow", rows, (event, row, _) -> {
                row.add(count, 1);
                if (!seen.add(event.get(key))) return;
                began.release();
                mayEnd.acquireUninterruptibly();
            });
        };
        try (ExecutorService threads = Executors.newSingleThreadExecutor();
                Rig rig = new Rig(slow, 1, 1)) {
            Future<?> epoch =
                    threads.submit(() -> rig.send("events", Packing.pack("a"), Packing.pack("b"), Packing.pack("c"))
                            .commit());
            List<Long> atFirstLook = new ArrayList<>();
            for (int record = 0; record < 3; record++) {
                began.acquire();
                atFirstLook.add(rig.engine.stuckNanos());
                mayEnd.release();
            }
            epoch.get();
            assertThat(atFirstLook).containsOnly(0L);
        }
    }

    @Test
    void anAbortWaitsForTheRoundUnderWayWhichNeverCallsBack() {
        try (Rig rig = new Rig(new ScriptedJob(0), 4, 1)) {
            byte[] batch = Packing.batch(List.of(ScriptedJob.event("a", ADD, 1, "", "b", false)));
            List<byte[]> blocks = rig.program.route(
                    new Program.Input(rig.catalog.sourceIndex("events"), "s", 0, List.of(batch)), rig.routing);
            EpochRun run = rig.run(0).getFirst();
            List<String> calls = new ArrayList<>();
            run.round(blocks, _ -> calls.add("round"));
            run.abort(() -> calls.add("aborted"));
            assertThat(calls).isEmpty();
            rig.workers.finish();
            rig.commit();
            assertThat(calls).containsExactly("aborted");
            assertThat(rig.read("items", "a")).isNull();
            assertThat(rig.rowCount()).isZero();
        }
    }

    /** Writes the epoch twice into each row, over two events and with a text whose length and letter follow from it. */
    private static Job stamping(int paddingFloats) {
        return job -> {
            Source events = job.source("events");
            Table rows = job.table("rows");
            IntegerField first = rows.integer("first");
            IntegerField second = rows.integer("second");
            StringField text = rows.string("text");
            if (paddingFloats > 0) rows.floats("padding", paddingFloats);
            events.keyBy(events.key("key")).fold("stamp", rows, (_, row, context) -> {
                row.set(row.get(first) == context.epoch() ? second : first, context.epoch());
                row.set(text, text(row.get(second)));
            });
        };
    }

    private static Rig stamp(Rig rig, int step) {
        byte[][] events = Stream.concat(
                        IntStream.range(0, KEYS).mapToObj(i -> "key-" + i),
                        IntStream.range(0, 40).mapToObj(i -> "new-" + step + "-" + i))
                .map(Packing::pack)
                .toArray(byte[][]::new);
        return rig.send("events", events).send("events", events);
    }

    private static String text(long epoch) {
        return Character.toString('a' + (int) (epoch % 26)).repeat((int) (epoch / 9 * 37 % 400));
    }

    private static void repeat(AtomicBoolean writing, LongAdder checked, Runnable check) {
        do {
            try {
                check.run();
                checked.increment();
            } catch (Rows.GoneException overtaken) {
                // The epoch was let go of meanwhile, which is the one allowed alternative to a right answer.
            }
        } while (writing.get() || checked.sum() == 0);
    }

    private static void read(Rig rig, long epoch) {
        for (int i = 0; i < KEYS; i += 7)
            assertThat(rig.read("rows", "key-" + i, epoch)).startsWith(epoch, epoch, text(epoch));
    }

    private static void scan(Rig rig, long epoch) {
        Map<String, List<Object>> rows = rig.scan("rows", epoch);
        for (int i = 0; i < KEYS; i++) assertThat(rows.get("key-" + i)).startsWith(epoch, epoch, text(epoch));
    }
}
