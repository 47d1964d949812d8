package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.EventTime;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.RowUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventTimeTest {
    static final long LATENESS = 50, SILENCE = 30;

    /** Writes down, for each key, its events' times and, as negative numbers, when a silence ended. */
    static Job diary(int patienceSeconds) {
        return job -> {
            Source events = job.source("events");
            StringField key = events.key("key");
            IntegerField at = events.integer("at");
            EventTime clock = events.eventTime(at, Duration.ofMillis(LATENESS))
                    .waitForStreams(Duration.ofSeconds(patienceSeconds));
            Table diaries = job.table("diaries");
            IntegerField chain = diaries.integer("chain");
            Timer silence = diaries.eventTimer("silent_at");
            events.keyBy(key).inEventTime(clock, at).fold("note", diaries, (event, row, _) -> {
                row.set(chain, chain(row.get(chain), event.get(at)));
                row.setTimer(silence, event.get(at) + SILENCE);
            });
            silence.onFire(
                    "silent", (timer, row, _) -> row.set(chain, chain(row.get(chain), -timer.get(silence.time()))));
        };
    }

    private static long chain(long before, long value) {
        return before * 31 + value;
    }

    @Test
    void rowsDoNotDependOnEpochsOrOnThePaceOfStreams() {
        for (int mostPerEpoch : List.of(10, 2000)) {
            Random random = new Random(mostPerEpoch);
            Map<String, List<Long>> times = new HashMap<>();
            long[] arrivals = {LATENESS, LATENESS, LATENESS};
            try (Rig rig = new Rig(diary(10), 5, 3)) {
                rig.opened = 100;
                while (arrivals[0] < 3000) {
                    Map<String, List<Long>> sent = new HashMap<>();
                    long[] reached = arrivals.clone();
                    for (int stream = 0; stream < arrivals.length; stream++) {
                        List<byte[]> batch = new ArrayList<>();
                        for (int left = 1 + random.nextInt(mostPerEpoch * (1 + stream)); left > 0; left--) {
                            String key = "k" + random.nextInt(20);
                            long at = (reached[stream] += random.nextInt(4)) - random.nextLong(LATENESS);
                            sent.computeIfAbsent(key, _ -> new ArrayList<>()).add(at);
                            batch.add(Packing.pack(key, at));
                        }
                        rig.sendBatch("events", "stream-" + stream, Packing.batch(batch));
                    }
                    if (random.nextInt(6) == 0) {
                        rig.abortAfter(random.nextInt(3));
                        continue;
                    }
                    if (rig.commit() % 50 == 0) rig.recoverAll();
                    arrivals = reached;
                    sent.forEach((key, more) ->
                            times.computeIfAbsent(key, _ -> new ArrayList<>()).addAll(more));
                }
                rig.send("events", Packing.pack("last", 90_000L));
                for (int epoch = 0; epoch < 12; epoch++) rig.commit();
                rig.recoverAll();

                Map<String, List<Object>> expected = new HashMap<>();
                times.forEach((key, all) -> expected.put(key, List.of(inOrder(all), 0L)));
                assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).isEmpty();
                assertThat(rig.scan("diaries", rig.committed)).isEqualTo(expected);
                assertThat(rig.scan("diaries:held:note", rig.committed)).containsOnlyKeys("last");
            }
        }
    }

    private static long inOrder(List<Long> times) {
        long chain = 0;
        long silentAt = Long.MAX_VALUE;
        for (long at : times.stream().sorted().toList()) {
            chain = chain(silentAt <= at ? chain(chain, -silentAt) : chain, at);
            silentAt = at + SILENCE;
        }
        return chain(chain, -silentAt);
    }

    @Test
    void anOutageDoesNotMakeASlowStreamLookIdle() {
        try (Rig rig = new Rig(diary(3), 1, 1)) {
            for (int epoch = 0; epoch < 5; epoch++) {
                rig.sendBatch("events", "slow", Packing.batch(List.of(Packing.pack("a", 100L))));
                rig.send("events", Packing.pack("a", 900L)).commit();
            }
            rig.opened += 60;
            rig.send("events", Packing.pack("a", 900L)).commit();
            assertThat(eventTime(rig)).isEqualTo(100 - LATENESS);

            rig.commit();
            assertThat(eventTime(rig)).isEqualTo(900 - LATENESS);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void aStreamWithABacklogHoldsTheClockUntilItHasCaughtUp(int patienceSeconds) {
        try (Rig rig = new Rig(diary(patienceSeconds), 3, 2)) {
            rig.holds = List.of(EpochRun.StreamHash.of(rig.catalog.sourceIndex("events"), "slow"));
            for (long at : List.of(100L, 200L)) {
                for (int epoch = 0; epoch < 15; epoch++)
                    rig.send("events", Packing.pack("b", 900L)).commit();
                assertThat(eventTime(rig)).isEqualTo(at == 100 ? 0 : 100 - LATENESS);
                rig.sendBatch("events", "slow", Packing.batch(List.of(Packing.pack("a", at))))
                        .commit();
                rig.recoverAll();
            }
            rig.holds = List.of();
            for (int epoch = 0; epoch < 11; epoch++) rig.commit();

            assertThat(eventTime(rig)).isEqualTo(900 - LATENESS);
            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).isEmpty();
            assertThat(rig.read("diaries", "a").getFirst()).isEqualTo(inOrder(List.of(100L, 200L)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void theSlowestStreamIsNeverAheadWhateverTheOrderOfItsRecords(int patienceSeconds) {
        try (Rig rig = new Rig(diary(patienceSeconds), 3, 2)) {
            rig.opened = 100;
            int source = rig.catalog.sourceIndex("events");
            rig.holds = List.of(EpochRun.StreamHash.of(source, "slow"));
            for (int epoch = 0; epoch < 12; epoch++) {
                rig.sendBatch(
                        "events", "slow", Packing.batch(List.of(Packing.pack("a", 20_000L), Packing.pack("a", 1L))));
                rig.sendBatch("events", "near", Packing.batch(List.of(Packing.pack("a", 30_000L))));
                rig.sendBatch("events", "future", Packing.batch(List.of(Packing.pack("a", Long.MAX_VALUE))));
                rig.commit();
            }
            assertThat(ahead(rig)).containsExactly(EpochRun.StreamHash.of(source, "future"));

            rig.holds = List.of(EpochRun.StreamHash.of(source, "future"));
            for (int epoch = 0; epoch < 11; epoch++) rig.commit();
            assertThat(ahead(rig)).as("once it is alone").isEmpty();
        }
    }

    private static List<EpochRun.StreamHash> ahead(Rig rig) {
        return rig.results.stream()
                .flatMap(result -> result.timers().waiting().ahead().stream())
                .toList();
    }

    @Test
    void afterAnOutageNoStreamIsLeftBehindUntilEventsComeAgain() {
        try (Rig rig = new Rig(diary(3), 1, 1)) {
            for (int epoch = 0; epoch < 5; epoch++) {
                rig.sendBatch("events", "slow", Packing.batch(List.of(Packing.pack("a", 100L))));
                rig.send("events", Packing.pack("a", 900L)).commit();
            }
            rig.opened += 60;
            for (int epoch = 0; epoch < 10; epoch++) rig.commit();
            assertThat(eventTime(rig)).isEqualTo(100 - LATENESS);

            rig.send("events", Packing.pack("a", 900L));
            for (int epoch = 0; epoch < 3; epoch++) rig.commit();
            rig.recoverAll();
            assertThat(eventTime(rig)).isEqualTo(900 - LATENESS);
        }
    }

    @Test
    void theClockIgnoresALeapThatItsStreamComesBackFrom() {
        try (Rig rig = new Rig(diary(0), 1, 1)) {
            rig.opened = 100;
            sendTimes(rig, 100, 50_000, 200, 70_000, 300);
            assertThat(eventTime(rig)).isEqualTo(300 - LATENESS);
            sendTimes(rig, 400, 2000, 1000, 1500);
            assertThat(eventTime(rig))
                    .as("after events that are only out of order")
                    .isEqualTo(2000 - LATENESS);
            sendTimes(rig, 2100, 2200, 2300, 9000);
            assertThat(eventTime(rig)).as("after a real gap").isEqualTo(9000 - LATENESS);
            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).isEmpty();
        }
    }

    @Test
    void aRowOutlivesItsDeadlineUntilItsEventTimerHasFired() {
        Job job = builder -> {
            Source events = builder.source("events");
            StringField key = events.key("key");
            IntegerField at = events.integer("at");
            EventTime clock = events.eventTime(at, Duration.ZERO).waitForStreams(Duration.ZERO);
            Table sessions = builder.table("sessions").expireAfter(Duration.ofSeconds(3));
            Timer closes = sessions.eventTimer("closes_at");
            events.keyBy(key)
                    .inEventTime(clock, at)
                    .fold("visit", sessions, (event, row, _) -> row.setTimer(closes, event.get(at) + SILENCE));
            Table closed = builder.table("closed");
            IntegerField times = closed.integer("times");
            closes.onFire("close", (timer, _, context) -> context.emit(timer))
                    .keyBy(closes.key())
                    .fold("count", closed, (_, row, _) -> row.add(times, 1));
        };
        try (Rig rig = new Rig(job, 2, 1)) {
            rig.send("events", Packing.pack("a", 100L));
            for (int epoch = 0; epoch < 10; epoch++) {
                rig.commit();
                rig.tidy();
            }
            rig.recoverAll();
            rig.send("events", Packing.pack("b", 900L)).commit();
            assertThat(rig.read("closed", "a")).containsExactly(1L);

            for (int epoch = 0; epoch < 4; epoch++) rig.commit();
            rig.recoverAll();
            assertThat(rig.scan("sessions", rig.committed)).containsOnlyKeys("b");
        }
    }

    @Test
    void aBusyKeyIsNoReasonToPushBackOnTheOnlyStreamWhileInputStarts() {
        try (Rig rig = new Rig(diary(300), 3, 2)) {
            long[] times = new long[20_000];
            Arrays.fill(times, 900);
            sendTimes(rig, times);
            assertThat(rig.results)
                    .noneMatch(result -> result.timers().waiting().keyCrowded());

            rig.sendBatch("events", "slow", Packing.batch(List.of(Packing.pack("b", 100L))));
            sendTimes(rig, 900);
            assertThat(rig.results).anyMatch(result -> result.timers().waiting().keyCrowded());
        }
    }

    private static void sendTimes(Rig rig, long... times) {
        rig.send(
                        "events",
                        Arrays.stream(times)
                                .mapToObj(at -> Packing.pack("a", at))
                                .toArray(byte[][]::new))
                .commit();
    }

    @Test
    void eventTimeNeverPassesBatchTime() {
        try (Rig rig = new Rig(diary(0), 1, 1)) {
            rig.send("events", Packing.pack("a", Long.MAX_VALUE)).commit();
            assertThat(eventTime(rig)).isEqualTo(Rig.time(rig.committed) - LATENESS);
        }
    }

    @Test
    void aTimeInTheFutureDoesNotMakeTheRestOfABacklogLate() {
        try (Rig rig = new Rig(diary(0), 1, 1)) {
            rig.send("events", Packing.pack("a", 500L), Packing.pack("b", Long.MAX_VALUE))
                    .commit();
            assertThat(eventTime(rig)).isEqualTo(500 - LATENESS);
        }
    }

    private static Object eventTime(Rig rig) {
        return rig.read("events_time", "now").getFirst();
    }

    @Test
    void aLateRecordIsADeadLetterThatCanBeFoldedOutOfTurn() {
        try (Rig rig = new Rig(diary(0), 3, 2)) {
            rig.send("events", Packing.pack("a", 900L)).commit();
            rig.send("events", Packing.pack("b", 900 - LATENESS - 1), Packing.pack("c", 900 - LATENESS))
                    .commit();
            rig.recoverAll();
            assertThat(rig.scan("diaries", rig.committed)).containsOnlyKeys("c");
            List<Object> letter = rig.scan(Catalog.DEAD_LETTERS, rig.committed)
                    .values()
                    .iterator()
                    .next();
            assertThat((String) letter.getFirst())
                    .startsWith("the record is late: its 'at' is 1970-01-01T00:00:00.849Z");

            rig.send((String) letter.get(2), Packing.pack("b", 849L)).commit();
            assertThat(rig.read("diaries", "b")).containsExactly(849L, 849 + SILENCE);
        }
    }

    @Test
    void aLetterThatIsSentAgainMovesNoTimerBack() {
        try (Rig rig = new Rig(diary(0), 1, 1)) {
            rig.send("events", Packing.pack("a", 800L), Packing.pack("b", 810 + LATENESS))
                    .commit();
            rig.send("retry:held:note", Packing.pack("a", 100L)).commit();
            rig.recoverAll();
            assertThat(rig.read("diaries", "a")).containsExactly(chain(800, 100), 800 + SILENCE);
        }
    }

    @Test
    void aLateRecordThatCameFromATimerIsFoldedWhenSentAgain() {
        Job job = builder -> {
            Source events = builder.source("events");
            EventTime clock =
                    events.eventTime(events.integer("at"), Duration.ZERO).waitForStreams(Duration.ZERO);
            Timer due = builder.table("alarms").timer("due");
            Table rings = builder.table("rings");
            IntegerField times = rings.integer("times");
            due.onFire("ring", (timer, _, context) -> context.emit(timer))
                    .keyBy(due.key())
                    .inEventTime(clock, due.time())
                    .fold("count", rings, (_, row, _) -> row.add(times, 1));
        };
        try (Rig rig = new Rig(job, 1, 1)) {
            rig.send("events", Packing.pack(900L)).commit();
            rig.update("alarms", "a", new RowUpdate.Edit(0, false, Packing.pack(5L)))
                    .commit();
            List<Object> letter = rig.scan(Catalog.DEAD_LETTERS, rig.committed)
                    .values()
                    .iterator()
                    .next();

            rig.send((String) letter.get(2), Packing.pack("a", 5L, false)).commit();
            assertThat(rig.read("rings", "a")).containsExactly(1L);
        }
    }

    /** Enough for two pages, besides the key's own row. */
    private static List<Long> crowd(Rig rig) {
        Random random = new Random(1);
        List<Long> times = random.longs(130_000, 900, 900 + LATENESS).boxed().toList();
        rig.send("events", times.stream().map(at -> Packing.pack("hot", at)).toArray(byte[][]::new))
                .commit();
        assertThat(rig.scan("diaries:held:note", rig.committed)).hasSize(3);
        return times;
    }

    @Test
    void aKeysWaitingRecordsSpanRowsThatCanBeImportedIntoOtherPartitions() {
        try (Rig from = new Rig(diary(0), 3, 1);
                Rig to = new Rig(diary(0), 61, 2)) {
            List<Long> times = crowd(from);
            from.scan("diaries:held:note", from.committed)
                    .forEach((key, row) ->
                            to.send("import:diaries:held:note", Packing.pack(key, row.get(0), row.get(1))));
            to.commit();
            to.send("events", Packing.pack("other", 1900L));
            for (int epoch = 0; epoch < 6; epoch++) to.commit();
            to.recoverAll();

            assertThat(to.read("diaries", "hot").getFirst()).isEqualTo(inOrder(times));
            assertThat(to.scan("diaries:held:note", to.committed)).containsOnlyKeys("other");
        }
    }

    @Test
    void deletingAKeysWaitingRecordsDeletesAllTheirRows() {
        try (Rig rig = new Rig(diary(0), 3, 1)) {
            crowd(rig);
            rig.deploy(job -> job.table("diaries"));
            rig.update("diaries:held:note", "hot").commit();
            rig.recoverAll();
            assertThat(rig.scan("diaries:held:note", rig.committed)).isEmpty();
        }
    }

    @Test
    void aCalendarThatIsBehindLetsNoTimeInTheFutureMoveTheClock() {
        try (Rig rig = new Rig(diary(0), 1, 1)) {
            // Batch time is in the year 2286, so to this machine's calendar every event is in the future.
            rig.opened = 10_000_000_000L;
            long past = Rig.time(rig.opened) - 60_000;
            for (int epoch = 0; epoch < 2; epoch++) {
                long at = past + 1000L * epoch;
                rig.send("events", Packing.pack("a", at), Packing.pack("b", Long.MAX_VALUE), Packing.pack("a", at + 1))
                        .commit();
                assertThat((long) eventTime(rig)).isBetween(at - LATENESS, at + 1 - LATENESS);
            }
            rig.recoverAll();
            assertThat(eventTime(rig)).isEqualTo(past + 1001 - LATENESS);
        }
    }

    @Test
    void noStreamIsAheadWhileTheClockWaitsForAnEventAfterAnOutage() {
        try (Rig rig = new Rig(diary(3), 1, 1)) {
            rig.opened = 100;
            for (int epoch = 0; epoch < 5; epoch++) {
                rig.sendBatch("events", "slow", Packing.batch(List.of(Packing.pack("a", 100L))));
                rig.send("events", Packing.pack("a", 90_000L)).commit();
            }
            assertThat(ahead(rig)).hasSize(1);

            rig.opened += 60;
            rig.commit();
            assertThat(ahead(rig)).isEmpty();

            rig.send("events", Packing.pack("a", 90_000L)).commit();
            assertThat(ahead(rig)).hasSize(1);
        }
    }

    @Test
    void waitingRecordsThatAClientHasOverwrittenStopNothing() {
        try (Rig rig = new Rig(diary(0), 1, 1)) {
            rig.send("events", Packing.pack("a", 900L)).commit();
            rig.update(
                    "diaries:held:note",
                    "a",
                    new RowUpdate.Edit(1, false, Packing.pack("\0".repeat(8) + "not a record")));
            rig.send("events", Packing.pack("b", 1900L)).commit();

            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).hasSize(1);
            assertThat(rig.scan("diaries:held:note", rig.committed)).containsOnlyKeys("b");
        }
    }
}
