package io.tidetable.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.net.auth.Accounts;
import io.tidetable.net.transport.Gathering;
import io.tidetable.net.transport.Sockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;

class TlsTest {
    @Test
    void bothPortsSpeakOnlyTls() throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=node")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        var tls = new GatewayConfig.Tls(
                SslContextBuilder.forServer(identity.toKeyManagerFactory()).build(),
                SslContextBuilder.forClient()
                        .trustManager(identity.toTrustManager())
                        .build());
        SSLContext caller = SSLContext.getInstance("TLS");
        caller.init(null, new TrustManager[] {identity.toTrustManager()}, null);
        InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

        try (FakeNode node = new FakeNode();
                Gateway gateway = Gateway.start(new GatewayConfig(
                        any,
                        any,
                        node.home(),
                        () -> true,
                        registry,
                        Optional.of(tls),
                        Accounts.openOnLoopback(),
                        Sockets.NIO,
                        TestGateway.LOOPS,
                        GatewayLimits.CONNECTIONS,
                        GatewayLimits.Memory.USUAL,
                        new Gathering(Duration.ofMillis(1))))) {
            assertThat(talk(caller, gateway.respAddress(), "PING\r\nQUIT\r\n")).isEqualTo("+PONG\r\n+OK\r\n");
            assertThat(talk(caller, gateway.httpAddress(), "GET /readyz HTTP/1.0\r\n\r\n"))
                    .startsWith("HTTP/1.1 200");
            assertThat(TestGateway.talk(gateway.respAddress().getPort(), "PING\r\n"))
                    .doesNotContain("PONG");
        }
    }

    private static String talk(SSLContext caller, InetSocketAddress address, String sent) throws IOException {
        try (Socket socket = caller.getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
            socket.getOutputStream().write(sent.getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
