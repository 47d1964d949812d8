package io.tidetable.node.threads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WorkerMoverTest {
    private final WorkerMover mover = new WorkerMover();
    private long ranNanos;
    private boolean hasWork;
    private int moves;

    @Test
    void onlyAWorkerThatHasHadWorkAndNoTimeIsMoved() {
        mover.add(() -> ranNanos, () -> hasWork, () -> moves++);
        mover.moveStranded();
        mover.moveStranded();
        hasWork = true;
        mover.moveStranded();
        ranNanos++;
        mover.moveStranded();
        assertThat(moves).isZero();

        mover.moveStranded();
        mover.moveStranded();
        assertThat(moves).isEqualTo(2);
    }

    @Test
    void aMovedThreadChangesItsCoreAndKeepsItsAllowedOnes() {
        List<Integer> allowed = Scheduler.allowedCores();
        assumeTrue(allowed.size() > 1);
        Set<Integer> visited = new HashSet<>();
        for (int move = 0; move < 100 && visited.size() < 2; move++) {
            Affinity.moveAtRandom(Scheduler.idOfThisThread());
            visited.add(Affinity.currentCore());
        }
        assertThat(visited).hasSize(2).isSubsetOf(allowed);
        assertThat(Scheduler.allowedCores()).isEqualTo(allowed);
    }
}
