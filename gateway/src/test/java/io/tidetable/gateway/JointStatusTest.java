package io.tidetable.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.internal.jobs.JointStatus;
import io.tidetable.client.json.StatusJson;
import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.JobStatus;
import io.tidetable.wire.view.Problem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class JointStatusTest {
    private final Status sole = Statuses.healthy("127.0.0.1:2");
    private final List<JobStatus> both =
            List.of(sole.jobs().getFirst(), sole.jobs().getFirst().named("abuse"));
    private final Status main = sole.covering(both, true, true, List.of(), List.of(), sole.nodes());

    @Test
    void onlyAStatusOfAllJobsAllowsARestart() {
        assertThat(JointStatus.alone(sole, "abuse").readyForRestart()).isFalse();
        assertThat(JointStatus.alone(main, "main").readyForRestart()).isFalse();
        assertThat(JointStatus.alone(sole, "main").readyForRestart()).isTrue();
        assertThat(jointWith(sole).readyForRestart()).isTrue();
        assertThat(jointWith(sole).jobs()).isEqualTo(both);
    }

    @Test
    void aNodeThatHasNotJoinedAJobIsAFault() {
        Status joint = jointWith(sole.covering(sole.jobs(), true, true, List.of(), List.of(), List.of()));

        assertThat(joint.healthy()).isFalse();
        assertThat(joint.readyForRestart()).isFalse();
        assertThat(joint.problems()).singleElement().asString().contains("'abuse'", "[n0]");
        assertThat(joint.problemCodes()).containsExactly(Problem.Code.JOB_PROCESS);
    }

    @Test
    void theManualSpellsEachCodeAsTheJsonDoes() throws IOException {
        Status all = sole.covering(both, false, false, List.of(), List.of(Problem.Code.values()), List.of());
        List<String> codes = JsonMapper.shared()
                .readTree(StatusJson.toText(all))
                .get("problem_codes")
                .valueStream()
                .map(code -> "`" + code.asString() + "`")
                .toList();

        assertThat(codes)
                .hasSameSizeAs(Problem.Code.values())
                .allMatch(Files.readString(Path.of("../docs/monitoring.md"))::contains);
    }

    private Status jointWith(Status named) {
        return JointStatus.of(main, _ -> CompletableFuture.completedFuture(named))
                .join();
    }
}
