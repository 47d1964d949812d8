package io.tidetable.client.internal.net;

import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.wire.Request;
import org.jspecify.annotations.Nullable;

/** A call that goes to the owner of a row. */
public abstract class RowCall<T> extends Call<T> {
    public final RowKey row;
    private int routedBy;

    /** The owner that the last try was for, if that try took a detour. */
    private @Nullable String bypassed;

    public RowCall(Dispatcher dispatcher, RowKey row) {
        super(dispatcher);
        this.row = row;
    }

    public final String owner(Topology topology, Schema table) {
        return ownerOf(topology.partitionOf(table, row), topology);
    }

    public final String ownerOf(int asked, Topology topology) {
        routedBy = asked;
        return topology.owner(asked);
    }

    /** For an update: the owner that was last looked up, or another node if this client cannot reach that one. */
    public final String wayTo(String owner, long now) {
        String node = dispatcher.reach().wayTo(owner, routedBy + failures(), now);
        bypassed = node.equals(owner) ? null : owner;
        return node;
    }

    /** As the request must go to the node that {@link #wayTo} gave. */
    public final Request onItsWay(Request.Update update) {
        return bypassed == null ? update : new Request.Detour(routedBy, update);
    }

    @Override
    public final boolean followsMembers() {
        return true;
    }

    @Override
    final boolean rationed() {
        return true;
    }

    @Override
    final String nextNode(String last) {
        Topology topology = dispatcher.view().topology();
        if (!topology.hasOwner(routedBy)) return last;
        String owner = topology.owner(routedBy);
        return isUpdate() ? dispatcher.reach().wayTo(owner, routedBy + failures(), System.nanoTime()) : owner;
    }

    @Override
    public boolean leaves(String node) {
        if (!dispatcher.view().topology().owns(bypassed == null ? node : bypassed, routedBy)) return true;
        if (!isUpdate() || node.isEmpty()) return false;
        long now = System.nanoTime();
        dispatcher.reach().doubt(node, now);
        return dispatcher.reach().lacks(node, now);
    }
}
