package io.tidetable.core.spi.engine;

import io.tidetable.core.spi.spill.Block;
import io.tidetable.core.spi.spill.Spill;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Status;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;

/** One epoch on one node. It is driven from the protocol thread and works on the workers. */
public interface EpochRun {
    /**
     * What it takes to run one partition's task again.
     *
     * @param inputs for each round, the end of its input: what the {@link Listener} has not taken
     * @param digests for each table by number, a digest of what the task wrote
     * @param unapplied the places among the task's updates of those that a condition or an overflow kept from applying
     * @param busyNanos the time that went on work which a replay does too
     */
    record Outcome(
            int partition,
            List<byte[]> inputs,
            List<Long> digests,
            List<Integer> unapplied,
            long records,
            long busyNanos) {}

    /**
     * @param outcomes for each partition that had an update or a record; the others did not change. There are none if a
     *     {@link Listener} has had them.
     * @param dueLeft whether {@link ShuffleBudget#lastDueRound} has held back a timer, or a record in event time
     * @param origins those that a {@linkplain Origins#CENSUS census} has met
     */
    record Result(
            List<Outcome> outcomes,
            long deadLetters,
            Timers timers,
            List<Status.HotKey> hotKeys,
            boolean dueLeft,
            List<Long> origins) {}

    /**
     * @param overdueMillis for how long the oldest work that is left to the next epoch has been due, on its own clock
     * @param notes for the status, which shows once what several nodes say
     * @param heldTables the numbers of the tables in which records wait for the watermark on this node, after the epoch
     * @param clocks the sources' watermarks, if this node has the clocks
     * @param keepsDeadLetters whether the job has a watermark, and this node's partitions hold a dead letter
     */
    record Timers(
            long fired,
            long overdueMillis,
            List<String> notes,
            Waiting waiting,
            List<WatermarkPosition> clocks,
            boolean keepsDeadLetters,
            List<Integer> heldTables,
            Delays delays) {}

    /**
     * Why tables in event time are behind, as far as one node knows.
     *
     * @param unfinishedTables as {@code CommittedEpoch} has them
     * @param contested if this node has the clocks
     */
    record Delays(List<Integer> unfinishedTables, List<Blocked> blocked, List<ContestedJump> contested) {}

    /** A table has records or timers that the watermark of the source {@code ahead} has passed, and that wait for {@code slowest}. */
    record Blocked(int table, int slowest, int ahead) {}

    /** A Kafka partition has jumped to that time, and has then returned to older times, which the watermark follows. */
    record ContestedJump(StreamHash stream, long millis) {}

    /**
     * The records that wait for the watermark on one node.
     *
     * @param bytes the memory that their tables take
     * @param keyCrowded whether a key's records have come near their limit in this epoch
     * @param ahead the streams that are well ahead of their clock, if this node has the clocks. No slowest stream is among them.
     * @param slowest the streams that stages in event time wait for, if this node has the clocks
     */
    record Waiting(long bytes, boolean keyCrowded, List<StreamHash> ahead, List<StreamHash> slowest) {}

    /** Names a stream to its source's watermark. It has a hash for the name, since a replay may have thousands in each epoch. */
    record StreamHash(int source, long stream) {
        public static StreamHash of(int source, String stream) {
            return new StreamHash(source, hash(stream));
        }

        public static long hash(String stream) {
            byte[] name = stream.getBytes(StandardCharsets.UTF_8);
            return Partitioning.hash(name, 0, name.length);
        }
    }

    /** Hears of each partition from the worker that has just run it, before the round's own callback. */
    interface Listener {
        /** Hands over the next section of an input that is too large to be held until its round ends. */
        default void cut(int partition, int round, byte[] section) {
            throw new IllegalStateException("an epoch whose memory has a limit needs a listener");
        }

        /** Offers the last section of a round's input, if more rounds are to come. Returns whether the listener has taken it. */
        default boolean ranRound(int partition, int round, byte[] section) {
            return false;
        }

        /** Asked before each part of a spilled input. If the node has no room for more rows, the round is left unfinished. */
        default boolean hasRoom() {
            return true;
        }

        /** The partition has run the last round, and has changed. The epoch may still overflow. */
        default void finished(Outcome outcome) {}
    }

    /** Before the first round. */
    void listen(Listener listener);

    /**
     * Before the first round. Without this call there is no limit.
     *
     * @param memoryBytes how much of one round's records stays in memory
     * @param spill takes the rest. If it fails, a round is left unfinished, and the epoch must be aborted.
     */
    void limit(ShuffleBudget shuffleBudget, long memoryBytes, Spill spill);

    /**
     * Between rounds: the most that any of them has made. If that is over {@link ShuffleBudget#mostBytes}, the last round
     * was left unfinished, and the epoch must be aborted.
     */
    long peakBytes();

    /** Before the first round. */
    void inform(TimeNews news);

    /** Before the first round. */
    void inform(CopyNews news);

    /** Before the first round: has that partition give an {@link Outcome}, even if it gets no input. */
    void requireOutcome(int partition);

    /**
     * Before the first round: the batch time of the last epoch that committed. Updates meet the rows that were live then, which
     * are those that their senders could read. So a row cannot expire under a saved update, however late this epoch is.
     */
    void succeed(long parentMillis);

    /** Before the first round: the cluster's interval, by which a watermark tells an outage from the usual gap between epochs. */
    void pace(long intervalMillis);

    /**
     * Runs the next round. The first round's blocks come from {@link Program#route}, in the order that their records must
     * be folded. Empty ones must be there too, since a block's place ranks its records on every node (R4). Later rounds get
     * the nodes' blocks in any order.
     *
     * @param then gets a block for each node for the next round; none after the last
     */
    void round(List<byte[]> blocks, Consumer<List<byte[]>> then);

    /**
     * Before the first round, on one node: reads a large batch, with the limits of a round.
     *
     * @param then gets a block for each node for the first round
     */
    void read(Program.Unread batch, Consumer<List<byte[]>> then);

    /** Between rounds: for each node, what the last round has made for it beside its block. The list is empty if the blocks have it all. */
    List<List<Block>> takeHeld();

    /** Before a round: what the nodes have {@linkplain #takeHeld held} for this one. Each sender's must be in their order. */
    void supply(List<Block> fetched);

    /** After the last round. The new versions stay unless {@link #abort} is called, so a commit needs no call. */
    Result result();

    /** At any point. Waits for running work, drops this epoch's versions, and calls back. A round under way never does. */
    void abort(Runnable done);

    /**
     * After {@link #abort}: ends the tasks that are still running, at their next record. That takes a branch that no fold has taken
     * before, so the JVM throws the job's compiled code away, and the next epochs take three times as long.
     */
    void cutShort();
}
