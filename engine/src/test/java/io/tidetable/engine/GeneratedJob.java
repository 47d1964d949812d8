package io.tidetable.engine;

import io.tidetable.api.Changes;
import io.tidetable.api.EventTime;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Output;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.Span;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.api.Within;
import java.time.Duration;
import java.util.Random;

/**
 * A chain of stages that a seed draws from the features for jobs, with tables derived from each. What its tables hold once all due
 * work has run does not depend on when that work ran. Its source {@code events} has a key and a time.
 *
 * @param late whether it has the indexes and flows that start from existing rows, which a deploy may add
 */
record GeneratedJob(long seed, boolean late) implements Job {
    /** Each event is folded here as it arrives, and nothing else writes it. */
    static final String ARRIVALS = "arrivals";

    private static final Duration KEEP = Duration.ofHours(1);

    private enum Link {
        ON_ARRIVAL,
        IN_EVENT_TIME,
        JOIN,
        EVENT_TIMER
    }

    @Override
    public void define(JobBuilder job) {
        new Drawing(job, new Random(seed), late).chain();
    }

    private static final class Drawing {
        private final JobBuilder job;
        private final Random random;
        private final boolean late;
        private final Source events;
        private final StringField key;
        private final IntegerField at;
        private final EventTime clock;
        private int names;

        Drawing(JobBuilder job, Random random, boolean late) {
            this.job = job;
            this.random = random;
            this.late = late;
            events = job.source("events");
            key = events.key("key");
            at = events.integer("at");
            clock = events.eventTime(at, Duration.ofSeconds(1)).waitForStreams(Duration.ZERO);
        }

        void chain() {
            Table arrivals = job.table(ARRIVALS).expireAfter(Duration.ofSeconds(4));
            Flow flow = count(events.keyBy(key), arrivals);
            for (int links = 1 + random.nextInt(3); links > 0; links--) {
                Link link = Link.values()[random.nextInt(Link.values().length)];
                flow = switch (link) {
                    case ON_ARRIVAL -> count(flow.keyBy(key), job.table(name("count")));
                    case IN_EVENT_TIME -> count(inEventTime(flow), job.table(name("ordered")));
                    case JOIN -> join(flow);
                    case EVENT_TIMER -> timer(inEventTime(flow), true);
                };
                if (random.nextBoolean()) window(inEventTime(flow));
            }
            count(flow.keyBy(key), job.table("last"));
            // No watermark waits for a timer on batch time, so no stage in event time follows one.
            if (random.nextBoolean()) count(timer(events.keyBy(key), false).keyBy(key), job.table("rung"));
            if (random.nextBoolean()) window(events.keyBy(key));
        }

        private KeyedFlow inEventTime(Flow flow) {
            return flow.keyBy(key).inEventTime(clock, at);
        }

        private Flow count(KeyedFlow records, Table table) {
            IntegerField count = table.integer("count");
            Flow counted = records.fold(name("fold"), table, (record, row, context) -> {
                row.add(count, 1);
                context.emit(record);
            });
            derive(table, count, 2);
            return counted;
        }

        private Flow join(Flow flow) {
            return inEventTime(flow)
                    .join(
                            name("join"),
                            inEventTime(events),
                            Within.of(Duration.ofSeconds(2)),
                            events,
                            (left, _, to) -> {
                                to.set(key, left, key);
                                to.set(at, left.get(at));
                            });
        }

        private Flow timer(KeyedFlow records, boolean inEventTime) {
            Table table = job.table(name("alarms"));
            IntegerField rung = table.integer("rung");
            Timer alarm = inEventTime ? table.eventTimer("alarm") : table.timer("alarm");
            records.fold(name("set"), table, (record, row, _) -> row.setTimer(alarm, record.get(at) + 1500));
            Flow firings = alarm.onFire(name("ring"), events, (firing, row, context) -> {
                row.add(rung, 1);
                var record = context.blank();
                record.set(key, firing, alarm.key());
                record.set(at, firing.get(alarm.time()));
                context.emit(record);
            });
            derive(table, rung, 2);
            return firings;
        }

        private void window(KeyedFlow records) {
            Table table = job.table(name("windowed"));
            Span span = Span.sliding(Duration.ofSeconds(4), Duration.ofSeconds(1));
            derive(table, records.window(name("window"), table, span).count("recent"), 2);
        }

        private void derive(Table table, IntegerField field, int depth) {
            if (random.nextInt(3) == 0) table.keepHistory(KEEP, field);
            if (random.nextInt(3) == 0 && late) table.index(field);
            if (random.nextInt(3) == 0) table.publish(KEEP, field);
            if (depth > 0 && random.nextBoolean()) total(table.changes(), field, depth);
            // A flow that comes later must not change what is drawn for the others.
            var later = new Random(random.nextLong());
            String name = name("late");
            if (late && depth == 2 && later.nextBoolean()) {
                Changes changes = table.changesWithExistingRows(name);
                Table total = job.table(name);
                IntegerField sum = sum(changes, field, total, name);
                if (later.nextBoolean()) total.keepHistory(KEEP, sum);
                if (later.nextBoolean()) total.publish(KEEP, sum);
            }
        }

        private void total(Changes changes, IntegerField field, int depth) {
            String name = name("total");
            Table total = job.table(name);
            derive(total, sum(changes, field, total, name), depth - 1);
        }

        /** Keeps the sum of a field over all rows, and sends each step of it to an output. */
        private IntegerField sum(Changes changes, IntegerField field, Table total, String name) {
            IntegerField before = changes.before(field), after = changes.after(field);
            Schema steps = job.schema(name + "_steps");
            StringField all = steps.string("all");
            IntegerField step = steps.integer("step");
            IntegerField sum = total.integer("sum");
            Output output = job.output(name + "_out", KEEP);
            changes.map(steps, (change, out) -> {
                        out.set(all, "all");
                        out.set(step, change.get(after) - change.get(before));
                    })
                    .keyBy(all)
                    .combine((into, from) -> into.add(step, from.get(step)))
                    .fold(name + "_add", total, (record, row, context) -> {
                        row.add(sum, record.get(step));
                        context.emit(record);
                    })
                    .sendTo(output, (record, out) -> out.set(output.key(), record, all));
            return sum;
        }

        private String name(String kind) {
            return kind + ++names;
        }
    }
}
