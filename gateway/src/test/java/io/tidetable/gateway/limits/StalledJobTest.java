package io.tidetable.gateway.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.jobs.JobResources;
import io.tidetable.wire.jobs.NamedJob;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Each request counts against the share of the job that it waits for. */
class StalledJobTest {
    private static final long JOB = 1;
    private static final String KEY = "{\"fields\": [\"note\"], \"key\": \"table\", \"table\": \"viewers\"}";

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    StalledJobTest() throws IOException {
        var names = new JobNames(1, true, List.of("viewers"), List.of("alerts"), List.of(), List.of());
        gateway.node.jobs =
                new JobDirectory(1, JOB, List.of(new NamedJob(JOB, "stalled", 0, JobResources.DEFAULTS, names)));
    }

    @Test
    void readsOfManyRowsAndOfOutputsAreRefusedOnceTheirJobsShareIsFull() {
        occupy(GatewayLimits.IN_FLIGHT / 2);

        assertThat(read(1)).contains("waiting for that job");
        assertThat(gateway.get("/v1/outputs/alerts").body()).contains("waiting for that job");
        assertThat(gateway.get("/v1/tables/dead_letters/rows/0-x").status()).isEqualTo(404);
    }

    @Test
    void aLargeReadCountsThereInFull() {
        occupy(GatewayLimits.IN_FLIGHT / 2 - 500);

        assertThat(read(1)).contains("\"rows\"");
        assertThat(read(2000)).contains("waiting for that job");
    }

    private void occupy(int requests) {
        gateway.budgets().inFlight().take(requests);
        assertThat(gateway.budgets().jobs().tryTake(JOB, requests, 0)).isTrue();
    }

    private String read(int keys) {
        return gateway.post("/v1/read", "{\"keys\": " + Collections.nCopies(keys, KEY) + "}")
                .body();
    }
}
