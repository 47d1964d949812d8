package io.tidetable.core.epoch;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.Parcel;
import io.tidetable.core.message.ToRunner;
import io.tidetable.core.port.Lane;
import io.tidetable.core.port.Peer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Sends blocks on their first hop: large ones to their owners, and small ones to the relays of the {@link Grid}. */
final class BlockSender {
    /** A block of this part of a message costs more to copy through a relay than to send in packets of its own. */
    private static final int LARGE_DIVISOR = 32;

    private static final class Outbox {
        final List<ToRunner.TaskParcel> parcels = new ArrayList<>();
        long bytes;
    }

    private final Context context;
    private final int largeBytes;
    /** By relay. The small output of all read tasks waits here for the tick, to share one message. */
    private final Map<Peer, Outbox> gathered = new LinkedHashMap<>();

    private Grid grid = new Grid(List.of());
    private long generation;

    BlockSender(Context context) {
        this.context = context;
        largeBytes = context.tuning().chunkBytes() / LARGE_DIVISOR;
    }

    /**
     * Sends a read task's output, or keeps some of it until {@link #flush}.
     *
     * @param blocks one for each owner
     */
    void send(Attempt attempt, List<Peer> owners, List<byte[]> blocks) {
        followGeneration();
        if (!grid.owners().equals(owners)) grid = new Grid(owners);
        var origin = new ToRunner.Origin(attempt.number, attempt.stream, attempt.from);
        split(grid, blocks, records -> new ToRunner.Block(origin, records), (relay, parcel) -> {
            Outbox outbox = gathered.computeIfAbsent(relay, _ -> new Outbox());
            outbox.parcels.add(new ToRunner.TaskParcel(origin, parcel));
            outbox.bytes += parcel.bytes();
            if (outbox.bytes >= largeBytes) send(relay, gathered.remove(relay));
        });
    }

    /** Call before any attempt is offered to an epoch. */
    void flush() {
        followGeneration();
        gathered.forEach(this::send);
        gathered.clear();
    }

    /** Has the owners drop the blocks of those attempts. They would keep them until the stream moves on, which it may never do. */
    void withdraw(List<Long> attempts) {
        var message = new ToRunner.Withdrawal(attempts);
        grid.owners().forEach(owner -> context.send(owner, Lane.EPOCH, message));
    }

    /** @param blocks one for each owner, as its input to that round */
    void shuffle(Grid over, long epoch, int round, List<byte[]> blocks) {
        split(
                over,
                blocks,
                records -> new ToRunner.Shuffle(epoch, round, records),
                (relay, parcel) -> context.send(relay, Lane.EPOCH, new ToRunner.Shuffles(epoch, round, parcel)));
    }

    private void split(
            Grid over, List<byte[]> blocks, Function<byte[], ToRunner> direct, BiConsumer<Peer, Parcel> toRelay) {
        int self = over.placeOf(context.self().incarnation());
        for (int column : over.columnsAfter(self)) {
            int relay = over.relay(self, column);
            Parcel parcel = Parcel.empty();
            for (int owner : over.column(column, self)) {
                byte[] records = blocks.get(owner);
                if (records.length >= largeBytes && owner != relay) {
                    parcel.direct().add(owner);
                    context.send(over.owners().get(owner), Lane.EPOCH, direct.apply(records));
                } else if (records.length > 0) {
                    parcel.blocks().add(new Parcel.Block(owner, records));
                }
            }
            toRelay.accept(over.owners().get(relay), parcel);
        }
    }

    private void send(Peer relay, Outbox outbox) {
        context.send(relay, Lane.EPOCH, new ToRunner.Blocks(outbox.parcels));
    }

    /** R2: what was routed for an earlier generation is routed again. */
    private void followGeneration() {
        if (generation != context.state().generation()) gathered.clear();
        generation = context.state().generation();
    }
}
