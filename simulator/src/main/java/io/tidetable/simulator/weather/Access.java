package io.tidetable.simulator.weather;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.spi.Caller;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Incarnation;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.function.Consumer;

/** How probes reach the nodes. They always have the newest map, and their connections are as quick as the node's sickness allows. */
final class Access {
    private final World world;
    private final ClusterState state;

    Access(World world, ClusterState state) {
        this.world = world;
        this.state = state;
    }

    Server ownerOf(byte[] key) {
        return world.serverAt(placement(key).assigned().owner().address());
    }

    /** The row's owner, or its standby if the owner does not answer. */
    Server holderOf(byte[] key) {
        Server owner = ownerOf(key);
        return owner.awake() ? owner : world.serverAt(placement(key).standby().address());
    }

    /** A node that is paused or down gives no reply. */
    void ask(Server server, String account, Request request, Consumer<Reply> then) {
        after(world.network.inboundNanos(server), () -> {
            Incarnation node = server.incarnation();
            if (node == null || !server.awake()) return;
            node.node().handle(request, new Caller() {
                @Override
                public void reply(Reply reply) {
                    after(world.network.outboundNanos(server), () -> then.accept(reply));
                }

                @Override
                public String account() {
                    return account;
                }
            });
        });
    }

    private void after(long nanos, Runnable action) {
        if (nanos == 0) action.run();
        else world.timeline.after(nanos, action);
    }

    private Placement placement(byte[] key) {
        return state.placement(Partitioning.of(Ledger.ACCOUNTS, key, state.partitions()));
    }
}
