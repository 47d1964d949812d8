package io.tidetable.core.metadata.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReleasedCommandsTest {
    private static final JobSpec JOB = new JobSpec(new byte[0], List.of());

    @Test
    void theHarmfulCommandsOf060AreRefused() {
        for (Request request : List.of(
                new Request.ScanKeys(0, 0, 0, 0, 0),
                new AdminRequest.RestoreJob(1, JOB, new Catalog(1, List.of(), List.of())),
                batchOf(Catalog.RESEND_PREFIX + "add"),
                new AdminRequest.Purge(1, 5),
                new Request.GetPurge(1, 5),
                new AdminRequest.Drain(1, "n1", true),
                deployOn(3)))
            assertThat(ReleasedCommands.refusal(request).orElseThrow().message())
                    .contains("upgrade the command");
    }

    @Test
    void itsOtherCommandsPass() {
        assertThat(List.of(batchOf("web"), new AdminRequest.Drain(1, "n1", false), deployOn(Deployment.ANY_VERSION)))
                .allMatch(request -> ReleasedCommands.refusal(request).isEmpty());
    }

    private static Request batchOf(String stream) {
        return new Request.Produce(1, 0, 0, stream, 0, 0, 0, new byte[0]);
    }

    private static Request deployOn(int basis) {
        return new AdminRequest.Deploy(1, new Deployment(true, JOB, List.of(), List.of(), List.of(), basis));
    }
}
