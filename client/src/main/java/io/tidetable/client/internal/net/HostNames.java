package io.tidetable.client.internal.net;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Looks names up on other threads. Netty would do it on the event loop, where one slow name holds up every node's calls. */
final class HostNames {
    static final HostNames SYSTEM = new HostNames(host -> List.of(InetAddress.getAllByName(host)));

    interface NameService {
        /** At least one address. */
        List<InetAddress> find(String host) throws UnknownHostException;
    }

    private final Executor threads = Executors.newCachedThreadPool(new DefaultThreadFactory("tidetable-names", true));
    private final NameService names;

    HostNames(NameService names) {
        this.names = names;
    }

    /** The result's listeners run on that loop. */
    Future<List<InetAddress>> find(String host, EventExecutor loop) {
        Promise<List<InetAddress>> addresses = loop.newPromise();
        threads.execute(() -> {
            try {
                addresses.trySuccess(names.find(host));
            } catch (UnknownHostException | RuntimeException e) {
                addresses.tryFailure(e);
            }
        });
        return addresses;
    }
}
