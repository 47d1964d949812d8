import io.tidetable.client.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Crowd DIR PORT NODES SCALE: that share of Tidewater's rates on the table "crowd", with 30% of all on one row, until its standard input ends.
 * It then compares every row with its own counts, and writes the result to DIR/crowd.jsonl.
 */
class Crowd extends Load {
    static final int ROWS = 200_000, PRODUCERS = 4, TICKS_A_SECOND = 100, MOST_CALLS = 20_000;
    static final AtomicLongArray given = new AtomicLongArray(ROWS), saved = new AtomicLongArray(ROWS), doubtful = new AtomicLongArray(ROWS);
    static final Semaphore updating = new Semaphore(MOST_CALLS), reading = new Semaphore(MOST_CALLS);
    static final LongAdder reads = new LongAdder();

    static int anyRow() { return rnd(10) < 3 ? 0 : rnd(ROWS); }

    /** A tick that is late is not made up for. */
    static void eachTick(Runnable step) {
        loop(0, () -> {
            long next = now() + 1_000_000_000 / TICKS_A_SECOND;
            step.run();
            LockSupport.parkNanos(next - now());
        });
    }

    static void update(Session session, int row, Update update, int doubts) {
        session.updateAsync(update).whenComplete((_, failure) -> {
            Throwable why = failure instanceof CompletionException ? failure.getCause() : failure;
            if (why instanceof OutcomeUnknownException e && doubts < 3) {
                update(session, row, e.retry().orElseThrow(), doubts + 1);
                return;
            }
            if (why == null) saved.incrementAndGet(row);
            else if (doubts > 0) doubtful.incrementAndGet(row);
            updating.release();
        });
    }

    static long sum(AtomicLongArray counts) { return java.util.stream.IntStream.range(0, ROWS).mapToLong(counts::get).sum(); }

    public static void main(String[] args) throws Exception {
        dir = args[0]; port = Integer.parseInt(args[1]); nodes = Integer.parseInt(args[2]); side = "crowd";
        double share = Double.parseDouble(args[3]) / TICKS_A_SECOND;
        out = Files.newBufferedWriter(Path.of(dir, "crowd.jsonl"));
        Tidetable client = connect("secrets/admin");
        List<Producer> producers = new ArrayList<>();
        while (producers.size() < PRODUCERS) producers.add(client.producer("throng"));
        for (Producer producer : producers) eachTick(() -> {
            EventBatch batch = producer.newBatch();
            while (batch.count() < 2e6 * share / PRODUCERS) {
                int row = anyRow();
                batch.setString(0, Integer.toString(row)).endEvent();
                given.incrementAndGet(row);
            }
            producer.send(batch);
        });
        Session writer = client.session(), reader = client.session();
        eachTick(() -> {
            for (int i = 0, row; i < 5e4 * share && updating.tryAcquire(); i++) update(writer, row = anyRow(), Update.of("crowd", "" + row).add("updates", 1), 0);
            for (int i = 0; i < 2e5 * share && reading.tryAcquire(); i++) reader.getAsync(RowKey.of("crowd", "" + anyRow())).whenComplete((answer, _) -> {
                if (answer != null) reads.increment();
                reading.release();
            });
        });
        System.in.readAllBytes();
        running = false;
        for (Thread thread : threads) thread.join();
        producers.forEach(Producer::close);
        updating.acquire(MOST_CALLS);

        long[] events = new long[ROWS], updates = new long[ROWS];
        try (Snapshot snapshot = client.snapshot()) {
            snapshot.scan("crowd", 1, page -> page.forEach((key, row) -> {
                int number = Integer.parseInt(new String(key));
                events[number] = row.getLong("events");
                updates[number] = row.getLong("updates");
            }));
        }
        List<String> wrong = new ArrayList<>();
        for (int i = 0; i < ROWS; i++) if (events[i] != given.get(i) || updates[i] < saved.get(i) || updates[i] > saved.get(i) + doubtful.get(i))
            wrong.add("row %d has %d of %d events, and %d of %d updates".formatted(i, events[i], given.get(i), updates[i], saved.get(i)));
        log(rec("k", "crowd", "events", sum(given), "updates", sum(saved), "unknown", sum(doubtful), "reads", reads.sum(), "wrong_rows", wrong.size(), "examples", wrong.stream().limit(3).toList()));
        out.close();
        System.exit(0);
    }
}
