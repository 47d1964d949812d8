package io.tidetable.engine;

import static io.tidetable.engine.EventTimeTest.LATENESS;
import static io.tidetable.engine.EventTimeTest.SILENCE;
import static io.tidetable.engine.EventTimeTest.diary;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.EventTime;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.wire.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Which jobs in event time can be deployed, and what a deploy does to the records that wait. */
class EventTimeDeployTest {
    @Test
    void aStageInEventTimeKeepsItsKeyAndItsTime() {
        try (Rig rig = new Rig(placedBy("viewer", "at"), 1, 1)) {
            rig.deploy(placedBy("viewer", "at"));
            for (Job other : List.of(placedBy("account", "at"), placedBy("viewer", "ended_at")))
                assertThatThrownBy(() -> rig.deploy(other)).hasMessageContaining("by the key and time [viewer, at]");
        }
    }

    private static Job placedBy(String key, String time) {
        return job -> {
            Source events = job.source("events");
            var keys = Map.of("viewer", events.key("viewer"), "account", events.key("account"));
            IntegerField at = events.integer("at");
            var times = Map.of("at", at, "ended_at", events.integer("ended_at"));
            events.keyBy(keys.get(key))
                    .inEventTime(events.eventTime(at, Duration.ZERO), times.get(time))
                    .fold("note", job.table("rows"), (_, _, _) -> {});
        };
    }

    @Test
    void aStageThatFeedsAnotherOnItsTableIsRefused() {
        Job job = builder -> {
            Source events = builder.source("events");
            StringField from = events.key("from");
            StringField to = events.key("to");
            IntegerField at = events.integer("at");
            EventTime clock = events.eventTime(at, Duration.ZERO);
            Table accounts = builder.table("accounts");
            events.keyBy(from)
                    .inEventTime(clock, at)
                    .fold("debit", accounts, (event, _, context) -> context.emit(event))
                    .keyBy(to)
                    .inEventTime(clock, at)
                    .fold("credit", accounts, (_, _, _) -> {});
        };
        assertThatThrownBy(() -> new Rig(job, 1, 1))
                .hasMessageStartingWith("stages [debit, credit] are in event time and share a table");
    }

    /** Counts silences. A look-up on the folds' own table screens some of the events first. */
    private static Job screened(boolean lookUpWaits) {
        return job -> {
            Source events = job.source("events");
            StringField key = events.key("key");
            IntegerField at = events.integer("at");
            EventTime clock = events.eventTime(at, Duration.ZERO).waitForStreams(Duration.ZERO);
            Table visits = job.table("visits");
            IntegerField ended = visits.integer("ended");
            Timer silence = visits.eventTimer("silent_at");
            KeyedFlow.Fold watch = (event, row, _) -> row.setTimer(silence, event.get(at) + SILENCE);
            events.filter(event -> event.get(key).equals("direct"))
                    .keyBy(key)
                    .inEventTime(clock, at)
                    .fold("watch_direct", visits, watch);
            KeyedFlow toScreen =
                    events.filter(event -> event.get(key).equals("screened")).keyBy(key);
            (lookUpWaits ? toScreen.inEventTime(clock, at) : toScreen)
                    .lookUp("screen", visits, (event, _, context) -> context.emit(event))
                    .keyBy(key)
                    .inEventTime(clock, at)
                    .fold("watch", visits, watch);
            silence.onFire("end", (_, row, _) -> row.add(ended, 1));
        };
    }

    @Test
    void timersStayWithTheFoldsIfALookUpOnTheirTableCannotShareTheirRound() {
        try (Rig rig = new Rig(screened(false), 1, 1)) {
            // In a catalog without the mark, as an earlier release's, the stages count as known and are not refused.
            rig.catalog = rig.catalog.declaring(draft -> draft.sharedRoundsFrom = 0);
            rig.deploy(screened(true));
            for (long at = 100; at <= 500; at += 100)
                rig.send("events", Packing.pack("direct", at), Packing.pack("screened", at));
            rig.send("events", Packing.pack("other", 900L));
            for (int epoch = 0; epoch < 5; epoch++) rig.commit();
            rig.recoverAll();

            assertThat(rig.scan("visits", rig.committed))
                    .containsOnlyKeys("direct", "screened")
                    .allSatisfy((_, row) -> assertThat(row).first().isEqualTo(5L));
        }
    }

