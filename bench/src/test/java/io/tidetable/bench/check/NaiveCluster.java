package io.tidetable.bench.check;

import io.tidetable.bench.load.Events;
import io.tidetable.bench.load.Load;
import io.tidetable.bench.load.Moderation;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.load.Plans;
import io.tidetable.bench.load.Side;
import io.tidetable.bench.load.Target;
import io.tidetable.bench.load.Workload;
import io.tidetable.wire.Reply;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Stands in for a cluster and its clients: the job on plain maps of named fields, with one flaw if asked. */
final class NaiveCluster {
    static final int VIEWERS = 40;
    static final int VIDEOS = 10;
    static final int MODEL_SIZE = 5;

    private static final long START_MILLIS = 1_700_000_000_000L;
    private static final int EPOCHS = 10;
    private static final int FLAWED_EPOCH = 4;
    private static final int EVENTS_PER_EPOCH = 100;
    private static final int UPDATES_PER_EPOCH = 300;
    /** By name, stream 10 comes before stream 2. */
    private static final List<Integer> STREAMS = List.of(1, 10, 2);

    enum Flaw {
        NONE,
        LOST_EVENT,
        DOUBLED_EVENT,
        SWAPPED_EVENTS,
        STREAMS_BY_NUMBER,
        LOST_UPDATE,
        DOUBLED_UPDATE,
        UPDATES_REVERSED,
        UPDATES_AFTER_EVENTS,
        REFUSED_UPDATE_APPLIED,
        STALE_READ,
        TORN_READ,
        MISSING_ROW,
        ROW_EXPORTED_TWICE,
        WRONG_FLOAT,
        UNKNOWN_UPDATE,
        UNKNOWN_EPOCH
    }

    private record Event(int viewer, int video, String type, long watchMillis, long timestamp) {}

    private final Workload workload;
    private final Flaw flaw;
    private final Map<Target, Map<String, Long>> rows = new LinkedHashMap<>();
    private final float[][] models = new float[VIEWERS][MODEL_SIZE];
    private final Map<Integer, List<Reply.Mark>> marks = new HashMap<>();
    private final List<Evidence.Sample> samples = new ArrayList<>();
    private final long[] stamps = new long[EPOCHS * UPDATES_PER_EPOCH];
    private final long[] positions = new long[stamps.length];

    NaiveCluster(Load load, Flaw flaw) {
        this.flaw = flaw;
        workload = new Workload(Plans.of(load, new Plan.Keys(VIEWERS, VIDEOS), Plan.Burst.NONE));
        for (int video = 0; video < VIDEOS; video++) rows.put(new Target(Side.VIDEOS, video), new HashMap<>());
        for (int viewer = 0; viewer < VIEWERS; viewer++) {
            rows.put(new Target(Side.VIEWERS, viewer), new HashMap<>());
            for (int i = 0; i < MODEL_SIZE; i++) models[viewer][i] = workload.firstModelElement(viewer, i);
        }
        for (int round = 0; round < EPOCHS; round++) runEpoch(round, round == FLAWED_EPOCH ? flaw : Flaw.NONE);
        if (flaw == Flaw.WRONG_FLOAT) models[3][2] = Math.nextUp(models[3][2]);
    }

    Checker.Outcome check(long vectorBytes) {
        return checkInPortions(1, vectorBytes);
    }

    Checker.Outcome checkInPortions(int shares, long vectorBytes) {
        return IntStream.range(0, shares)
                .mapToObj(share -> check(new Portion(share, shares, 16), vectorBytes))
                .reduce(Checker.Outcome::plus)
                .orElseThrow();
    }

    private Checker.Outcome check(Portion portion, long vectorBytes) {
        List<Evidence.StreamLog> logs = STREAMS.stream()
                .map(stream ->
                        new Evidence.StreamLog(stream, "s" + stream, EPOCHS * EVENTS_PER_EPOCH, marks.get(stream)))
                .toList();
        Evidence evidence = new Evidence(0, logs, stamps, positions, samples, new Findings().summary());
        Checker checker =
                new Checker(workload, portion, MODEL_SIZE, START_MILLIS, List.of(evidence.about(portion)), vectorBytes);
        List<Evidence.Sample> export = new ArrayList<>(readAll(100));
        if (flaw == Flaw.MISSING_ROW) export.removeLast();
        if (flaw == Flaw.ROW_EXPORTED_TWICE) export.add(export.getFirst());
        export.stream().filter(row -> portion.has(row.target())).forEach(checker::checkFinalRow);
        return checker.finish();
    }

    /** Only every third epoch commits, and updates are stamped with all three numbers. */
    private void runEpoch(int round, Flaw now) {
        long epoch = 3L * round + 3;
        List<Moderation> updates = logUpdates(round, epoch, now);
        List<Event> events = takeEvents(round, epoch, now);
        if (now == Flaw.STALE_READ) samples.addAll(readAll(epoch));
        if (now != Flaw.UPDATES_AFTER_EVENTS) updates.forEach(this::apply);
        events.subList(0, events.size() - 1).forEach(this::apply);
        if (now == Flaw.TORN_READ) samples.addAll(readAll(epoch));
        apply(events.getLast());
        if (now == Flaw.UPDATES_AFTER_EVENTS) updates.forEach(this::apply);
        samples.addAll(readAll(epoch));
    }

