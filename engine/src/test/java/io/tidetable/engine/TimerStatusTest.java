package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the engine tells the status of timers and event time. */
class TimerStatusTest {
    @Test
    void aTimerStageThatAlwaysThrowsCountsNoSuccess() {
        Job job = builder -> {
            var events = builder.source("events");
            var bans = builder.table("bans");
            var until = bans.timer("until");
            events.keyBy(events.key("key"))
                    .fold("ban", bans, (_, row, context) -> row.setTimer(until, context.timeMillis() + 1));
            until.onFire("lift", (_, _, _) -> {
                throw new IllegalStateException("a bug");
            });
        };
        try (Rig rig = new Rig(job, 1, 1)) {
            rig.send("events", Packing.pack("ann"), Packing.pack("bob")).commit();
            rig.commit();

            assertThat(rig.engine.takeStageWork())
                    .filteredOn(work -> work.stage().equals("lift"))
                    .map(work -> List.of(work.records(), work.deadLetters()))
                    .containsExactly(List.of(2L, 2L));
        }
    }

    @Test
    void aSourceIsNamedWhileOthersWaitForItsFirstEvent() {
        Job job = builder -> {
            var videos = builder.table("videos");
            for (String name : List.of("plays", "reports")) {
                var source = builder.source(name);
                var key = source.key("video");
                var at = source.integer("at");
                var count = videos.integer(name);
                source.keyBy(key)
                        .inEventTime(source.eventTime(at, Duration.ZERO), at)
                        .fold("count_" + name, videos, (_, row, _) -> row.add(count, 1));
            }
        };
        try (Rig rig = new Rig(job, 1, 1)) {
            assertThat(notesAfterEventsOf(rig)).isEmpty();
            assertThat(notesAfterEventsOf(rig, "plays"))
                    .singleElement()
                    .asString()
                    .contains("'reports' has no event time");
            assertThat(notesAfterEventsOf(rig, "plays", "reports")).isEmpty();
        }
    }

    private static List<String> notesAfterEventsOf(Rig rig, String... sources) {
        for (int epoch = 0; epoch < 50; epoch++) {
            for (String source : sources) rig.send(source, Packing.pack("cats", Rig.time(rig.committed)));
            rig.commit();
        }
        return rig.results.getFirst().timers().notes();
    }
}
