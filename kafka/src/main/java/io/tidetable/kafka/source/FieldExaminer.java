package io.tidetable.kafka.source;

import io.tidetable.kafka.common.KnownBrokers;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks ahead in a topic for as long as any of this node's partitions has a {@link FieldDoubt}, on a thread of its own. */
final class FieldExaminer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FieldExaminer.class);
    private static final Duration RETRY = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final Feed.Task task;
    private final KnownBrokers brokers;
    private final Topic topic;

    /** One for each partition at most. */
    private final BlockingQueue<FieldDoubt> raised = new LinkedBlockingQueue<>();

    private final Thread thread;
    private volatile boolean closed;

    FieldExaminer(Feed.Task task, KnownBrokers brokers, Topic topic) {
        this.task = task;
        this.brokers = brokers;
        this.topic = topic;
        thread = Thread.startVirtualThread(this::run);
    }

    void examine(FieldDoubt doubt) {
        raised.add(doubt);
    }

    private void run() {
        List<FieldDoubt> open = new ArrayList<>();
        try {
            while (!closed) {
                if (open.isEmpty()) open.add(raised.take());
                else Thread.sleep(RETRY);
                raised.drainTo(open);
                try {
                    examine(open);
                } catch (ExecutionException | RuntimeException e) {
                    // The feed reports an outage, and the records that wait count as lag.
                    LOG.debug(
                            "{} cannot look ahead: {}",
                            task.settings(),
                            task.settings().explain(e));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void examine(List<FieldDoubt> open) throws ExecutionException, InterruptedException {
        BitSet lacked = lackedAnywhere();
        open.forEach(doubt -> doubt.excuse(lacked));
        open.removeIf(FieldDoubt::hasPassed);
        if (open.isEmpty()) return;
        SourceSettings settings = task.settings().through(brokers);
        Map<Integer, Long> waiting = open.stream()
                .collect(Collectors.toMap(doubt -> doubt.place.partition(), doubt -> doubt.place.offset(), Math::min));
        var records = FieldSample.from(settings, waiting, PATIENCE);
        records.addAll(FieldSample.newest(settings, PATIENCE));
        List<FieldDoubt.Witness> witnesses = FieldDoubt.Witness.among(settings, records);
        open.forEach(doubt -> doubt.weigh(witnesses));
        open.removeIf(FieldDoubt::hasPassed);
    }

    /** In any partition of any reading of this topic's name. */
    private BitSet lackedAnywhere() throws ExecutionException, InterruptedException {
        var lacked = new BitSet();
        task.streams(topic.namePrefix()).get().forEach((name, stream) -> {
            if (name.indexOf(':', topic.namePrefix().length()) >= 0
                    && !stream.state().isEmpty())
                lacked.or(PartitionState.of(stream.state()).fields().lacked());
        });
        return lacked;
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }
}
