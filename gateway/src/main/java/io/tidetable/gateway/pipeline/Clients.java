package io.tidetable.gateway.pipeline;

import io.netty.channel.EventLoop;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Credentials;
import io.tidetable.client.Futures;
import io.tidetable.client.HomeNode;
import io.tidetable.client.Operator;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.net.auth.Right;
import io.tidetable.net.transport.Gathering;
import io.tidetable.net.transport.Sockets;
import io.tidetable.wire.Catalog;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The gateway's Java clients: one for each account and network thread, so that a request stays on its thread. */
public final class Clients {
    /** @param readsAll whether the account may read every table, as reads that bypass the node's port need */
    private record Key(EventLoop loop, Credentials credentials, boolean readsAll) {
        Key(EventLoop loop, Login login) {
            this(loop, login.credentials(), login.account().may(Right.READ));
        }
    }

    private final ClientOptions options;
    private final Sockets sockets;
    private final Gathering gathering;
    private final Map<Key, CompletableFuture<Tidetable>> clients = new ConcurrentHashMap<>();
    private final Map<Key, Operator> operators = new ConcurrentHashMap<>();

    public Clients(ClientOptions options, Sockets sockets, Gathering gathering) {
        this.gathering = gathering;
        this.sockets = sockets;
        this.options = options;
    }

    /** Connects on first use, and again after a failure, as while the node is starting. */
    public CompletableFuture<Tidetable> of(Login login, EventLoop loop) {
        Key key = new Key(loop, login);
        CompletableFuture<Tidetable> client = clients.get(key);
        if (client == null || client.isCompletedExceptionally()) {
            client = Tidetable.connectAsync(options(key));
            clients.put(key, client);
        }
        return client;
    }

    /** Null while it is connecting. */
    public @Nullable Tidetable ifConnected(Login login, EventLoop loop) {
        CompletableFuture<Tidetable> client = of(login, loop);
        return client.state() == Future.State.SUCCESS ? client.resultNow() : null;
    }

    /** Completes once the map of main lists the jobs that this node knows of. */
    public CompletableFuture<Void> followJobs(Tidetable main) {
        return Objects.requireNonNull(options.home()).jobs().get().revision()
                        > main.map().jobs().revision()
                ? main.refresh()
                : CompletableFuture.completedFuture(null);
    }

    /** For the status, which matters most when the node has not joined. */
    public Operator operator(Login login, EventLoop loop) {
        return operators.computeIfAbsent(new Key(loop, login), key -> Operator.of(options(key)));
    }

    private ClientOptions options(Key key) {
        HomeNode home = Objects.requireNonNull(options.home()).withWhenIdle(gathering.turnsOf(key.loop)::whenIdle);
        return options.withHome(key.readsAll ? home : home.bySocketAt(home.address()))
                .withCredentials(key.credentials.account(), key.credentials.secret())
                .withEventLoops(key.loop, sockets.client());
    }

    /**
     * Does work that rests on the client's catalog. If the input is found invalid, it is judged again by the current catalog,
     * since a deploy may have added the name, the choice or the room that it lacked.
     */
    public static <T> CompletableFuture<T> byCurrentSchema(Tidetable client, Supplier<CompletableFuture<T>> work) {
        Catalog catalog = client.map().catalog();
        return CompletableFuture.completedFuture(work)
                .thenCompose(Supplier::get)
                .exceptionallyCompose(failure -> {
                    if (!(Futures.cause(failure) instanceof RefusedException refused && refused.restsOnCatalog()))
                        return CompletableFuture.failedFuture(failure);
                    return client.refresh()
                            .thenCompose(_ -> client.map().catalog().equals(catalog)
                                    ? CompletableFuture.failedFuture(failure)
                                    : byCurrentSchema(client, work));
                });
    }

    /** The job that has just answered a call on that table. The call's session has followed the table if that has moved. */
    public static Tidetable jobThatAnswered(Tidetable asked, String table) {
        return Objects.requireNonNullElse(asked.connectedJobOf(table), asked);
    }

    /** Fails what is under way. */
    public void close() {
        operators.values().forEach(Operator::close);
        for (CompletableFuture<Tidetable> client : clients.values()) {
            var _ = client.thenAccept(Tidetable::close);
        }
    }
}
