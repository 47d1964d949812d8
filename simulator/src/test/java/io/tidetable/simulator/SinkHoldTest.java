package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Announcements;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.SinkState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the cluster does for an output's sink. The test reports in the sink's place. */
class SinkHoldTest extends OutputScript {
    private static final String TOPIC = SinkState.PARAMETER_PREFIX + Announcements.BRIEF + ".topic";

    private long reports;

    @BeforeEach
    void nameASinkAndMakeRecords() {
        serve();
        nameSink();
        assertThat(answer(leader(), move(0))).isInstanceOf(Reply.Committed.class);
        world.timeline.runFor(5 * SECOND);
    }

    @Test
    void recordsOutlastTheirTimeAndARestartUntilTheSinkHasWrittenThem() {
        List<Long> times = keptTimes();
        assertThat(times).hasSizeGreaterThan(1);
        world.timeline.runFor(60 * SECOND);
        restartAll();
        world.timeline.runFor(5 * SECOND);
        assertThat(keptTimes()).isEqualTo(times);

        report("another", state.committedMillis(), 0, false);
        assertThat(keptTimes()).isEqualTo(times);
        report("t", times.getLast() - 1, 0, false);
        assertThat(keptTimes()).containsExactly(times.getLast());
        report("t", times.getLast(), 0, false);
        assertThat(keptTimes()).isEmpty();
    }

    @Test
    void atTheBudgetEventsWaitWhileTheSinksReportsGoOn() {
        report("t", 0, 3, true);
        assertThat(answer(follower(), move(1))).isInstanceOfSatisfying(Reply.Refused.class, refused -> {
            assertThat(refused.reason()).isEqualTo(Refusal.BUSY);
            assertThat(refused.message()).contains(Announcements.BRIEF);
        });

        report("t", 0, 3, false);
        assertThat(answer(follower(), move(1))).isInstanceOf(Reply.Committed.class);
    }

    @Test
    void droppingTheSinkFreesItsBacklogIfThatIsAcceptedAndNamingItAgainBringsNothingBack() {
        report("t", 0, 3, true);

        Deployment without = Deployment.ofParameters(List.of()).withoutParameters(List.of(TOPIC));
        assertThat(deploy(without).toString()).contains("--drop sink:" + Announcements.BRIEF);
        assertThat(keptTimes()).isNotEmpty();
        assertThat(deploy(without.dropping(List.of(new Duty(Duty.Kind.SINK, Announcements.BRIEF)))))
                .isInstanceOf(Reply.Done.class);
        world.timeline.runFor(2 * SECOND);
        assertThat(keptTimes()).isEmpty();
        assertThat(answer(leader(), move(1))).isInstanceOf(Reply.Committed.class);

        world.timeline.runFor(5 * SECOND);
        nameSink();
        world.timeline.runFor(2 * SECOND);
        assertThat(keptTimes()).isEmpty();
    }

    @Test
    void aSinkIsDroppedWithoutAFlagOnlyOnceItHasWrittenEveryRecord() {
        long newest = keptTimes().getLast();
        Deployment without = Deployment.ofParameters(List.of()).withoutParameters(List.of(TOPIC));
        report("t", newest - 1, 0, false);
        assertThat(deploy(without).toString()).contains("--drop sink:" + Announcements.BRIEF);

        report("t", newest, 0, false);
        assertThat(deploy(without)).isInstanceOf(Reply.Done.class);
    }

    @Test
    void theStartNowIsFixedByItsDeploy() {
        String start = TOPIC.replace(".topic", ".start");
        long before = state.committed();
        deploy(Deployment.ofParameters(List.of(new JobSpec.Parameter(start, "now@a.0"))));
        String fixed = state.job().spec().parameters().stream()
                .filter(parameter -> parameter.name().equals(start))
                .findAny()
                .orElseThrow()
                .value();
        assertThat(fixed).matches("[0-9]+@a.0");
        assertThat(Long.parseLong(fixed.replace("@a.0", ""))).isBetween(before + 1, state.committed() + 1);
    }

    private void nameSink() {
        assertThat(deploy(Deployment.ofParameters(List.of(new JobSpec.Parameter(TOPIC, "t")))))
                .isInstanceOf(Reply.Done.class);
    }

    private Reply deploy(Deployment deployment) {
        return answer(leader(), new AdminRequest.Deploy(0, deployment));
    }

    private void report(String topic, long writtenMillis, long overdue, boolean full) {
        var batch = new Request.Produce(
                0,
                state.cluster(),
                state.job().catalog().sourceIndex(Catalog.LETTER_SOURCE),
                SinkState.stream(Announcements.BRIEF),
                reports,
                ++reports,
                0,
                new byte[0],
                0,
                new SinkState(topic, "", writtenMillis, overdue, full, false, 0).toStreamState());
        assertThat(answer(leader(), batch)).isInstanceOf(Reply.Committed.class);
        world.timeline.runFor(2 * SECOND);
    }

    private List<Long> keptTimes() {
        return slices().stream()
                .flatMap(slice -> slice.batches().stream())
                .map(Reply.OutputBatch::timeMillis)
                .distinct()
                .sorted()
                .toList();
    }
}
