package io.tidetable.client.internal.net;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Looks names up on other threads. Netty would do it on the event loop, where one slow name holds up every node's calls. */
final class HostNames extends AddressResolverGroup<InetSocketAddress> {
    static final HostNames SYSTEM = new HostNames(InetAddress::getByName);

    interface NameService {
        InetAddress find(String host) throws UnknownHostException;
    }

    private final Executor threads = Executors.newCachedThreadPool(new DefaultThreadFactory("tidetable-names", true));
    private final NameService names;

    HostNames(NameService names) {
        this.names = names;
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
        return new InetNameResolver(loop) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> address) {
                fulfil(address, () -> names.find(host));
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> addresses) {
                fulfil(addresses, () -> List.of(names.find(host)));
            }
        }.asAddressResolver();
    }

    private <T> void fulfil(Promise<T> promise, Callable<T> lookUp) {
        threads.execute(() -> {
            try {
                promise.trySuccess(lookUp.call());
            } catch (Exception e) {
                promise.tryFailure(e);
            }
        });
    }
}
