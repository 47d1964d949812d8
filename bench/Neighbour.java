import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Tidetable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** The job that bench/several-jobs runs beside Tidewater. It counts events by key, and goes wrong on the key "poison". */
public final class Neighbour implements Job {
    private static final int STREAMS = 5;
    private static final int BATCH_EVENTS = 10_000;
    private static final int KEYS = 1_000_000;
    private static final List<ByteBuffer> HOARD = new ArrayList<>();

    @Override
    public void define(JobBuilder job) {
        String trouble = job.parameter("trouble", "");
        var clicks = job.source("clicks");
        var key = clicks.key("key");
        var counts = job.table("click_counts");
        var count = counts.integer("count");
        clicks.keyBy(key).fold("count", counts, (click, row, _) -> {
            while (!trouble.isEmpty() && click.get(key).equals("poison")) {
                if (trouble.equals("crash")) crash();
                // Only code of the JDK runs here, so no check of the heap can stop it.
                if (trouble.equals("memory"))
                    Collections.nCopies(Integer.MAX_VALUE, 1 << 10).stream().map(ByteBuffer::allocate).forEach(HOARD::add);
            }
            row.add(count, 1);
        });
    }

    /** Stands for a crash in native code. A plain call would only throw. */
    private static void crash() {
        try {
            new ProcessBuilder("sh", "-c", "kill -SEGV " + ProcessHandle.current().pid()).start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        while (true) LockSupport.park();
    }

    /** Sends a backfill. The arguments are a node's address, and the number of events. */
    public static void main(String[] arguments) {
        try (Tidetable client = Tidetable.connect(arguments[0])) {
            long events = Long.parseLong(arguments[1]) / STREAMS;
            IntStream.range(0, STREAMS).parallel().forEach(seed -> send(client.job("neighbour"), events, seed));
        }
    }

    private static void send(Tidetable job, long events, int seed) {
        var random = new Random(seed);
        try (Producer producer = job.producer(ProducerOptions.of("clicks").asBulk())) {
            for (long left = events; left > 0; left -= BATCH_EVENTS) {
                var batch = new EventBatch(job.source("clicks"));
                for (int i = 0; i < Math.min(left, BATCH_EVENTS); i++)
                    batch.setString(0, "key-" + random.nextInt(1 + random.nextInt(KEYS))).endEvent();
                producer.send(batch);
            }
        }
    }
}
