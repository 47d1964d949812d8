package io.tidetable.node.security;

import io.tidetable.client.ClientOptions;
import io.tidetable.gateway.access.Account;
import io.tidetable.gateway.access.Accounts;
import io.tidetable.node.net.Address;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** The account under which nodes send in what they read from Kafka, and read outputs for it. Each derives the same one from the cluster's secret. */
public final class SourcesAccount {
    private final String secret;

    public SourcesAccount(ClusterSecret cluster) {
        secret = HexFormat.of().formatHex(cluster.prove(Account.SOURCES.name().getBytes(StandardCharsets.UTF_8)));
    }

    public Accounts addTo(Accounts accounts) {
        return accounts.with(Account.SOURCES, secret);
    }

    public ClientOptions clientOptions(Address node, Optional<Tls> tls) {
        ClientOptions options =
                ClientOptions.of(List.of(node.toString())).withCredentials(Account.SOURCES.name(), secret);
        return tls.map(Tls::client).map(options::withTls).orElse(options);
    }
}
