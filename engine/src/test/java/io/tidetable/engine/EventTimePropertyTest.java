package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.EventTime;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.wire.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * However one input is cut into streams and epochs, and whatever aborts, recoveries, pauses and deploys come between them,
 * stages in event time give the rows that one thread would which took the events in the order of their times.
 */
class EventTimePropertyTest {
    private static final long LATENESS = 40, SILENCE = 300, PLAN = 0, PLAY = 1, END = 2;
    private static final int STREAMS = 3;

    private record Event(String viewer, String video, long at, long kind) {
        byte[] packed() {
            return Packing.pack(viewer, video, at, kind, "tv");
        }
    }

    /**
     * Each row has a hash of all that has happened to it, in order. Two stages, a timer and a look-up share the viewers, and the
     * look-up gets its records a round later than the others. The videos get theirs through two stages, and the ends through a timer.
     */
    private static Job job(boolean withDevice) {
        return job -> {
            Source events = job.source("events");
            StringField viewer = events.key("viewer");
            StringField video = events.key("video");
            IntegerField at = events.integer("at");
            IntegerField kind = events.integer("kind");
            if (withDevice) events.key("device");
            EventTime clock = events.eventTime(at, Duration.ofMillis(LATENESS));

            Table viewers = job.table("viewers");
            IntegerField history = viewers.integer("history");
            Timer silence = viewers.eventTimer("silent_at");
            Flow plays = events.filter(event -> event.get(kind) == PLAY);
            events.filter(event -> event.get(kind) == PLAN)
                    .keyBy(viewer)
                    .inEventTime(clock, at)
                    .fold(
                            "plan",
                            viewers,
                            (event, row, _) -> row.set(history, chain(row.get(history), ~event.get(at))));
            plays.keyBy(viewer).inEventTime(clock, at).fold("watch", viewers, (event, row, _) -> {
                row.set(history, chain(row.get(history), event.get(at)));
                row.setTimer(silence, event.get(at) + SILENCE);
            });
            Flow ends = silence.onFire("end", (timer, row, context) -> {
                row.set(history, chain(row.get(history), 0));
                context.emit(timer);
            });

            Table videos = job.table("videos");
            IntegerField times = videos.integer("times");
            IntegerField seen = videos.integer("seen");
            plays.keyBy(video)
                    .inEventTime(clock, at)
                    .fold("pass", job.table("passed"), (event, _, context) -> context.emit(event))
                    .keyBy(viewer)
                    .inEventTime(clock, at)
                    .lookUp("see", viewers, (event, row, context) -> {
                        var seeing = context.blank();
                        seeing.set(video, event, video);
                        seeing.set(at, event.get(at));
                        seeing.set(kind, row.get(history));
                        context.emit(seeing);
                    })
                    .keyBy(video)
                    .inEventTime(clock, at)
                    .fold("count", videos, (seeing, row, _) -> {
                        row.set(times, chain(row.get(times), seeing.get(at)));
                        row.add(seen, seeing.get(kind) % 1_000_003);
                    });

            Table endings = job.table("endings");
            IntegerField ended = endings.integer("ended");
            ends.keyBy(silence.key())
                    .inEventTime(clock, silence.time())
                    .fold(
                            "note",
                            endings,
                            (timer, row, _) -> row.set(ended, chain(row.get(ended), timer.get(silence.time()))));
        };
    }

