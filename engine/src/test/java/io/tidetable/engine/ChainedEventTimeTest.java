package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.EventTime;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.RowUpdate;
import java.time.Duration;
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
