package io.tidetable.gateway.serve;

import io.netty.channel.EventLoop;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Credentials;
import io.tidetable.client.Operator;
import io.tidetable.client.Tidetable;
import io.tidetable.client.UnknownNameException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The gateway's Java clients: one for each account and network thread, so that a request stays on its thread. */
public final class Clients {
    private record Key(EventLoop loop, Credentials credentials) {}

    private final ClientOptions options;
    private final Sockets sockets;
    private final Map<Key, CompletableFuture<Tidetable>> clients = new ConcurrentHashMap<>();
    private final Map<Key, Operator> operators = new ConcurrentHashMap<>();

    public Clients(ClientOptions options, Sockets sockets) {
        this.sockets = sockets;
        this.options = options;
    }

    /** Connects on first use, and again after a failure, as while the node is starting. */
    public CompletableFuture<Tidetable> of(Login login, EventLoop loop) {
        Key key = new Key(loop, login.credentials());
        CompletableFuture<Tidetable> client = clients.get(key);
        if (client == null || client.isCompletedExceptionally()) {
            client = Tidetable.connectAsync(options(key));
            clients.put(key, client);
        }
        return client;
    }

    /** For the status, which matters most when the node has not joined. */
    public Operator operator(Login login, EventLoop loop) {
        return operators.computeIfAbsent(new Key(loop, login.credentials()), key -> Operator.of(options(key)));
    }

    private ClientOptions options(Key key) {
        return options.withCredentials(key.credentials.account(), key.credentials.secret())
                .withEventLoops(key.loop, sockets.client());
    }

    /** Looks something up in the client's catalog, and once more in a fresh one, since a deploy may have added it. */
    public static <T> CompletableFuture<T> withFreshNames(Tidetable client, Supplier<T> lookUp) {
        try {
            return CompletableFuture.completedFuture(lookUp.get());
        } catch (UnknownNameException _) {
            return client.refresh().thenApply(_ -> lookUp.get());
        }
    }

    /** Fails what is under way. */
    public void close() {
        operators.values().forEach(Operator::close);
        for (CompletableFuture<Tidetable> client : clients.values()) {
            var _ = client.thenAccept(Tidetable::close);
        }
    }
}
