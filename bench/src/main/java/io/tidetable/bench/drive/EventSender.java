package io.tidetable.bench.drive;

import io.tidetable.bench.check.Evidence;
import io.tidetable.bench.load.Events;
import io.tidetable.bench.load.Schedule;
import io.tidetable.bench.load.Side;
import io.tidetable.bench.measure.Timing;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Reply;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;

/** Sends one stream's events on time, a batch every few milliseconds, and records which epoch took which. */
final class EventSender implements Callable<Evidence.StreamLog> {
    private static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int BATCH_EVENTS = 16 * Events.CAPACITY;
    /** A stream that is this far behind at the end leaves the rest unsent. They count as slow. */
    private static final long OVERTIME_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Run run;
    private final Tidetable client;
    private final int stream;
    private final String name;
    private final Schedule schedule;
    private final Events events = new Events();
    private final StringBuilder key = new StringBuilder();
    private final NavigableMap<Long, Long> sentMillisByOffset = new ConcurrentSkipListMap<>();
    private final Collection<Reply.Mark> marks = new ConcurrentLinkedQueue<>();

    EventSender(Run run, Tidetable client, int stream) {
        this.run = run;
        this.client = client;
        this.stream = stream;
        this.name = "bench-" + run.startMillis + "-" + stream;
        this.schedule = run.plan().eventSchedule();
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A failed batch fails the flush.
    public Evidence.StreamLog call() throws InterruptedException {
        ProducerOptions options = ProducerOptions.of("events").withStream(name, 0);
        Producer producer = client.producer(options.withOnCommit(this::committed));
        try {
            EventBatch batch = producer.newBatch();
            long sent = 0;
            long wake = BATCH_NANOS * stream / run.plan().clients().streams();
            boolean pushedBack = false;
            while (sent < schedule.total() && run.clock.nanos() < run.endNanos() + OVERTIME_NANOS) {
                run.clock.sleepUntil(wake);
                long now = run.clock.nanos();
                long due = schedule.dueBefore(now);
                long to = Math.min(due, sent + BATCH_EVENTS);
                if (to > sent) {
                    fill(batch, sent, to);
                    if (!pushedBack) run.meter.time(Timing.SEND_DELAY, wake, run.clock.nanos() - wake);
                    pushedBack |= !producer.hasRoomFor(batch);
                    sentMillisByOffset.put(sent, run.clock.millis());
                    producer.send(batch);
                    sent = to;
                }
                if (to == due) {
                    wake += (1 + (now - wake) / BATCH_NANOS) * BATCH_NANOS;
                    pushedBack &= run.clock.nanos() > wake;
                }
            }
            producer.flush();
            return new Evidence.StreamLog(stream, name, sent, List.copyOf(marks));
        } finally {
            producer.abort();
        }
    }

    private void fill(EventBatch batch, long from, long to) {
        Schema source = batch.source();
        int viewer = source.field("viewer");
        int video = source.field("video");
        int type = source.field("type");
        int watchMillis = source.field("watch_ms");
        int timestamp = source.field("ts");
        int[] choices = Events.TYPES.stream()
                .mapToInt(source.fields().get(type).choices()::indexOf)
                .toArray();
        batch.clear();
        for (long at = from; at < to; at += events.count) {
            run.workload.events(stream, at, to, run.startMillis, events);
            for (int i = 0; i < events.count; i++) {
                batch.setString(viewer, Side.VIEWERS.key(events.viewer[i], key))
                        .setString(video, Side.VIDEOS.key(events.video[i], key))
                        .setChoice(type, choices[events.type[i]])
                        .setLong(watchMillis, events.watchMillis[i])
                        .setLong(timestamp, events.timestamp[i])
                        .endEvent();
            }
        }
    }

    private void committed(Reply.Mark mark) {
        run.committedEvents.addAndGet(stream, mark.to() - mark.from());
        if (mark.epoch() == Producer.FORGOTTEN_EPOCH) return;
        marks.add(mark);
        run.watch.committed(mark.epoch(), run.clock.millis());
        Map.Entry<Long, Long> batch = Objects.requireNonNull(sentMillisByOffset.floorEntry(mark.from()));
        run.watch.eventTaken(mark.epoch(), batch.getValue());
        sentMillisByOffset.headMap(batch.getKey()).clear();
    }
}
