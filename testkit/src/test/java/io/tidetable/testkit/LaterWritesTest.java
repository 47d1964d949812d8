package io.tidetable.testkit;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.api.KeyedFlow;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A look-up in event time must not see writes from after its record's time, unless the job asks for that. */
class LaterWritesTest {
    enum Writer {
        FOLD_IN_EVENT_TIME,
        EVENT_TIMER,
        ORDINARY_FOLD,
        BATCH_TIMER
    }

    private static Job job(Writer writer, boolean asks) {
        return job -> {
            var plays = job.source("plays");
            var video = plays.key("video");
            var at = plays.integer("at");
            var clock = plays.eventTime(at, Duration.ZERO);
            var videos = job.table("videos");
            var count = videos.integer("count");
            KeyedFlow.Fold add = (_, row, _) -> row.add(count, 1);
            plays.keyBy(video).inEventTime(clock, at).fold("count", videos, add);
            switch (writer) {
                case FOLD_IN_EVENT_TIME -> {}
                case EVENT_TIMER -> videos.eventTimer("due").onFire("other", add);
                case ORDINARY_FOLD -> plays.keyBy(video).fold("other", videos, add);
                case BATCH_TIMER -> videos.timer("due").onFire("other", add);
            }
            KeyedFlow inTurn = plays.keyBy(video).inEventTime(clock, at);
            (asks ? inTurn.allowingLaterWrites() : inTurn)
                    .lookUp("join", videos, (play, _, context) -> context.emit(play))
                    .keyBy(video)
                    .fold("keep", job.table("samples"), (_, _, _) -> {});
        };
    }

    @ParameterizedTest
    @EnumSource(names = {"FOLD_IN_EVENT_TIME", "EVENT_TIMER"})
    void writersInEventTimeAreAccepted(Writer writer) {
        assertThatCode(() -> new JobTester(job(writer, false)).close()).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @EnumSource(names = {"ORDINARY_FOLD", "BATCH_TIMER"})
    void anyOtherIsRefusedUnlessTheJobAsks(Writer writer) {
        assertThatThrownBy(() -> new JobTester(job(writer, false)))
                .hasMessageContainingAll("stage 'join'", "stage 'other'", "allowingLaterWrites");
        assertThatCode(() -> new JobTester(job(writer, true)).close()).doesNotThrowAnyException();
    }

    @Test
    void aDeployCannotAddSuchAWriter() {
        try (var tester = new JobTester(job(Writer.FOLD_IN_EVENT_TIME, false))) {
            assertThatThrownBy(() -> tester.deploy(job(Writer.ORDINARY_FOLD, false), Map.of()))
                    .hasMessageContaining("allowingLaterWrites");
        }
    }

    /** Asking leaves no trace in the catalog, so this is the catalog of a job that 0.8.0 deployed without asking. */
    @Test
    void aJobThatAlreadyRunsSoCanBeDeployedAgain() {
        try (var tester = new JobTester(job(Writer.ORDINARY_FOLD, true))) {
            assertThatCode(() -> tester.deploy(job(Writer.ORDINARY_FOLD, false), Map.of()))
                    .doesNotThrowAnyException();
        }
    }
}