    @Test
    void theRecordsOfAStageInEventTimeMayOnlyGainFields() {
        try (Rig rig = new Rig(mappedTo("first"), 1, 1)) {
            rig.deploy(mappedTo("first", "second"));
            rig.deploy(mappedTo("first"));
            assertThatThrownBy(() -> rig.deploy(mappedTo("first", "other")))
                    .hasMessageContaining("records that may be waiting for stage 'note'");
        }
    }

    private enum Two {
        DISLIKE,
        LIKE
    }

    private enum Sorted {
        ANGRY,
        DISLIKE,
        LIKE
    }

    @Test
    void aDeployThatWouldMisreadWaitingRecordsIsRefused() {
        try (Rig rig = new Rig(mappedTo(schema -> schema.choice("kind", Two.class)), 1, 1)) {
            assertThatThrownBy(() -> rig.deploy(mappedTo(schema -> schema.choice("kind", Sorted.class))))
                    .hasMessageContaining("may only gain choices after [dislike, like]");
        }
        try (Rig rig = new Rig(mappedTo(schema -> schema.floats("taste", 2)), 1, 1)) {
            assertThatThrownBy(() -> rig.deploy(mappedTo(schema -> schema.floats("taste", 3))))
                    .hasMessageContaining("cannot change from 2 to 3 floats");
        }
    }

    @Test
    void aWaitingRecordIsNotHeldToALaterJobsSizesAndRules() {
        try (Rig rig = new Rig(copying(8, 0), 1, 1)) {
            rig.send("events", Packing.pack("a", 900L, "longest")).commit();
            rig.deploy(copying(2, 950));
            rig.send("events", Packing.pack("b", 1900L, "")).commit();
            rig.recoverAll();
            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).isEmpty();
            assertThat(rig.read("direct", "a")).containsExactly(1L);
            assertThat(rig.read("mapped", "a")).containsExactly("longest");
        }
    }

    private static Job copying(int bytes, long earliest) {
        return job -> {
            Source events = job.source("events");
            StringField key = events.key("key");
            IntegerField at = events.integer("at", earliest);
            StringField text = events.string("text");
            EventTime clock = events.eventTime(at, Duration.ofMillis(LATENESS)).waitForStreams(Duration.ZERO);
            Table direct = job.table("direct");
            IntegerField count = direct.integer("count");
            events.keyBy(key).inEventTime(clock, at).fold("count", direct, (_, row, _) -> row.add(count, 1));

            Schema copy = job.schema("copy");
            StringField copyKey = copy.string("key");
            IntegerField copyAt = copy.integer("at");
            StringField copyText = copy.string("text", bytes);
            Table mapped = job.table("mapped");
            StringField last = mapped.string("last");
            events.map(copy, (event, to) -> {
                        to.set(copyKey, event, key);
                        to.set(copyAt, event.get(at));
                        to.set(copyText, event, text);
                    })
                    .keyBy(copyKey)
                    .inEventTime(clock, copyAt)
                    .fold("keep", mapped, (record, row, _) -> row.set(last, record, copyText));
        };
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
        return mappedTo(schema -> List.of(names).forEach(schema::integer));
    }

    private static Job mappedTo(Consumer<Schema> moreFields) {
        return job -> {
            Source events = job.source("events");
            EventTime clock = events.eventTime(events.integer("at"), Duration.ZERO);
            Schema mapped = job.schema("mapped");
            StringField key = mapped.string("key");
            IntegerField at = mapped.integer("at");
            moreFields.accept(mapped);
            events.map(mapped, (_, _) -> {})
                    .keyBy(key)
                    .inEventTime(clock, at)
                    .fold("note", job.table("rows"), (_, _, _) -> {});
        };
    }
}
