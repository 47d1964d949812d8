package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.EventTime;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.RowUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Stages in event time that get their records from other stages. */
class ChainedEventTimeTest {
    @Test
    void aTimersRecordThatCameLateIsFoldedWhenItIsSentAgain() {
        Job job = builder -> {
            Source events = builder.source("events");
            events.key("key");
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
        try (Rig rig = new Rig(job, 2, 1)) {
            rig.send("events", Packing.pack("a", 900L)).commit();
            rig.update("alarms", "a", new RowUpdate.Edit(0, false, Packing.pack(5L)));
            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.commit())).hasSize(1);

            assertThat(rig.scan(Catalog.DEAD_LETTERS, DeadLetterTest.resend(rig).commit()))
                    .isEmpty();
            assertThat(rig.read("rings", "a")).containsExactly(1L);
        }
    }

    /** Each visit closes after 5 ms, at a table that both sources feed. The later stage names the web's clock. */
    private static void visits(JobBuilder job) {
        Table sessions = job.table("sessions");
        Timer closes = sessions.eventTimer("closes_at");
        List<EventTime> clocks = new ArrayList<>();
        for (String name : List.of("web", "app")) {
            Source source = job.source(name);
            StringField user = source.key("user");
            IntegerField at = source.integer("at");
            clocks.add(source.eventTime(at, Duration.ZERO).waitForStreams(Duration.ZERO));
            source.filter(event -> !event.get(user).equals("heartbeat"))
                    .keyBy(user)
                    .inEventTime(clocks.getLast(), at)
                    .fold(name + "_visit", sessions, (event, row, _) -> row.setTimer(closes, event.get(at) + 5));
        }
        Schema closed = job.schema("closed");
        StringField all = closed.string("all");
        IntegerField at = closed.integer("at");
        Table reports = job.table("reports");
        Timer ends = reports.eventTimer("ends_at");
        IntegerField count = reports.integer("count"), reported = reports.integer("reported");
        closes.onFire("close", closed, (timer, _, context) -> {
                    MutableTuple out = context.blank();
                    out.set(all, "all");
                    out.set(at, timer.get(closes.time()));
                    context.emit(out);
                })
                .keyBy(all)
                .inEventTime(clocks.getFirst(), at)
                .fold("count", reports, (_, row, _) -> {
                    row.add(count, 1);
                    row.setTimer(ends, 60);
                });
        ends.onFire("end", (_, row, _) -> {
            if (row.get(reported) == 0) row.set(reported, row.get(count));
        });
    }

    @Test
    void aLaterStageWaitsForEveryClockOfTheTableThatFeedsIt() {
        try (Rig rig = new Rig(ChainedEventTimeTest::visits, 3, 2)) {
            rig.send("web", Packing.pack("a", 1L), Packing.pack("heartbeat", 600L));
            for (long at : List.of(10L, 30L, 50L)) {
                rig.send("app", Packing.pack("b" + at, at), Packing.pack("heartbeat", at + 8));
                rig.commit();
                rig.commit();
            }
            rig.send("app", Packing.pack("heartbeat", 600L)).commit();

            assertThat(rig.read("reports", "all")).containsExactly(0L, 4L, 4L);
            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).isEmpty();
        }
    }

    @Test
    void aStageWaitsForTheClockOfEverySourceThatReachesIt() {
        Job job = builder -> {
            Schema visit = builder.schema("visit");
            StringField user = visit.string("user");
            IntegerField time = visit.integer("at");
            List<EventTime> clocks = new ArrayList<>();
            List<Flow> flows = new ArrayList<>();
            for (String name : List.of("web", "app")) {
                Source source = builder.source(name);
                IntegerField at = source.integer("at");
                clocks.add(source.eventTime(at, Duration.ZERO).waitForStreams(Duration.ZERO));
                flows.add(source.map(visit, (event, out) -> {
                    out.set(user, "a");
                    out.set(time, event.get(at));
                }));
            }
            Table diaries = builder.table("diaries");
            IntegerField chain = diaries.integer("chain");
            flows.getFirst()
                    .union(flows.getLast())
                    .keyBy(user)
                    .inEventTime(clocks.getFirst(), time)
                    .fold("note", diaries, (record, row, _) -> row.set(chain, 10 * row.get(chain) + record.get(time)));
        };
        try (Rig rig = new Rig(job, 3, 2)) {
            rig.send("web", Packing.pack(1L), Packing.pack(3L)).commit();
            rig.send("app", Packing.pack(2L), Packing.pack(4L)).commit();

            assertThat(rig.read("diaries", "a")).containsExactly(123L);
            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).isEmpty();
        }
    }

    /** Each table's row would have to see what the other emits at a time before it took its own next event. */
    @Test
    void tablesThatFeedEachOtherAreRefused() {
        Job job = builder -> {
            Source events = builder.source("events");
            StringField key = events.key("key");
            IntegerField at = events.integer("at");
            EventTime clock = events.eventTime(at, Duration.ZERO);
            List<Table> tables = List.of(builder.table("left"), builder.table("right"));
            for (int i = 0; i < 2; i++)
                events.keyBy(key)
                        .inEventTime(clock, at)
                        .fold("first" + i, tables.get(i), (event, _, context) -> context.emit(event))
                        .keyBy(key)
                        .inEventTime(clock, at)
                        .fold("second" + i, tables.get(1 - i), (_, _, _) -> {});
        };
        assertThatThrownBy(() -> new Rig(job, 1, 1)).hasMessageContaining("on a table that another feeds");
    }
}
