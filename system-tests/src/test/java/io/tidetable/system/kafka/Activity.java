package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Sends Tidewater numbered events on a thread of its own, so that a reader of its output "activity" can tell any that is amiss. */
final class Activity implements AutoCloseable {
    private static final int VIEWERS = 50;

    /** An event as the output has it. */
    record Seen(long epoch, String viewer, long number) {}

    private final String name;
    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private final Future<?> sending;
    private final AtomicLong committed = new AtomicLong();
    private volatile boolean paused;
    private volatile boolean stopped;

    Activity(Tidetable client, String name) {
        this.name = name;
        sending = thread.submit(() -> {
            while (!stopped) {
                if (paused) LockSupport.parkNanos(1_000_000);
                else send(client);
            }
        });
    }

    private void send(Tidetable client) {
        var batch = new EventBatch(client.source("events"));
        long first = committed.get();
        for (long number = first; number < first + 2000; number++) {
            Map<String, Object> event = Map.of("viewer", viewer(number), "video", "v", "type", "view", "ts", number);
            event.forEach((field, value) -> batch.set(batch.source().field(field), value));
            batch.endEvent();
        }
        committed.set(KafkaFixture.soon()
                .pollDelay(Duration.ZERO)
                .until(() -> Futures.await(client.send(name, first, batch)), _ -> true)
                .nextOffset());
    }

    private String viewer(long number) {
        return name + "-" + number % VIEWERS;
    }

    void setPaused(boolean now) {
        paused = now;
    }

    long committed() {
        return committed.get();
    }

    void awaitMore() {
        long before = committed();
        KafkaFixture.soon().until(() -> committed() > before || sending.isDone());
    }

    /** Each event once, and each viewer's in the order sent and of their epochs. */
    void check(List<Seen> seen) {
        Map<String, List<Seen>> byViewer = seen.stream().collect(Collectors.groupingBy(Seen::viewer));
        assertThat(seen.size()).isEqualTo(committed());
        for (int first = 0; first < VIEWERS; first++) {
            List<Seen> own = byViewer.get(viewer(first));
            assertThat(own.stream().mapToLong(Seen::number).toArray())
                    .isEqualTo(LongStream.iterate(first, n -> n < committed(), n -> n + VIEWERS)
                            .toArray());
            assertThat(own).extracting(Seen::epoch).isSorted();
        }
    }

    @Override
    public void close() throws Exception {
        stopped = true;
        try (thread) {
            sending.get();
        }
    }
}
