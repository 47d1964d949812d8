package io.tidetable.client.internal.read;

import io.tidetable.client.HomeNode;
import io.tidetable.client.ReadSet;
import io.tidetable.client.Schema;
import io.tidetable.client.internal.derived.KnownFacts;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.client.internal.watch.EpochTicks;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.RowUpdate;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the rows that a client's {@link MultiRead}s ask for in one turn of the event loop, across sessions, into one request
 * for each owner. Event loop only.
 */
public final class ReadLists {
    private final Dispatcher dispatcher;
    private final KnownFacts known = new KnownFacts();
    private final EpochSpread spread;
    private final EpochTicks ticks;
    private final EpochSpread reveals;
    private final Executor sender;
    private final Runnable sendAll = this::sendAll;
    private final Queue<OwnerList> unsent = new ArrayDeque<>();

    /** The lists that take more reads, by their owners' places in {@link #topology}. */
    private @Nullable OwnerList[] open = {};

    private @Nullable Topology topology;
    private int lastSize;

    public ReadLists(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
        ticks = new EpochTicks(dispatcher);
        spread = new EpochSpread(dispatcher, false);
        reveals = new EpochSpread(dispatcher, true);
        HomeNode home = dispatcher.options().home();
        sender = Objects.requireNonNullElse(home == null ? null : home.whenIdle(), dispatcher.loop());
    }

    public Dispatcher dispatcher() {
        return dispatcher;
    }

    public EpochSpread spread() {
        return spread;
    }

    public EpochTicks ticks() {
        return ticks;
    }

    /** The same for pooled reads alone. */
    public EpochSpread reveals() {
        return reveals;
    }

    /** Never answers the read before it returns. */
    void add(MultiRead asker, long ticket, Topology current, Schema schema, long now) {
        if (!current.equals(topology)) open = new OwnerList[current.addresses().size()];
        topology = current;
        ReadSet reads = asker.reads();
        int place = MultiRead.placeOf(ticket);
        long hash = Partitioning.hash(reads.keys(), reads.keyStart(place), reads.keyLength(place));
        int owner = current.ownersPlace(Partitioning.ofHash(hash, current.partitions()));
        // Table 0 has the dead letters, which are not placed by their hash.
        if (owner < 0 || schema.number() == 0) {
            asker.readAlone(ticket, ReadCall.FirstTry.OWNER);
            return;
        }
        boolean hot = ReadCall.mayBorrow(asker.exact(), asker.options())
                && dispatcher.hotRows().count(RowUpdate.rowHash(schema.number(), hash), open.length, now);
        OwnerList list = open[owner];
        if (list == null || !list.takes(asker)) {
            String address = current.addresses().get(owner);
            // In a list that goes anyway, a hot row costs its owner next to nothing.
            if (hot && !dispatcher.isHome(address)) {
                asker.readAlone(ticket, ReadCall.FirstTry.COPY);
                return;
            }
            if (dispatcher.doubts(address)) {
                asker.readAlone(ticket, ReadCall.FirstTry.OWNER);
                return;
            }
            open[owner] = list = new OwnerList(dispatcher, current, owner, asker.options(), lastSize);
            if (unsent.isEmpty()) sender.execute(sendAll);
            unsent.add(list);
        }
        list.add(asker, ticket, schema);
    }

    /** This node's own rows are looked up last, while the other owners look up theirs. */
    private void sendAll() {
        long now = System.nanoTime();
        for (OwnerList list : unsent) {
            lastSize = list.size();
            if (list.ownersPlace() < open.length) open[list.ownersPlace()] = null;
            if (!dispatcher.isHome(list.owner())) list.send(now);
        }
        for (OwnerList list; (list = unsent.poll()) != null; )
            if (dispatcher.isHome(list.owner())) dispatcher.loop().execute(list::askHome);
    }

    public KnownFacts known() {
        return known;
    }
}
