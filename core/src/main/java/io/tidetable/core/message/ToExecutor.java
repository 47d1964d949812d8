package io.tidetable.core.message;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.engine.TimeNews;
import io.tidetable.core.spi.engine.WatermarkPosition;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.Tag;
import java.util.List;

/** The messages of an epoch. Each counts only in the routing version of its envelope, unless it is {@link ToKeeper}. */
public sealed interface ToExecutor extends Message {
    /** What the controller tells all owners in each epoch. */
    sealed interface Order extends ToExecutor, FromController {
        /** That of the state which the receiver must have reached. */
        long version();
    }

    /**
     * Asks for a report, if the receiver knows the state of that version. The shares hold from that report on.
     *
     *
     * @param ahead the streams whose batches are to be refused until the next tick, so that the watermark can catch up with them
     * @param only if there are any, memory is at its limit, and these streams alone are taken, since the watermark waits for them
     * @param clocks the event times that the epoch will judge its input by. A controller knows none before its first commit.
     * @param full the nodes that were at their memory limit at the last tick
     * @param checkpointsBehind the nodes whose checkpoints bulk input must wait for
     * @param laggingCopies the sources of the copies that the job looks up, and that had fallen behind at the last tick
     */
    @Tag(0xc5bd)
    record Tick(
            long tick,
            long version,
            long sentNanos,
            StreamQuotas quotas,
            InputQuota quota,
            List<EpochRun.StreamHash> ahead,
            List<EpochRun.StreamHash> only,
            List<WatermarkPosition> clocks,
            List<String> full,
            List<String> checkpointsBehind,
            @Since(Format.V9) Backpressure backpressure,
            @Since(Format.V9) List<Integer> laggingCopies)
            implements Order {}

    /**
     * @param manifest the admitted attempts, in the order in which their records are folded
     * @param closing the tables that take no further updates until the next tick, because a deploy follows this epoch
     */
    record Open(
            long tick,
            long version,
            CommittedEpoch epoch,
            List<AttemptId> manifest,
            TimeNews time,
            ShuffleBudget shuffleBudget,
            List<Integer> closing) {}

    /**
     * An {@link Open} on its way, with a {@link PackedManifest}.
     *
     * @param input what its commit will consume, as a {@link PackedInput}. The commit then need not repeat it.
     */
    @Tag(0xed38)
    record Opening(
            long tick,
            long version,
            CommittedEpoch epoch,
            byte[] manifest,
            byte[] input,
            TimeNews time,
            ShuffleBudget shuffleBudget,
            List<Integer> closing)
            implements Order {
        public static Opening of(Open open, List<Peer> owners, List<Decision.Consumed> input, ClusterState state) {
            return new Opening(
                    open.tick,
                    open.version,
                    open.epoch,
                    PackedManifest.pack(open.manifest, owners),
                    PackedInput.pack(input, state),
                    open.time,
                    open.shuffleBudget,
                    open.closing);
        }

        public Open unpack(List<Peer> owners) {
            return new Open(
                    tick, version, epoch, PackedManifest.unpack(manifest, owners), time, shuffleBudget, closing);
        }
    }

    /**
     * @param bytes how much a node's read tasks may have made that no epoch has consumed
     * @param large the streams whose batches have lately overflowed an epoch, and count as large without a try
     */
    record InputQuota(long bytes, List<StreamId> large) {}

    record AttemptId(long reader, long attempt) {}

    /** Carries blocks. A large one goes straight to its owner, and small ones go in a {@link Parcel} through a relay. */
    sealed interface Records extends ToExecutor {}

    /** The sender's attempt that made a block, and where in which stream it began. */
    record Origin(long attempt, StreamId stream, long from) {}

    /** About the large blocks of read tasks, which their owners keep through a change of the routing version. */
    sealed interface ToKeeper extends ToExecutor {
        /** Whether they do. Owners of an earlier release drop all blocks. */
        static boolean outlastsRouting(ClusterState state) {
            return !Format.V9.isAfter(state.format());
        }
    }

    /** One owner's large part of a read task's output. */
    @Tag(0xd46d)
    record Block(Origin origin, byte[] records) implements ToKeeper {}

    /** Comes first in each routing version: the receiver is to drop the sender's blocks, but for those of these attempts. */
    @Tag(0x3c71)
    @Since(Format.V9)
    record KeepOnly(List<Long> attempts) implements ToKeeper {}

    /**
     * How the receiver's records of an attempt differ from its {@link Block}, in the routing version of the envelope.
     *
     * @param gave whether the block has records of partitions that the receiver does not own now
     * @param gained the records of the partitions that it owns now, and did not own when the block was made
     */
    @Tag(0x3c72)
    @Since(Format.V9)
    record Amendment(long attempt, boolean gave, byte[] gained) implements ToKeeper {
        public static Amendment none(long attempt) {
            return new Amendment(attempt, false, new byte[0]);
        }
    }

    /** No epoch will take those attempts of the sender's, since a batch of theirs has been refused. */
    @Tag(0x7d01)
    record Withdrawal(List<Long> attempts) implements Records {}

    /**
     * What read tasks made for the receiver's column.
     *
     * @param large the receiver's own large blocks, which count as if each had come by itself
     */
    @Tag(0xb9a6)
    record Blocks(
            List<TaskParcel> parcels,
            Offer offer,
            @Since(Format.V9) List<Block> large) implements Records {}

    /** The attempts that the sender offers in its answer to that tick. The receiver has been sent their blocks. */
    record Offer(long tick, List<Long> attempts) {
        public static final Offer NONE = new Offer(0, List.of());
    }

    /**
     * The receiver's blocks of some attempts that have been offered to that tick, whether or not they will be admitted.
     *
     * @param attempts as a {@link PackedManifest}. The parcel's indexes are places in it.
     */
    @Tag(0x46d1)
    record RelayedEarly(long tick, byte[] attempts, Parcel parcel) implements Records {
        /** For an owner that has no block from them. */
        public static RelayedEarly of(long tick, List<AttemptId> attempts, List<Peer> owners) {
            return new RelayedEarly(tick, PackedManifest.pack(attempts, owners), Parcel.empty());
        }

        public RelayedEarly with(Parcel blocks) {
            return new RelayedEarly(tick, attempts, blocks);
        }

        public List<AttemptId> unpack(List<Peer> owners) {
            return PackedManifest.unpack(attempts, owners);
        }
    }

    record TaskParcel(Origin origin, Parcel parcel) {}

    /**
     * One owner's large input to a round, from another.
     *
     * @param held the sizes of the further blocks that the sender holds for the receiver
     */
    @Tag(0xded9)
    record Shuffle(long epoch, int round, byte[] records, List<Integer> held) implements Records {}

    /** Asks for one of those, by its place in that list. */
    @Tag(0x5be1)
    record FetchBlock(long epoch, int round, int number) implements ToExecutor {}

    @Tag(0x5be2)
    record FetchedBlock(long epoch, int number, byte[] records) implements ToExecutor {}

    /** What an owner made for a later round of the receiver's column. */
    @Tag(0xfcba)
    record Shuffles(long epoch, int round, Parcel parcel) implements Records {}

    /** The receiver's input to a round, from all tasks that the sender relays for, and has not relayed early. */
    @Tag(0x46d0)
    record Relayed(long epoch, int round, Parcel parcel) implements Records {}
}
