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
        var authority = secrets.authority().toFile();
        var certificate = secrets.certificate().toFile();
        var key = secrets.key().toFile();
        return new Tls(
                SslContextBuilder.forServer(certificate, key)
                        .protocols(PROTOCOL, "TLSv1.2")
                        .build(),
                SslContextBuilder.forServer(certificate, key)
                        .protocols(PROTOCOL)
                        .trustManager(authority)
                        .clientAuth(ClientAuth.REQUIRE)
                        .build(),
                SslContextBuilder.forClient()
                        .protocols(PROTOCOL)
                        .trustManager(authority)
                        .keyManager(certificate, key)
                        .endpointIdentificationAlgorithm(null)
                        .build());
    }
}
