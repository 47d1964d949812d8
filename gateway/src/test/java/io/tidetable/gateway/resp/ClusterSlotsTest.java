package io.tidetable.gateway.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.TestGateway;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ClusterSlotsTest {
    @Test
    void whileNoPartitionHasAnOwnerAMemberHasTheSlots() throws IOException {
        try (var gateway = new TestGateway()) {
            gateway.node.ownsPartition = false;

            assertThat(TestGateway.talk(gateway.respPort(), TestGateway.resp("CLUSTER", "SLOTS")))
                    .startsWith("*1\r\n*3\r\n:0\r\n:16383\r\n");
        }
    }
}
