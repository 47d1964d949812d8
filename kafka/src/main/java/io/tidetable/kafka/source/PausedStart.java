package io.tidetable.kafka.source;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.kafka.common.Topic;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Fixes the place where a paused job will start to read a topic, so that it does not depend on when the job is resumed. */
final class PausedStart implements AutoCloseable {
    private static final Duration RETRY = Duration.ofSeconds(1);

    private final Feed.Task task;
    private final ClientOptions clientOptions;
    private final Thread thread;
    private volatile @Nullable String trouble;
    private volatile boolean closed;

    PausedStart(Feed.Task task, ClientOptions clientOptions) {
        this.task = task;
        this.clientOptions = clientOptions;
        thread = Thread.ofPlatform()
                .name("kafka-start-" + task.settings().source().name())
                .daemon()
                .start(this::run);
    }

    Optional<String> problem() {
        return Optional.ofNullable(trouble);
    }

    private void run() {
        try {
            while (!closed && task.startIsOpen()) {
                try {
                    start();
                    trouble = null;
                } catch (ExecutionException | RuntimeException e) {
                    trouble =
                            task.settings().openStart() + ": " + task.settings().explain(e);
                }
                Thread.sleep(RETRY);
            }
            trouble = null;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void start() throws ExecutionException, InterruptedException {
        try (Tidetable cluster = Tidetable.connect(clientOptions);
                var brokers = new Brokers(task.settings())) {
            new StreamUpgrade(task).run(cluster);
            var starter = new Starter(task, cluster);
            Topic described = brokers.describe(null);
            starter.endReplaced(described);
            starter.start(starter.current(described), true, brokers);
        }
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }
}