    /** The log has them in the opposite order to their numbers. */
    private List<Moderation> logUpdates(int round, long epoch, Flaw now) {
        List<Moderation> updates = new ArrayList<>();
        int first = round * UPDATES_PER_EPOCH;
        for (int i = 0; i < UPDATES_PER_EPOCH; i++) {
            int number = first + UPDATES_PER_EPOCH - 1 - i;
            stamps[number] = epoch - 2 + 3L * i / UPDATES_PER_EPOCH;
            positions[number] = (long) first + i;
            updates.add(workload.update(0, number));
        }
        int strike = 0;
        while (!(updates.get(strike) instanceof Moderation.Strike)) strike++;
        int number = first + UPDATES_PER_EPOCH - 1 - strike;
        switch (now) {
            case LOST_UPDATE -> updates.remove(strike);
            case DOUBLED_UPDATE -> updates.add(updates.get(strike));
            case UPDATES_REVERSED -> Collections.reverse(updates);
            case REFUSED_UPDATE_APPLIED -> stamps[number] = Evidence.REFUSED;
            case UNKNOWN_UPDATE -> stamps[number] = Evidence.UNKNOWN;
            default -> {}
        }
        return updates;
    }

    private List<Event> takeEvents(int round, long epoch, Flaw now) {
        List<Event> events = new ArrayList<>();
        long from = (long) round * EVENTS_PER_EPOCH;
        for (int stream : now == Flaw.STREAMS_BY_NUMBER ? List.of(1, 2, 10) : STREAMS) {
            if (now != Flaw.UNKNOWN_EPOCH || stream != 1)
                marks.computeIfAbsent(stream, _ -> new ArrayList<>())
                        .add(new Reply.Mark(epoch, from, from + EVENTS_PER_EPOCH));
            Events made = new Events();
            workload.events(stream, from, from + EVENTS_PER_EPOCH, START_MILLIS, made);
            for (int i = 0; i < made.count; i++) {
                String type = Events.TYPES.get(made.type[i]);
                events.add(new Event(made.viewer[i], made.video[i], type, made.watchMillis[i], made.timestamp[i]));
            }
        }
        switch (now) {
            case LOST_EVENT -> events.remove(7);
            case DOUBLED_EVENT -> events.add(7, events.get(7));
            case SWAPPED_EVENTS -> {
                int earlier = events.size() - 2;
                while (events.get(earlier).viewer != events.getLast().viewer) earlier--;
                Collections.swap(events, earlier, events.size() - 1);
            }
            default -> {}
        }
        return events;
    }

    private void apply(Moderation update) {
        Map<String, Long> row = rows.get(update.target());
        Side side = update.target().side();
        switch (update) {
            case Moderation.Verdict verdict ->
                row.putAll(Map.of("label", (long) verdict.label(), side.flag(), verdict.flag() ? 1L : 0L));
            case Moderation.Strike strike -> {
                add(row, "strikes", strike.strikes());
                add(row, side == Side.VIEWERS ? "abuse_score" : "views", strike.correction());
            }
        }
    }

    private void apply(Event event) {
        Map<String, Long> viewer = rows.get(new Target(Side.VIEWERS, event.viewer));
        if (!count(viewer, "banned", event)) return;
        viewer.put("last_ts", event.timestamp);
        viewer.put("last_video", event.video + 1L);
        boolean watch = event.type.equals("watch");
        if (watch) {
            add(viewer, "watch_avg", Math.floorDiv(event.watchMillis - viewer.getOrDefault("watch_avg", 0L), 8));
            CRC32C crc = new CRC32C();
            crc.update(("video-" + event.video).getBytes(StandardCharsets.UTF_8));
            int element = (int) (crc.getValue() % MODEL_SIZE);
            models[event.viewer][element] += ((float) event.watchMillis - models[event.viewer][element]) * 0.125f;
        }
        add(viewer, "abuse_score", -Math.floorDiv(viewer.getOrDefault("abuse_score", 0L), 16));
        if (event.type.equals("report")) add(viewer, "abuse_score", 100);
        if (watch && event.watchMillis < 1000) add(viewer, "abuse_score", 10);
        count(rows.get(new Target(Side.VIDEOS, event.video)), "blocked", event);
    }

    private static boolean count(Map<String, Long> row, String flag, Event event) {
        boolean passes = row.getOrDefault(flag, 0L) == 0;
        add(row, !passes ? "dropped" : event.type.equals("watch") ? "watches" : event.type + "s", 1);
        if (passes) add(row, "watch_ms", event.watchMillis);
        return passes;
    }

    private static void add(Map<String, Long> row, String field, long amount) {
        row.merge(field, amount, Long::sum);
    }

    private List<Evidence.Sample> readAll(long epoch) {
        return rows.keySet().stream().map(target -> read(target, epoch)).toList();
    }

    private Evidence.Sample read(Target target, long epoch) {
        long[] columns = Column.of(target.side()).stream()
                .mapToLong(column -> column == Column.MODEL
                        ? Column.digest(models[target.number()], 0, MODEL_SIZE)
                        : rows.get(target).getOrDefault(column.field(target.side()), 0L))
                .toArray();
        return new Evidence.Sample(target, epoch, columns);
    }
}
