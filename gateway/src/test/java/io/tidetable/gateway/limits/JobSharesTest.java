package io.tidetable.gateway.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.jobs.JobDirectory;
import org.junit.jupiter.api.Test;

class JobSharesTest {
    private final Budget budget = new Budget(1000);
    private final JobShares shares = new JobShares(budget);

    @Test
    void stalledJobsLeaveRoomForTheOthers() {
        assertThat(fill(1)).isEqualTo(500);
        assertThat(fill(2)).isEqualTo(250);
        shares.giveBack(1, 500);
        budget.giveBack(500);
        assertThat(fill(2)).isEqualTo(250);
    }

    @Test
    void aClustersOnlyJobGetsAll() {
        assertThat(fill(JobShares.jobAmong(JobDirectory.EMPTY, _ -> true))).isEqualTo(1000);
    }

    private int fill(long job) {
        int taken = 0;
        while (shares.tryTake(job, 1) && budget.tryTake(1)) taken++;
        return taken;
    }
}