    private static long chain(long before, long value) {
        return before * 31 + value + 1;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void aTrickle(long seed) {
        check(seed, 1500, 40);
    }

    /** More is due than an epoch folds, and one key has more waiting than a row holds. */
    @ParameterizedTest
    @ValueSource(ints = {8_000, 60_000})
    void aReplayWithAViralVideo(int mostPerBatch) {
        check(mostPerBatch, 150_000, mostPerBatch);
    }

    private static void check(long seed, int count, int mostPerBatch) {
        Random random = new Random(seed);
        List<Event> all = new ArrayList<>();
        List<List<Event>> streams = IntStream.range(0, STREAMS)
                .<List<Event>>mapToObj(_ -> new ArrayList<>())
                .toList();
        long now = LATENESS;
        for (int i = 0; i < count; i++) {
            now += random.nextInt(3);
            all.add(new Event(
                    "u" + random.nextInt(count / 15),
                    random.nextInt(3) > 0 ? "viral" : "v" + random.nextInt(50),
                    now - random.nextLong(LATENESS + 1),
                    random.nextInt(5) == 0 ? PLAN : PLAY));
            streams.get(random.nextInt(STREAMS)).add(all.getLast());
        }
        for (List<Event> stream : streams) stream.add(new Event("-", "-", now + 10 * SILENCE, END));

        int nodes = count > 10_000 ? 2 : 1 + random.nextInt(3);
        try (Rig rig = new Rig(job(false), nodes + random.nextInt(3), nodes)) {
            rig.opened = 1000;
            feed(rig, streams, mostPerBatch, random);
            rig.deploy(job(true));
            for (int epoch = 0; epoch < 12 || (epoch < 200 && waits(rig)); epoch++) rig.commit();
            rig.recoverAll();

            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed).size())
                    .as("dead letters")
                    .isZero();
            assertThat(waits(rig)).as("records still wait").isFalse();
            inOrder(all)
                    .forEach((table, rows) ->
                            assertThat(rig.scan(table, rig.committed)).as(table).isEqualTo(rows));
        }
    }

    private static void feed(Rig rig, List<List<Event>> streams, int mostPerBatch, Random random) {
        int[] sent = new int[STREAMS];
        int source = rig.catalog.sourceIndex("events");
        while (true) {
            rig.holds = IntStream.range(0, STREAMS)
                    .filter(stream -> sent[stream] < streams.get(stream).size())
                    .mapToObj(stream -> EpochRun.StreamHash.of(source, "s" + stream))
                    .toList();
            if (rig.holds.isEmpty()) return;
            switch (random.nextInt(12)) {
                case 0, 1, 2 -> rig.deploy(job(random.nextBoolean()));
                case 3 -> rig.program = rig.engine.load(TimersTest.PAUSED, rig.catalog, rig.rows.length);
                case 4 -> rig.recoverAll();
                default -> {}
            }
            int[] reached = sent.clone();
            for (int stream = 0; stream < STREAMS; stream++) {
                List<Event> events = streams.get(stream);
                reached[stream] = Math.min(events.size(), sent[stream] + random.nextInt(mostPerBatch));
                List<Event> batch = events.subList(sent[stream], reached[stream]);
                rig.sendBatch(
                        "events",
                        "s" + stream,
                        Packing.batch(batch.stream().map(Event::packed).toList()));
            }
            if (random.nextInt(8) == 0) {
                rig.abortAfter(random.nextInt(rig.program.rounds() + 1));
            } else {
                rig.commit();
                System.arraycopy(reached, 0, sent, 0, STREAMS);
            }
        }
    }

    private static boolean waits(Rig rig) {
        return rig.catalog.tables().stream()
                .anyMatch(table -> table.name().contains(Catalog.HELD_INFIX)
                        && !rig.scan(table.name(), rig.committed).isEmpty());
    }

    /** What the job means: at each time, first the timers, and then the stages in the order of their declaration. */
    private static Map<String, Map<String, List<Object>>> inOrder(List<Event> all) {
        Map<String, Long> history = new HashMap<>(), silentAt = new HashMap<>(), ended = new HashMap<>();
        Map<String, Long> times = new HashMap<>(), seen = new HashMap<>();
        Map<Long, List<Event>> byTime = new TreeMap<>();
        all.stream()
                .sorted(Comparator.comparingLong(Event::kind))
                .forEach(event ->
                        byTime.computeIfAbsent(event.at, _ -> new ArrayList<>()).add(event));
        byTime.put(
                Long.MAX_VALUE,
                all.stream().map(event -> new Event(event.viewer, "", 0, END)).toList());
        byTime.forEach((at, events) -> {
            for (Event event : events) {
                if (silentAt.containsKey(event.viewer) && silentAt.get(event.viewer) <= at) {
                    note(history, event.viewer, 0);
                    note(ended, event.viewer, silentAt.remove(event.viewer));
                }
                if (event.kind != END) note(history, event.viewer, event.kind == PLAN ? ~at : at);
                if (event.kind == PLAY) silentAt.put(event.viewer, at + SILENCE);
            }
            for (Event event : events) {
                if (event.kind != PLAY) continue;
                note(times, event.video, at);
                seen.merge(event.video, history.get(event.viewer) % 1_000_003, Long::sum);
            }
        });
        Map<String, Map<String, List<Object>>> tables =
                Map.of("viewers", new HashMap<>(), "videos", new HashMap<>(), "endings", new HashMap<>());
        history.forEach((key, hash) -> tables.get("viewers").put(key, List.of(hash, 0L)));
        times.forEach((key, hash) -> tables.get("videos").put(key, List.of(hash, seen.get(key))));
        ended.forEach((key, hash) -> tables.get("endings").put(key, List.of(hash)));
        return tables;
    }

    private static void note(Map<String, Long> hashes, String key, long value) {
        hashes.put(key, chain(hashes.getOrDefault(key, 0L), value));
    }
}
