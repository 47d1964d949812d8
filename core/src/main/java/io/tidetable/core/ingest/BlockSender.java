package io.tidetable.core.ingest;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.Parcel;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.shuffle.Grid;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** Sends blocks on their first hop: large ones to their owners, and small ones to the relays of the {@link Grid}. */
public final class BlockSender {
    /** A block of this part of a message costs more to copy through a relay than to send in packets of its own. */
    private static final int LARGE_DIVISOR = 32;

    private static final class Outbox {
        final List<ToExecutor.TaskParcel> parcels = new ArrayList<>();
        long bytes;
    }

    private final Context context;
    private final int largeBytes;
    /** By relay. The small output of all read tasks waits here for the tick, to share one message. */
    private final Map<Peer, Outbox> gathered = new LinkedHashMap<>();

    private Grid grid = new Grid(List.of());
    private long routingVersion;

    public BlockSender(Context context) {
        this.context = context;
        largeBytes = context.tuning().chunkBytes() / LARGE_DIVISOR;
    }

    /**
     * Sends a read task's output, or keeps some of it until {@link #flush}.
     *
     * @param blocks one for each owner
     */
    void send(Attempt attempt, List<Peer> owners, List<byte[]> blocks) {
        followRoutingVersion();
        if (!grid.owners().equals(owners)) grid = new Grid(owners);
        var origin = new ToExecutor.Origin(attempt.number, attempt.stream, attempt.from);
        split(grid, blocks, _ -> false, owner -> new ToExecutor.Block(origin, blocks.get(owner)), (relay, parcel) -> {
            Outbox outbox = gathered.computeIfAbsent(relay, _ -> new Outbox());
            outbox.parcels.add(new ToExecutor.TaskParcel(origin, parcel));
            outbox.bytes += parcel.bytes();
            if (outbox.bytes >= largeBytes) send(relay, gathered.remove(relay), ToExecutor.Offer.NONE);
        });
    }

    /** Call before any attempt is offered to an epoch. Every relay is told of the offer, so that it need not wait for the opening. */
    void flush(ToExecutor.Offer offer) {
        followRoutingVersion();
        if (grid.hasSecondHop() && !offer.attempts().isEmpty()) {
            int self = grid.placeOf(context.self().incarnation());
            for (int column : grid.columnsAfter(self))
                gathered.computeIfAbsent(grid.owners().get(grid.relay(self, column)), _ -> new Outbox());
        }
        gathered.forEach((relay, outbox) -> send(relay, outbox, grid.hasSecondHop() ? offer : ToExecutor.Offer.NONE));
        gathered.clear();
    }

    /** Has the owners drop the blocks of those attempts. They would keep them until the stream moves on, which it may never do. */
    void withdraw(List<Long> attempts) {
        flush(ToExecutor.Offer.NONE);
        var message = new ToExecutor.Withdrawal(attempts);
        grid.owners().forEach(owner -> context.send(owner, TrafficClass.EPOCH, message));
    }

    /**
     * @param blocks one for each owner, as its input to that round
     * @param held for each owner or for none, the sizes of the further blocks that the owner is to fetch
     */
    public void shuffle(Grid over, long epoch, int round, List<byte[]> blocks, List<List<Integer>> held) {
        IntFunction<List<Integer>> heldFor = owner -> held.isEmpty() ? List.of() : held.get(owner);
        split(
                over,
                blocks,
                owner -> !heldFor.apply(owner).isEmpty(),
                owner -> new ToExecutor.Shuffle(epoch, round, blocks.get(owner), heldFor.apply(owner)),
                (relay, parcel) ->
                        context.send(relay, TrafficClass.EPOCH, new ToExecutor.Shuffles(epoch, round, parcel)));
    }

    private void split(
            Grid over,
            List<byte[]> blocks,
            IntPredicate hasMore,
            IntFunction<ToExecutor> direct,
            BiConsumer<Peer, Parcel> toRelay) {
        int self = over.placeOf(context.self().incarnation());
        for (int column : over.columnsAfter(self)) {
            int relay = over.relay(self, column);
            Parcel parcel = Parcel.empty();
            for (int owner : over.column(column, self)) {
                byte[] records = blocks.get(owner);
                if ((records.length >= largeBytes && owner != relay) || hasMore.test(owner)) {
                    parcel.direct().add(owner);
                    context.send(over.owners().get(owner), TrafficClass.EPOCH, direct.apply(owner));
                } else if (records.length > 0) {
                    parcel.blocks().add(new Parcel.Block(owner, records));
                }
            }
            toRelay.accept(over.owners().get(relay), parcel);
        }
    }

    private void send(Peer relay, Outbox outbox, ToExecutor.Offer offer) {
        context.send(relay, TrafficClass.EPOCH, new ToExecutor.Blocks(outbox.parcels, offer));
    }

    /** R2: what was routed for an earlier routing version is routed again. */
    private void followRoutingVersion() {
        if (routingVersion != context.state().routingVersion()) gathered.clear();
        routingVersion = context.state().routingVersion();
    }
}
