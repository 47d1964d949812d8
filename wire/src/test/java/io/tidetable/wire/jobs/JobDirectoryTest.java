package io.tidetable.wire.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class JobDirectoryTest {
    private static final long GIB = 1L << 30;
    private static final JobResources SMALL = new JobResources(8, GIB, 0);
    private static final JobNames MAIN = names(1, true, "of_main");

    private final JobDirectory two = JobDirectory.EMPTY.with(job("a")).with(job("b"));

    @Test
    void aNewJobGetsARemovedOnesSlotButNotItsNumber() {
        JobDirectory later = two.with(new JobChange.Remove(1)).with(job("a"));
        assertThat(later.named("a").orElseThrow())
                .extracting(NamedJob::slot, NamedJob::number)
                .containsExactly(0, 3L);
        assertThat(later.wasRemoved(1)).isTrue();
        assertThat(two.wasRemoved(3))
                .as("a job that is newer than the directory")
                .isFalse();
    }

    @Test
    void noTwoProcessesOfAHundredLocalNodesShareAPort() {
        JobDirectory full = JobDirectory.EMPTY;
        for (int i = 0; i < JobDirectory.MAX_JOBS; i++) full = full.with(job("j" + i));
        List<Integer> ports = new ArrayList<>();
        for (int base = 0; base < 1000; base += 10) {
            Collections.addAll(ports, base, base + 1, base + 2, base + 3);
            for (NamedJob job : full.jobs())
                Collections.addAll(ports, base + job.portOffset(), base + job.portOffset() + 3);
        }
        assertThat(Set.copyOf(ports)).hasSameSizeAs(ports);
        assertThat(full.objectionToAdding(job("more"), Long.MAX_VALUE, MAIN).orElseThrow())
                .contains("at most 15 jobs");
    }

    @Test
    void claimsComeToTheSameInAnyOrder() {
        List<JobNames> claims = new ArrayList<>(List.of(
                names(1, true, "a"),
                names(2, false, "a", "refused"),
                names(2, true, "a"),
                names(3, false, "a", "x"),
                names(3, false, "a", "y")));
        for (int seed = 0; seed < 50; seed++) {
            Collections.shuffle(claims, new Random(seed));
            JobDirectory directory = two;
            for (JobNames claim : claims) directory = directory.with(new JobChange.Claim(1, claim));
            assertThat(directory.named("a").orElseThrow().names().tables()).containsExactlyInAnyOrder("a", "x", "y");
        }
    }

    @Test
    void aJobMayShrinkOnNodesThatAreTooFullButNotGrow() {
        JobDirectory large = two.with(new JobChange.Resize(1, SMALL.withMemoryBytes(3 * GIB), 0));
        assertThat(large.objectionTo(new JobChange.Resize(1, SMALL.withMemoryBytes(2 * GIB), GIB), MAIN))
                .isEmpty();
        assertThat(large.objectionTo(new JobChange.Resize(2, SMALL.withMemoryBytes(2 * GIB), 5 * GIB), MAIN))
                .isEmpty();
        assertThat(large.objectionTo(new JobChange.Resize(2, SMALL.withMemoryBytes(2 * GIB), 5 * GIB - 1), MAIN))
                .isPresent();
    }

    @Test
    void aCycleThroughMainIsRefused() {
        JobDirectory chain = JobDirectory.EMPTY
                .with(new NewJob("a", SMALL, following("a", "main")))
                .with(new NewJob("b", SMALL, following("b", "a")));
        assertThat(chain.clash(JobDirectory.MAIN_NUMBER, following("main", "gone"), MAIN))
                .isEmpty();
        assertThat(chain.clash(JobDirectory.MAIN_NUMBER, following("main", "b"), MAIN)
                        .orElseThrow())
                .contains("no cycle");
    }

    private static NewJob job(String name) {
        return new NewJob(name, SMALL, names(1, true, name));
    }

    private static JobNames names(int version, boolean deployed, String... tables) {
        return new JobNames(version, deployed, List.of(tables), List.of(), List.of(), List.of());
    }

    private static JobNames following(String output, String upstream) {
        return new JobNames(1, true, List.of(), List.of(output), List.of(), List.of(upstream));
    }
}
