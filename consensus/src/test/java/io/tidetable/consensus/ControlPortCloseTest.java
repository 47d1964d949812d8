package io.tidetable.consensus;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidetable.consensus.net.ControlPort;
import io.tidetable.consensus.net.Sockets;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ControlPortCloseTest {
    @Test
    void itsAddressIsFreeOnceItHasBeenClosed() {
        String address = TestCluster.freeAddress();
        assertThatCode(() -> {
                    for (int i = 0; i < 300; i++) acceptForAMoment(address);
                })
                .doesNotThrowAnyException();
    }

    private static void acceptForAMoment(String address) throws IOException, InterruptedException {
        try (ControlPort port = new ControlPort("127.0.0.1", address, Sockets.PLAIN)) {
            Thread.ofPlatform().daemon().start(() -> port.run((_, _) -> new byte[0]));
            Thread.sleep(1);
        }
    }
}
