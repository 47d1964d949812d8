package io.tidetable.kafka.source;

import io.tidetable.client.Tidetable;
import io.tidetable.kafka.common.ReadingState;
import io.tidetable.kafka.common.Topic;
import io.tidetable.kafka.upgrade.ReleasedReadings;
import java.time.Duration;
import java.util.concurrent.ExecutionException;

/** Has a feed's {@link ReleasedReadings} converted before it reads, and their registers closed afterwards. One thread. */
final class StreamUpgrade {
    /** A partition needs its registers until its next record, which may be long in coming. */
    private static final Duration RETRY = Duration.ofSeconds(10);

    private final Feed.Task task;
    private boolean converted;
    private boolean done;
    private long triedNanos;

    StreamUpgrade(Feed.Task task) {
        this.task = task;
    }

    /** Blocks, unless there is nothing to do. */
    void run(Tidetable cluster) throws ExecutionException, InterruptedException {
        if (done || (converted && System.nanoTime() - triedNanos < RETRY.toNanos())) return;
        String topic = task.settings().topic();
        String prefix = new Topic(topic, "", 0).namePrefix();
        var released = new ReleasedReadings(
                cluster,
                task.settings().format().schema(),
                prefix,
                task.streams(prefix).get());
        if (converted) done = released.closeRegisters(ReadingState::isUnderWay);
        else released.giveStates(topic, ReadingState.started(topic), ReadingState.ended(topic));
        converted = true;
        triedNanos = System.nanoTime();
    }
}
