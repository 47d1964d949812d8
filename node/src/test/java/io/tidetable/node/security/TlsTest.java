package io.tidetable.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.util.List;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
    @TempDir
    Path root;

    private SecretsFolder secrets;
    private LiveIdentity live;
    private Tls tls;

    @BeforeEach
    void create() throws Exception {
        secrets = folder("secrets");
        live = new LiveIdentity(Identity.read(secrets));
        tls = Tls.of(live);
    }

    @Test
    void boringSslIsUsedWhereItLoads() {
        assumeTrue(OpenSsl.isAvailable());
        assertThat(List.of(tls.server(), tls.peerServer(), tls.client())).hasOnlyElementsOfType(OpenSslContext.class);
    }

    @Test
    void newConnectionsShowARenewedCertificate() throws Exception {
        for (int renewals = 0; renewals < 3; renewals++) {
            Certificate own = live.get().chain().getFirst();
            assertThat(connect(tls.client(), tls.server()).ofServer()).isEqualTo(own);
            assertThat(connect(tls.client(), tls.peerServer()).ofClient()).isEqualTo(own);

            secrets.certify(List.of("a.example"));
            live.replace(Identity.read(secrets));
        }
    }

    @Test
    void newConnectionsTrustOnlyTheNewAuthority() throws Exception {
        Tls before = Tls.load(secrets);
        connect(before.client(), tls.peerServer());
        SecretsFolder other = folder("other");
        Tls after = Tls.load(other);

        live.replace(Identity.read(other));

        connect(after.client(), tls.peerServer());
        connect(tls.client(), after.peerServer());
        assertThatThrownBy(() -> connect(tls.client(), before.server())).hasCauseInstanceOf(SSLException.class);
    }

    private record Connection(SslHandler client, SslHandler server) {
        Certificate ofServer() throws SSLException {
            return client.engine().getSession().getPeerCertificates()[0];
        }

        Certificate ofClient() throws SSLException {
            return server.engine().getSession().getPeerCertificates()[0];
        }
    }

    private static Connection connect(SslContext caller, SslContext called) {
        SslHandler client = caller.newHandler(ByteBufAllocator.DEFAULT);
        SslHandler server = called.newHandler(ByteBufAllocator.DEFAULT);
        var near = new EmbeddedChannel(client);
        var far = new EmbeddedChannel(server);
        for (int flight = 0; flight < 3; flight++) {
            for (Object bytes; (bytes = near.readOutbound()) != null; ) far.writeInbound(bytes);
            for (Object bytes; (bytes = far.readOutbound()) != null; ) near.writeInbound(bytes);
        }
        assertThat(List.of(client, server))
                .allMatch(end -> end.handshakeFuture().isSuccess());
        return new Connection(client, server);
    }

    private SecretsFolder folder(String name) throws Exception {
        var folder = new SecretsFolder(root.resolve(name));
        folder.create(List.of("a.example"));
        return folder;
    }
}
