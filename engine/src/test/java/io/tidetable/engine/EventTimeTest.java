package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.EventTime;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.core.port.EpochRun;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.RowUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventTimeTest {
    private static final long LATENESS = 50, SILENCE = 30;

    /** Writes down, for each key, its events' times and, as negative numbers, when a silence ended. */
    private static Job diary(int patienceSeconds) {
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
    void aKeyWithTooManyWaitingRecordsLosesNone() {
        int count = 70_000;
        try (Rig rig = new Rig(diary(0), 1, 1)) {
            rig.send(
                    "events",
                    IntStream.range(0, count)
                            .mapToObj(_ -> Packing.pack("hot", 900L))
                            .toArray(byte[][]::new));
            int letters = rig.scan(Catalog.DEAD_LETTERS, rig.commit()).size();
            rig.send("events", Packing.pack("other", 1900L));
            for (int epoch = 0; epoch < 3; epoch++) rig.commit();
            rig.recoverAll();

            assertThat(count - letters).as("records of 18 bytes that fit").isEqualTo(990_000 / 18);
            assertThat(rig.read("diaries", "hot").getFirst())
                    .isEqualTo(inOrder(
                            IntStream.range(letters, count).mapToObj(_ -> 900L).toList()));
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

    @Test
    void theRecordsOfAStageInEventTimeMayOnlyGainFields() {
        try (Rig rig = new Rig(mappedTo("first"), 1, 1)) {
            rig.deploy(mappedTo("first", "second"));
            rig.deploy(mappedTo("first"));
            assertThatThrownBy(() -> rig.deploy(mappedTo("first", "other")))
                    .hasMessageContaining("records may be waiting for stage 'note'");
        }
    }

    @Test
    void recordsThatWaitForADroppedStageAreToldOfUntilTheyAreGone() {
        try (Rig rig = new Rig(diary(0), 1, 1)) {
            rig.send("events", Packing.pack("a", 900L)).commit();
            assertThat(rig.results.getFirst().timers().notes()).isEmpty();

            rig.deploy(job -> job.table("diaries"));
            rig.commit();
            assertThat(rig.results.getFirst().timers().notes())
                    .singleElement()
                    .asString()
                    .startsWith("records wait in table 'diaries:held:note'");

            rig.update("diaries:held:note", "a").commit();
            rig.commit();
            assertThat(rig.results.getFirst().timers().notes()).isEmpty();
        }
    }

    private static Job mappedTo(String... names) {
        return job -> {
            Source events = job.source("events");
            EventTime clock = events.eventTime(events.integer("at"), Duration.ZERO);
            Schema mapped = job.schema("mapped");
            StringField key = mapped.string("key");
            IntegerField at = mapped.integer("at");
            for (String name : names) mapped.integer(name);
            events.map(mapped, (_, _) -> {})
                    .keyBy(key)
                    .inEventTime(clock, at)
                    .fold("note", job.table("rows"), (_, _, _) -> {});
        };
    }
}
