package io.tidetable.client.internal.net;

import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;

/** A call that goes to the owner of a row. */
public abstract class RowCall<T> extends Call<T> {
    public final RowKey row;
    private int routedBy;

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
        return topology.hasOwner(routedBy) ? topology.owner(routedBy) : last;
    }

    @Override
    public boolean leaves(String node) {
        return !dispatcher.view().topology().owns(node, routedBy);
    }
}
