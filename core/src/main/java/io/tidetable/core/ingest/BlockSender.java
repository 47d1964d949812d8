package io.tidetable.core.ingest;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.Parcel;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.Layout;
import io.tidetable.core.shuffle.Grid;
import io.tidetable.core.shuffle.SentBlocks;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** Sends blocks on their first hop: large ones to their owners, and small ones to the relays of the {@link Grid}. */
public final class BlockSender {
    /** A block of this part of a message costs more to copy through a relay than to send in packets of its own. */
    private static final int LARGE_DIVISOR = 32;

    private static final class Outbox {
        final List<ToExecutor.TaskParcel> parcels = new ArrayList<>();
        final List<ToExecutor.Block> large = new ArrayList<>(0);
        long bytes;
    }

    private final Context context;
    private final int largeBytes;
    /** By relay. The small output of all read tasks waits here for the tick, to share one message. */
    private final Map<Peer, Outbox> gathered = new LinkedHashMap<>();

    /** The owners that may keep large blocks of this node's read tasks. */
    private final Set<Peer> keepers = new LinkedHashSet<>();

    private Grid grid = new Grid(List.of());

    public BlockSender(Context context) {
        this.context = context;
        largeBytes = context.tuning().chunkBytes() / LARGE_DIVISOR;
    }

    /**
     * Sends a read task's output, or keeps some of it until {@link #flush}.
     *
     * @param blocks one for each owner
     */
    SentBlocks send(Attempt attempt, Layout layout, List<byte[]> blocks) {
        var large = new BitSet();
        for (int owner = 0; owner < blocks.size(); owner++) large.set(owner, isLarge(blocks.get(owner)));
        if (!ToExecutor.ToKeeper.outlastsRouting(context.state())) large.clear();
        send(attempt, layout.owners(), blocks, large::get, owner -> block(attempt, blocks.get(owner)));
        return new SentBlocks(layout, blocks, large);
    }

    /**
     * R2: call in each new routing version, before anything else is sent. It voids all that has been sent, except for those blocks.
     *
     * @param kept by owner, the attempts whose large blocks it is to keep
     */
    void keepOnly(Map<Peer, List<Long>> kept) {
        gathered.clear();
        if (ToExecutor.ToKeeper.outlastsRouting(context.state())) {
            for (Peer keeper : keepers)
                context.send(keeper, TrafficClass.EPOCH, new ToExecutor.KeepOnly(kept.getOrDefault(keeper, List.of())));
        }
        keepers.retainAll(kept.keySet());
    }

    /** Sends each owner what it lacks of an attempt that has survived a change of the routing version. */
    void sendLacked(Attempt attempt, List<Peer> owners, List<SentBlocks.Part> parts) {
        List<byte[]> lacked = parts.stream().map(SentBlocks.Part::lacked).toList();
        send(attempt, owners, lacked, owner -> parts.get(owner).isKept() || isLarge(lacked.get(owner)), owner -> {
            SentBlocks.Part part = parts.get(owner);
            return part.isKept()
                    ? new ToExecutor.Amendment(attempt.number, part.gave(), part.lacked())
                    : block(attempt, part.lacked());
        });
    }

    private void send(
            Attempt attempt,
            List<Peer> owners,
            List<byte[]> blocks,
            IntPredicate isKept,
            IntFunction<ToExecutor> direct) {
        if (!grid.owners().equals(owners)) grid = new Grid(owners);
        ToExecutor.Origin origin = attempt.origin();
        split(grid, blocks, isKept, owner -> sendToKeeper(owner, direct.apply(owner)), (relay, parcel) -> {
            Outbox outbox = outboxOf(relay);
            outbox.parcels.add(new ToExecutor.TaskParcel(origin, parcel));
            outbox.bytes += parcel.bytes();
            if (outbox.bytes < largeBytes) return;
            gathered.remove(relay);
            send(relay, outbox, ToExecutor.Offer.NONE);
        });
    }

    /** A relay's own large block shares a message with its column's parcel. It fills that message, which so leaves at once. */
    private void sendToKeeper(int owner, ToExecutor message) {
        Peer keeper = grid.owners().get(owner);
        keepers.add(keeper);
        if (message instanceof ToExecutor.Block block
                && grid.isRelayOf(owner, grid.placeOf(context.self().incarnation()))) {
            outboxOf(keeper).large.add(block);
            outboxOf(keeper).bytes += block.records().length;
        } else {
            context.send(keeper, TrafficClass.EPOCH, message);
        }
    }

    private Outbox outboxOf(Peer relay) {
        return gathered.computeIfAbsent(relay, _ -> new Outbox());
    }

    private static ToExecutor.Block block(Attempt attempt, byte[] records) {
        return new ToExecutor.Block(attempt.origin(), records);
    }

    private boolean isLarge(byte[] block) {
        return block.length >= largeBytes;
    }

    /** Whether that many bytes cost more to make again than to divide among other owners. */
    boolean areWorthKeeping(long bytes) {
        return bytes >= largeBytes;
    }

    /** Call before any attempt is offered to an epoch. Every relay is told of the offer, so that it need not wait for the opening. */
    void flush(ToExecutor.Offer offer) {
        if (grid.hasSecondHop() && !offer.attempts().isEmpty()) {
            int self = grid.placeOf(context.self().incarnation());
            for (int column : grid.columnsAfter(self)) outboxOf(grid.owners().get(grid.relay(self, column)));
        }
        gathered.forEach((relay, outbox) -> send(relay, outbox, grid.hasSecondHop() ? offer : ToExecutor.Offer.NONE));
        gathered.clear();
    }

    /** Has the owners drop the blocks of those attempts. They would keep them until the stream moves on, which it may never do. */
    void withdraw(List<Long> attempts) {
        flush(ToExecutor.Offer.NONE);
        var message = new ToExecutor.Withdrawal(attempts);
        context.state().layout().owners().forEach(owner -> context.send(owner, TrafficClass.EPOCH, message));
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
                owner -> context.send(
                        over.owners().get(owner),
                        TrafficClass.EPOCH,
                        new ToExecutor.Shuffle(epoch, round, blocks.get(owner), heldFor.apply(owner))),
                (relay, parcel) ->
                        context.send(relay, TrafficClass.EPOCH, new ToExecutor.Shuffles(epoch, round, parcel)));
    }

    private void split(
            Grid over,
            List<byte[]> blocks,
            IntPredicate goesDirect,
            IntConsumer sendDirect,
            BiConsumer<Peer, Parcel> toRelay) {
        int self = over.placeOf(context.self().incarnation());
        for (int column : over.columnsAfter(self)) {
            int relay = over.relay(self, column);
            Parcel parcel = Parcel.empty();
            for (int owner : over.column(column, self)) {
                byte[] records = blocks.get(owner);
                if ((isLarge(records) && owner != relay) || goesDirect.test(owner)) {
                    parcel.direct().add(owner);
                    sendDirect.accept(owner);
                } else if (records.length > 0) {
                    parcel.blocks().add(new Parcel.Block(owner, records));
                }
            }
            toRelay.accept(over.owners().get(relay), parcel);
        }
    }

    private void send(Peer relay, Outbox outbox, ToExecutor.Offer offer) {
        context.send(relay, TrafficClass.EPOCH, new ToExecutor.Blocks(outbox.parcels, offer, outbox.large));
    }
}
