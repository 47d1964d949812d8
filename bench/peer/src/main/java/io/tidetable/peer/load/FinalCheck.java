package io.tidetable.peer.load;

import io.lettuce.core.RedisClient;
import io.tidetable.bench.check.Column;
import io.tidetable.bench.check.Model;
import io.tidetable.bench.load.Events;
import io.tidetable.bench.load.Moderation;
import io.tidetable.bench.load.Schedule;
import io.tidetable.bench.load.Side;
import io.tidetable.bench.load.Target;
import io.tidetable.bench.load.Workload;
import io.tidetable.peer.Row;
import io.tidetable.peer.Shards;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Compares every row in Valkey with the benchmark's model, which is run in the order in which things were due.
 *
 * <p>The peer does not say in which order it took two inputs that came close together. So such a row is compared only in
 * the fields that no order changes, and rows that a ban or a block touched are covered by the two tables' balance.
 */
final class FinalCheck {
    private static final long STEP_MILLIS = 10;
    private static final int KEYS_PER_READ = 1000;

    /** @param whole how many of the rows were compared in every field */
    record Outcome(long rows, long whole, long wrong) {}

    /** What is known of the order of one table's inputs. */
    private final class Order {
        final int[] nextClearMillis;
        final BitSet crowded = new BitSet();
        final BitSet flagged = new BitSet();

        Order(Side side) {
            nextClearMillis = new int[workload.plan().keys().of(side)];
        }

        void input(int key, long millis) {
            if (millis < nextClearMillis[key]) crowded.set(key);
            nextClearMillis[key] = (int) (millis + slackMillis + STEP_MILLIS);
        }
    }

    private final Workload workload;
    private final long slackMillis;
    private final Model model;
    private final Order viewers;
    private final Order videos;
    private long whole;
    private long wrong;
    private long imbalance;

    /** @param slackMillis inputs that were due further apart than this were taken in that order */
    FinalCheck(Workload workload, long startMillis, long slackMillis) {
        this.workload = workload;
        this.slackMillis = slackMillis;
        viewers = new Order(Side.VIEWERS);
        videos = new Order(Side.VIDEOS);
        int[] all = IntStream.range(0, workload.plan().keys().viewers()).toArray();
        model = new Model(workload, Row.MODEL_SIZE, all, all.length);
        model.restart(0, all.length);
        for (long update = 0; update < workload.plan().updateSchedule().total(); update++)
            if (workload.update(0, update) instanceof Moderation.Verdict verdict && verdict.flag())
                order(verdict.target()).flagged.set(verdict.target().number());
        for (long millis = 0; millis <= workload.plan().totalSeconds() * 1000L; millis += STEP_MILLIS)
            step(startMillis, millis);
    }

    private void step(long startMillis, long millis) {
        long fromNanos = millis * 1_000_000;
        long toNanos = (millis + STEP_MILLIS) * 1_000_000;
        Schedule updates = workload.plan().updateSchedule();
        for (long number = updates.dueBefore(fromNanos); number < updates.dueBefore(toNanos); number++) {
            Moderation update = workload.update(0, number);
            model.apply(update);
            order(update.target()).input(update.target().number(), millis);
        }
        Schedule schedule = workload.plan().eventSchedule();
        Events events = new Events();
        for (int stream = 0; stream < workload.plan().clients().streams(); stream++) {
            for (long at = schedule.dueBefore(fromNanos); at < schedule.dueBefore(toNanos); at += events.count) {
                workload.events(stream, at, schedule.dueBefore(toNanos), startMillis, events);
                model.apply(events);
                for (int i = 0; i < events.count; i++) {
                    viewers.input(events.viewer[i], millis);
                    if (viewers.flagged.get(events.viewer[i])) videos.flagged.set(events.video[i]);
                }
            }
        }
    }

    Outcome compare(Shards shards, RedisClient client) {
        var connections = shards.connectAll(client);
        long rows = 0;
        for (Side side : Side.values()) {
            int keys = workload.plan().keys().of(side);
            for (int from = 0; from < keys; from += KEYS_PER_READ * shards.count()) {
                IntStream.range(from, Math.min(keys, from + KEYS_PER_READ * shards.count()))
                        .mapToObj(number -> new Target(side, number))
                        .collect(Collectors.groupingBy(target -> shards.of(target.key())))
                        .forEach((shard, targets) -> StoredRows.read(connections.get(shard), targets, this::compare));
            }
            rows += keys;
        }
        if (imbalance != 0) System.err.println("the tables are out of balance by " + imbalance + " events");
        return new Outcome(rows, whole, wrong + (imbalance == 0 ? 0 : 1));
    }

    private void compare(Target target, long[] got) {
        long[] expected = model.row(target);
        boolean viewer = target.side() == Side.VIEWERS;
        boolean crowded = order(target).crowded.get(target.number());
        boolean flagged = order(target).flagged.get(target.number());
        boolean right = got.length > 0;
        if (right) {
            long extraCounted = sum(got, Column.REPORTS) - sum(expected, Column.REPORTS);
            long extra = extraCounted + got[Column.DROPPED.ordinal()] - expected[Column.DROPPED.ordinal()];
            imbalance += viewer ? extraCounted : -extra;
            if (!crowded && (viewer || !flagged)) {
                whole++;
                right = Arrays.equals(got, expected);
            } else {
                int orderFree = flagged ? 0 : Column.DROPPED.ordinal() + 1;
                right = Arrays.equals(got, 0, orderFree, expected, 0, orderFree)
                        && got[Column.STRIKES.ordinal()] == expected[Column.STRIKES.ordinal()]
                        && (!viewer || extra == 0);
            }
        }
        if (!right && wrong++ < 5)
            System.err.println(target + " is " + Arrays.toString(got) + ", not " + Arrays.toString(expected));
    }

    private static long sum(long[] columns, Column through) {
        return Arrays.stream(columns, 0, through.ordinal() + 1).sum();
    }

    private Order order(Target target) {
        return target.side() == Side.VIEWERS ? viewers : videos;
    }
}
