package io.tidetable.node.security;

import io.tidetable.client.ClientOptions;
import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Accounts;
import io.tidetable.net.transport.Address;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** An account that the nodes themselves use. Each derives its secret from the cluster's. */
public final class NodeAccount {
    private final Account account;
    private final String secret;

    public NodeAccount(Account account, ClusterSecret cluster) {
        this.account = account;
        secret = HexFormat.of().formatHex(cluster.prove(account.name().getBytes(StandardCharsets.UTF_8)));
    }

    public Accounts addTo(Accounts accounts) {
        return accounts.with(account, secret);
    }

    public ClientOptions clientOptions(Address node, Optional<Tls> tls) {
        ClientOptions options = ClientOptions.of(List.of(node.toString())).withCredentials(account.name(), secret);
        return tls.map(Tls::client).map(options::withTls).orElse(options);
    }
}
