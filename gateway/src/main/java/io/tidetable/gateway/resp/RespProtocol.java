package io.tidetable.gateway.resp;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.tidetable.gateway.limits.Budget;
import io.tidetable.gateway.limits.HeavyWork;
import io.tidetable.gateway.limits.Upload;
import io.tidetable.gateway.pipeline.Clients;
import io.tidetable.gateway.pipeline.Protocol;
import io.tidetable.gateway.request.Failure;
import io.tidetable.net.auth.Accounts;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** RESP2 and RESP3, as docs/redis.md describes them. */
public final class RespProtocol implements Protocol {
    private final Accounts accounts;
    private final SharedSessions sessions;
    private final HeavyWork work;
    private final String nodeAddress;
    private final AtomicLong connectionIds = new AtomicLong();

    public RespProtocol(Accounts accounts, Clients clients, HeavyWork work, String nodeAddress) {
        this.nodeAddress = nodeAddress;
        this.accounts = accounts;
        this.sessions = new SharedSessions(clients);
        this.work = work;
    }

    @Override
    public String name() {
        return "resp";
    }

    @Override
    public List<ChannelHandler> handlers(Channel channel, Budget uploads) {
        Connection connection = new Connection(connectionIds.incrementAndGet(), channel, accounts, sessions);
        return List.of(
                new CommandDecoder(channel, uploads),
                new Dispatcher(connection, work, nodeAddress, () -> new Upload(channel, uploads)));
    }

    @Override
    public byte[] turnAway(Failure failure) {
        return new RespWriter(false).error(failure).toBytes();
    }
}
