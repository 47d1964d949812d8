package io.tidetable.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidetable.consensus.net.Dialer;
import io.tidetable.consensus.net.Kind;
import io.tidetable.consensus.net.PooledDialer;
import io.tidetable.consensus.net.Sockets;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.wire.upgrade.Release;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ControlPortTest {
    @TempDir
    Path root;

    @Test
    void withTlsOnlyTheAuthoritysNodesAreAnswered() throws Exception {
        X509Bundle authority = authority("own");
        var own = new ControlConfig.Tls(context(authority, authority));
        try (TestCluster cluster = new TestCluster(root, 5)) {
            cluster.useTls(Optional.of(own));
            cluster.start(0, 1, 2, 3, 4);
            cluster.found(Duration.ofSeconds(60));
            cluster.commit("over TLS");

            assertThatThrownBy(() -> cluster.report(0)).isInstanceOf(UncheckedIOException.class);
            try (var member = new PooledDialer(Sockets.mutualTls(own.context()));
                    var stranger = new PooledDialer(Sockets.mutualTls(context(authority, authority("other"))))) {
                assertThatThrownBy(() -> sendNothing(member, cluster)).hasMessageContaining("not a valid Call");
                assertThatThrownBy(() -> sendNothing(stranger, cluster))
                        .isInstanceOf(IOException.class)
                        .hasMessageNotContaining("not a valid Call");
            }
            X509Bundle other = authority("other");
            assertThat(Sockets.mutualTls(own.context()).tryTrust(cluster.address(0)))
                    .isEmpty();
            assertThat(Sockets.mutualTls(context(authority, other)).tryTrust(cluster.address(0)))
                    .contains(Sockets.Distrust.OF_THIS_NODE);
            assertThat(Sockets.mutualTls(context(other, authority)).tryTrust(cluster.address(0)))
                    .contains(Sockets.Distrust.OF_THE_PEER);
        }
    }

    /** As one does that refuses a certificate while the caller is still signing. */
    @Test
    void aNodeThatHangsUpWithinTheHandshakeIsNotTakenToTrust() throws Exception {
        X509Bundle authority = authority("own");
        try (var port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var hangUp = new FutureTask<Void>(() -> {
                port.accept().close();
                return null;
            });
            Thread.startVirtualThread(hangUp);
            String address = "127.0.0.1:"
                    + (port.getLocalPort() - Sockets.controlPort("h:0").getPort());

            assertThat(Sockets.mutualTls(context(authority, authority)).tryTrust(address))
                    .contains(Sockets.Distrust.OF_THIS_NODE);
            hangUp.get();
        }
    }

    @Test
    void badInputHarmsNothing() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            for (Kind kind : Kind.values())
                assertThatThrownBy(() -> cluster.call(0, kind, new byte[] {-1, -1, -1}))
                        .hasMessageContaining("refused");
            try (Socket socket = new Socket(
                    InetAddress.getLoopbackAddress(),
                    Sockets.controlPort(cluster.address(0)).getPort())) {
                socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
                assertThat(socket.getInputStream().read()).isEqualTo(-1);
            }
            assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("cannot open the control port");
            cluster.commit("unharmed");
        }
    }

    @Test
    void aNodeOfAnotherReleaseIsNamedAndNobodyIsToldToRetireIt() throws Exception {
        try (TestCluster cluster = new TestCluster(root, 5)) {
            cluster.start(0);
            int port = Sockets.controlPort(cluster.address(0)).getPort();
            Map<String, byte[]> frames = Map.of(
                    "0.6.0 or earlier",
                    new byte[] {0x54, 1},
                    "0.8.0 or later",
                    new byte[] {0x54, 2, 3, 0x20},
                    "0.12.0 or later",
                    new byte[] {0x54, 2, 4, (byte) 0xb0, 4, 0x4c});
            for (var frame : frames.entrySet()) {
                try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                    socket.getOutputStream().write(frame.getValue());
                    assertThat(socket.getInputStream().read()).isEqualTo(-1);
                }
                cluster.awaitProblem(0, frame.getKey(), Release.CURRENT);
                assertThat(cluster.node(0).log.problem()).doesNotContain("retire");
            }
        }
    }

    @Test
    void fewerThanFiveSeedsAreRefused() {
        assertThatThrownBy(() -> new ControlConfig(
                        "n",
                        root,
                        "h",
                        "h:1",
                        List.of("h:1"),
                        Optional.empty(),
                        Optional::empty,
                        new DamageLog(),
                        cause -> {}))
                .hasMessageContaining("five or more different seeds");
    }

    private static void sendNothing(Dialer dialer, TestCluster cluster) throws IOException {
        dialer.call(cluster.address(0), Kind.VOTERS, new byte[0], Duration.ofSeconds(60));
    }

    private static X509Bundle authority(String name) throws Exception {
        return new CertificateBuilder()
                .subject("CN=" + name)
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    private static SSLContext context(X509Bundle trusted, X509Bundle signer) throws Exception {
        X509Bundle node = new CertificateBuilder().subject("CN=node").buildIssuedBy(signer);
        return ((JdkSslContext) SslContextBuilder.forServer(node.getKeyPair().getPrivate(), node.getCertificate())
                        .trustManager(trusted.getCertificate())
                        .sslProvider(SslProvider.JDK)
                        .build())
                .context();
    }
}
