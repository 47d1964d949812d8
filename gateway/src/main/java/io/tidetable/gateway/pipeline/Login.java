package io.tidetable.gateway.pipeline;

import io.netty.channel.Channel;
import io.tidetable.client.Credentials;
import io.tidetable.gateway.request.Failure;
import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Accounts;
import io.tidetable.net.auth.Right;
import java.util.Optional;

/** A checked account, with the credentials that the gateway shows the cluster so that it acts as that account. */
public record Login(Account account, Credentials credentials) {
    /** An empty name means no credentials. The connection is closed if the account changes. */
    public static Optional<Login> check(Accounts accounts, String name, String secret, Channel connection) {
        return accounts.authenticate(name, secret, connection)
                .map(account -> new Login(
                        account,
                        account.equals(Account.ANONYMOUS)
                                ? Credentials.NONE
                                : new Credentials(account.name(), secret)));
    }

    /** @throws Failure if the account lacks the right for every job and table. A limited right is judged by the job's own port. */
    public void require(Right right) {
        if (!account.maySomewhere(right)) throw Failure.Kind.FORBIDDEN.because(account.lacks(right));
    }
}
