import io.tidetable.client.*;
import io.tidetable.tools.cluster.*;
import java.nio.file.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** IdleStreams DIR STREAMS: kills the controller without idle streams and with them, and prints the longest times without a commit. */
public class IdleStreams {
    static final AtomicLong longestNanos = new AtomicLong();

    static final AtomicLong failures = new AtomicLong();

    public static void main(String[] args) throws Exception {
        var options = LocalCluster.Options.DEFAULTS.with("memory-limit", "4GiB");
        try (LocalCluster cluster = LocalCluster.start(Path.of(args[0]), options);
                Tidetable client = cluster.connect()) {
            Schema schema = client.source("events");
            EventBatch batch = new EventBatch(schema);
            batch.setString(schema.field("viewer"), "crowd").setString(schema.field("video"), "crowd").setChoice(schema.field("type"), 2).endEvent();
            Thread.ofPlatform().daemon().start(() -> {
                Producer producer = client.producer("events");
                for (long last = System.nanoTime(); ; last = System.nanoTime()) {
                    producer.send(batch).join();
                    if (System.nanoTime() - last > 600_000_000) System.out.println(java.time.Instant.now() + " " + (System.nanoTime() - last) / 1_000_000 + " ms");
                    longestNanos.accumulateAndGet(System.nanoTime() - last, Math::max);
                }
            });
            Thread.sleep(10_000);
            kill(cluster, client, "no streams");
            var room = new Semaphore(20_000);
            for (int stream = 0; stream < Integer.parseInt(args[1]); stream++) {
                room.acquire();
                client.send("device-" + stream, 0, batch).whenComplete((_, failure) -> {
                    if (failure != null) failures.incrementAndGet();
                    room.release();
                });
            }
            room.acquire(20_000);
            System.out.println(failures + " first batches failed");
            Thread.sleep(5_000);
            for (int i = 0; i < 3; i++) kill(cluster, client, args[1] + " streams");
        }
        System.exit(0);
    }

    static void kill(LocalCluster cluster, Tidetable client, String label) throws Exception {
        String controller = client.status().join().controller();
        longestNanos.set(0);
        cluster.node(controller).kill();
        Thread.sleep(6_000);
        long death = longestNanos.getAndSet(0);
        cluster.launch(controller);
        Thread.sleep(22_000);
        System.out.printf("%s: %d ms at the death, %d ms at the return; %s%n", label, death / 1_000_000, longestNanos.get() / 1_000_000, client.status().join().problems());
    }
}
