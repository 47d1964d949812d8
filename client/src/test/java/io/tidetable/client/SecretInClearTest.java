package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidetable.wire.Refusal;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.channels.ServerSocketChannel;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SecretInClearTest {
    @Test
    void withoutTlsASecretGoesNowhereButLoopback() throws IOException {
        Optional<InetAddress> own = NetworkInterface.networkInterfaces()
                .flatMap(NetworkInterface::inetAddresses)
                .filter(address -> address instanceof Inet4Address && !address.isLoopbackAddress())
                .findFirst();
        assumeTrue(own.isPresent(), "this machine has only loopback");
        try (ServerSocketChannel node = ServerSocketChannel.open().bind(new InetSocketAddress(own.orElseThrow(), 0))) {
            node.configureBlocking(false);
            ClientOptions options = ClientOptions.of(List.of(own.orElseThrow().getHostAddress() + ":"
                            + node.socket().getLocalPort()))
                    .withCredentials("admin", "secret");

            assertThatThrownBy(() -> Tidetable.connect(options))
                    .isInstanceOfSatisfying(RefusedException.class, refused -> {
                        assertThat(refused.reason()).isEqualTo(Refusal.UNAUTHENTICATED);
                        assertThat(refused).hasMessageContaining("--ca");
                    });
            assertThat(node.accept()).isNull();
        }
    }
}
