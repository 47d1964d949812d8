package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.NamedJobs;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.jobs.JobChange;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.jobs.JobResources;
import io.tidetable.wire.jobs.NamedJob;
import io.tidetable.wire.jobs.NewJob;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node fails while a named job is starting. */
class FoundingAnewTest extends Script {
    @BeforeEach
    void listAJob() {
        serve();
        var job = new NewJob("team", new JobResources(8, 1L << 30, 1), names(false));
        assertThat(answer(leader(), new AdminRequest.AddJob(0, job, LedgerJob.version(1), 8L << 30)))
                .isInstanceOf(Reply.Done.class);
    }

    @Test
    void theJobIsListedAnewWithoutThatNode() {
        Server lost = leader();
        lost.cutPower();
        world.timeline.runFor(30 * SECOND);

        assertThat(listed().number()).isEqualTo(2);
        NamedJobs.Founding founding = state.namedJobs().founding(2).orElseThrow();
        assertThat(founding.absent()).extracting(Peer::name).containsExactly(lost.name);
        assertThat(founding.seeds()).hasSize(5);
        assertThat(reportStartOfTheFirst()).isInstanceOf(Reply.Refused.class);
    }

    @Test
    void theJobIsListedAnewWithoutEachNodeThatCannotRunItsProcess() {
        List<String> seeds = state.namedJobs().founding(1).orElseThrow().seeds();
        for (int job = 1; job <= 3; job++) {
            assertThat(answer(leader(), new AdminRequest.StartWithout(0, job, List.of(seeds.get(job)))))
                    .isInstanceOf(Reply.Done.class);
            world.timeline.runFor(5 * SECOND);
        }

        assertThat(listed().number()).as("three nodes must be left").isEqualTo(3);
        assertThat(state.namedJobs().founding(3).orElseThrow().absent())
                .extracting(Peer::address)
                .containsExactlyInAnyOrder(seeds.get(1), seeds.get(2));
    }

    @Test
    void aJobThatHasStartedIsNeverListedAnew() {
        assertThat(reportStartOfTheFirst()).isInstanceOf(Reply.Done.class);

        answer(leader(), new AdminRequest.StartWithout(0, 1, List.of(follower().name)));
        follower().kill();
        world.timeline.runFor(30 * SECOND);

        assertThat(listed().number()).isEqualTo(1);
    }

    private Reply reportStartOfTheFirst() {
        return answer(leader(), new AdminRequest.ChangeJob(0, new JobChange.Claim(1, names(true))));
    }

    private NamedJob listed() {
        return state.namedJobs().directory().named("team").orElseThrow();
    }

    private static JobNames names(boolean deployed) {
        return new JobNames(1, deployed, List.of("counts"), List.of(), List.of(), List.of());
    }
}
