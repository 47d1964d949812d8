package io.tidetable.node.port.released;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Request;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The libraries of 0.6.0 wrote these frames. */
class RetiredDeployTest {
    private static final List<JobSpec.Parameter> PARAMETERS = List.of(new JobSpec.Parameter("a", "b"));
    private static final JobSpec JOB = new JobSpec(new byte[] {9}, PARAMETERS);

    @Test
    void aDeployKeepsItsJobAndItsTicket() {
        assertReadAs("48cb5d0700000000000000010109010161016200000000000000020000000000000003", Deployment.of(JOB));
    }

    @Test
    void aDeployKeepsTheParametersThatItDrops() {
        assertReadAs(
                "48cb6b0800000000000000010109010161016201016300000000000000020000000000000003",
                Deployment.of(JOB).withoutParameters(List.of("c")));
    }

    @Test
    void aChangeOfParametersKeepsTheVersionThatItIsBasedOn() {
        assertReadAs(
                "48cb19da000000000000000101016101620101630000000400000000000000020000000000000003",
                Deployment.ofParameters(PARAMETERS)
                        .withoutParameters(List.of("c"))
                        .basedOn(4));
    }

    private static void assertReadAs(String frame, Deployment deployment) {
        assertThat(Version5.DIALECT.read(Unpooled.wrappedBuffer(HexFormat.of().parseHex(frame))))
                .usingRecursiveComparison()
                .isEqualTo(new Request.Ticketed(new AdminRequest.Deploy(1, deployment), 2, 3));
    }
}
