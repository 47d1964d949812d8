package io.tidetable.node.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;

/**
 * A node's TLS contexts.
 *
 * @param server for clients, which prove themselves with an account
 * @param peerServer for other nodes, which must show a certificate
 * @param client for calls to other nodes. It checks no host name: the cluster's authority signs nothing but its nodes.
 */
public record Tls(SslContext server, SslContext peerServer, SslContext client) {
    private static final String PROTOCOL = "TLSv1.3";

    public static Tls load(SecretsFolder secrets) throws IOException {
        return of(new LiveIdentity(Identity.read(secrets)));
    }

    /** The contexts follow each renewal of the identity. Netty takes BoringSSL for them if it loads, which halves what TLS costs. */
    public static Tls of(LiveIdentity identity) throws IOException {
        return new Tls(
                SslContextBuilder.forServer(identity.keys())
                        .protocols(PROTOCOL, "TLSv1.2")
                        .build(),
                SslContextBuilder.forServer(identity.keys())
                        .protocols(PROTOCOL)
                        .trustManager(identity.trust())
                        .clientAuth(ClientAuth.REQUIRE)
                        .build(),
                SslContextBuilder.forClient()
                        .protocols(PROTOCOL)
                        .trustManager(identity.trust())
                        .keyManager(identity.keys())
                        .endpointIdentificationAlgorithm(null)
                        .build());
    }
}
