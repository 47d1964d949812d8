package io.tidetable.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.node.threads.ThreadPlacement.Plan;
import io.tidetable.node.threads.ThreadPlacement.Use;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ThreadPlacementTest {
    private static final List<Integer> CORES = List.of(2, 3, 5);

    @TempDir
    Path folder;

    @Test
    void requestsGetTheCoresThatTheyNeedUnlessThatIsTheNodesWholeShare() {
        assertThat(ThreadPlacement.coresFor(0.1, 0, 8)).isZero();
        assertThat(ThreadPlacement.coresFor(0.6, 0, 1.6)).isEqualTo(1);
        assertThat(ThreadPlacement.coresFor(0.95, 1, 8)).isEqualTo(2);
        assertThat(ThreadPlacement.coresFor(0.95, 1, 1.6)).isZero();
        assertThat(ThreadPlacement.coresFor(0.6, 0, 1)).isZero();
    }

    @Test
    void aCoreIsGivenUpOnlyOnceItIsClearlyNeedless() {
        assertThat(ThreadPlacement.coresFor(0.85, 2, 8)).isEqualTo(2);
        assertThat(ThreadPlacement.coresFor(0.5, 2, 8)).isEqualTo(1);
    }

    @Test
    void busyClientLoopsKeepTheirCoreWhenAllRequestThreadsNoLongerFit() {
        Plan together = new Plan(1, false);
        Plan loopsOnly = new Plan(1, true);
        assertThat(ThreadPlacement.planFor(new Use(0.85, 0.6, 0), together, 1.6))
                .isEqualTo(together);
        assertThat(ThreadPlacement.planFor(new Use(0.95, 0.7, 0), together, 1.6))
                .isEqualTo(loopsOnly);
        assertThat(ThreadPlacement.planFor(new Use(1.2, 0.98, 0), loopsOnly, 1.6))
                .isEqualTo(loopsOnly);
        assertThat(ThreadPlacement.planFor(new Use(0.85, 0.6, 0), loopsOnly, 1.6))
                .isEqualTo(loopsOnly);
        assertThat(ThreadPlacement.planFor(new Use(0.7, 0.5, 0), loopsOnly, 1.6))
                .isEqualTo(together);
        assertThat(ThreadPlacement.planFor(Use.NONE, loopsOnly, 1.6)).isEqualTo(Plan.NONE);
    }

    @Test
    void aBusyProtocolThreadIsNotPutAmongTheWorkers() {
        assertThat(ThreadPlacement.planFor(new Use(0.95, 0.3, 0), new Plan(1, false), 1.6))
                .isEqualTo(Plan.NONE);
    }

    @Test
    void nodesClaimDifferentCoresAndAllOrNone() throws IOException {
        try (CoreClaims first = new CoreClaims(folder.resolve("claims"), CORES);
                CoreClaims second = new CoreClaims(folder.resolve("claims"), CORES)) {
            first.hold(2);
            second.hold(2);
            assertThat(second.own()).isEmpty();
            assertThat(first.open()).isEqualTo(CORES);
            second.hold(1);
            assertThat(second.open()).hasSize(1).isEqualTo(second.own()).doesNotContainAnyElementsOf(first.own());
            first.hold(0);
            assertThat(second.open()).isEqualTo(CORES);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aRequestThreadIsConfinedOnlyWhileThatPays() throws Exception {
        List<Integer> allowed = Scheduler.allowedCores();
        try (CoreClaims claims = new CoreClaims(folder.resolve("claims"), allowed);
                ExecutorService loop = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("clients-9-9").factory());
                ExecutorService protocol = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("protocol-9-9").factory())) {
            assertThat(protocol.submit(Scheduler::allowedCores).get()).isEqualTo(allowed);
            assertThat(loop.submit(Scheduler::allowedCores).get()).isEqualTo(allowed);
            ThreadPlacement placement = new ThreadPlacement(claims, allowed, 2);
            assertThat(placement.use(1_000_000_000).requests()).isNotNegative();
            placement.place(new Use(0.5, 0.3, 0));
            assertThat(loop.submit(Scheduler::allowedCores).get()).hasSize(1).isEqualTo(claims.own());
            assertThat(Scheduler.allowedCores()).isEqualTo(allowed);
            assertThat(protocol.submit(Scheduler::allowedCores).get()).isEqualTo(claims.own());
            placement.place(new Use(0.95, 0.7, 0));
            assertThat(loop.submit(Scheduler::allowedCores).get()).hasSize(1).isEqualTo(claims.own());
            if (allowed.size() > 1)
                assertThat(protocol.submit(Scheduler::allowedCores).get()).doesNotContainAnyElementsOf(claims.own());
            placement.place(Use.NONE);
            assertThat(loop.submit(Scheduler::allowedCores).get()).isEqualTo(allowed);
        }
    }
}
