package io.tidetable.core.spi.engine;

import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.erasure.KeyField;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One version of the job, ready to run. */
public interface Program {
    /** A batch that makes too much to be routed ahead of its epoch, and that the epoch {@linkplain EpochRun#read reads} itself. */
    sealed interface Unread {}

    /**
     * A batch that an earlier release stored in those rows, which are read at that committed epoch.
     *
     * @param offset that of the batch's first event
     * @param applied how many of its first events the release has applied
     */
    record Stored(int source, String stream, long offset, int applied, Rows rows, long epoch, long timeMillis)
            implements Unread {}

    /** One read task's input: {@link Packed} batches that follow one another in a stream, from the given offset. */
    record Input(int source, String stream, long offset, BatchKind kind, List<byte[]> batches) implements Unread {
        public Input(int source, String stream, long offset, List<byte[]> batches) {
            this(source, stream, offset, BatchKind.EVENTS, batches);
        }
    }

    /** One partition's share of an epoch: its rows, and the encoded {@link RowUpdate}s to apply first, in order. */
    record Task(Rows rows, List<byte[]> updates) {}

    /** The number of shuffles in an epoch, one at least. Read tasks feed the first. */
    int rounds();

    /** The tables whose changes may lead the job to look up a copy of another job's table. */
    Set<Integer> tablesThatLookUpCopies();

    /** Whether some stage looks rows up in that table. */
    boolean looksUp(int table);

    /** As {@link io.tidetable.wire.Declarations#overtakers}. */
    Map<String, List<String>> overtakers();

    /** That table, and all that its changes may write. */
    List<Integer> downstreamOf(int table);

    /** The tables whose rows expire, those that timers and windows on batch time may write, and all that is downstream of them. */
    List<Integer> tablesOnBatchTime();

    /** Decides how far a read task goes. Each question tells it about how many bytes the task has made for each node. */
    interface Budget {
        Budget UNLIMITED = new Budget() {
            @Override
            public long stepBytes() {
                return Long.MAX_VALUE;
            }

            @Override
            public boolean allowsMore(long[] bytesByNode) {
                return true;
            }
        };

        long stepBytes();

        /** Asked before each batch. */
        default boolean allowsBatch(long[] bytesByNode) {
            return true;
        }

        /** Asked inside a batch, after each {@link #stepBytes}. The blocks of a task that stops there must not be used. */
        boolean allowsMore(long[] bytesByNode);
    }

    /**
     * A block for each node, made of so many of the input's first events.
     *
     * @param times for each batch that was read, the times of its events. There are none unless a stage waits for the source's clock.
     */
    record Routed(List<byte[]> blocks, int events, List<long[]> times) {}

    /** A read task: decodes, maps, combines and splits input into a block for each node. Bad records travel as dead letters. Any thread. */
    Routed route(Input input, Routing routing, Budget room);

    /** The blocks of all the input. */
    default List<byte[]> route(Input input, Routing routing) {
        return route(input, routing, Budget.UNLIMITED).blocks();
    }

    /** The {@link Routed#times} of input that is not run through the job yet. Any thread. */
    List<long[]> eventTimes(Input input);

    /** Starts an epoch over all of this node's partitions. Nothing runs until its first round. */
    EpochRun begin(long epoch, long timeMillis, List<Task> tasks, Routing routing, Workers workers);

    /**
     * Runs a committed epoch again on this thread, from the inputs of its {@link EpochRun.Outcome}, and emits nothing.
     * Nobody is reading the rows, and earlier epochs need not stay readable.
     *
     * @return the digest of each table, comparable with the outcome's
     */
    List<Long> replay(long epoch, long timeMillis, Task task, RecordedRounds inputs);

    default List<Long> replay(long epoch, long timeMillis, Task task, List<byte[]> inputs) {
        return replay(epoch, timeMillis, task, RecordedRounds.of(inputs));
    }

    /**
     * As {@link #replay}, but into new versions, as the epoch's first run did. So the rows may have readers, and the epoch
     * need not have committed: {@link Rows#abort} takes it back.
     */
    List<Long> follow(long epoch, long timeMillis, Task task, RecordedRounds inputs);

    default List<Long> follow(long epoch, long timeMillis, Task task, List<byte[]> inputs) {
        return follow(epoch, timeMillis, task, RecordedRounds.of(inputs));
    }

    /**
     * As {@link #follow}, for a committed epoch, but saves the quarter of that work which goes into old versions. No earlier epoch can
     * be read from its start on, unless one is pinned, and the epoch itself must not be read before this returns.
     */
    List<Long> followInPlace(long epoch, long timeMillis, Task task, RecordedRounds inputs);

    /**
     * Ends a load: frees the rows that are deleted, and those that had expired at that batch time and need no report. This job
     * ran the epoch of that time, and no earlier one will be read or replayed. The rows have not yet had a reader or
     * {@linkplain #follow followed} an epoch, and their next checkpoint is a base.
     */
    void sweep(Rows rows, long timeMillis);

    /**
     * Sweeps a standby's rows as far as their owner has in a committed epoch of this job that gave them no lineage. It does nothing
     * once that epoch or a later one has begun to write. Any worker, beside a writer too.
     */
    void sweepQuiet(Rows rows, long epoch, long timeMillis);

    /** Has bases leave out the rows that had expired in that committed epoch of this job, and need no report. Any thread. */
    void noteExpired(Rows rows, long epoch, long timeMillis);

    /** Whether the update may give the job a change. No other update makes an epoch send anything. */
    boolean watches(int table);

    /**
     * About how large the change is that such an update makes of its row at that committed epoch. It is 0 if the job's
     * schemas keep every such change small. May throw {@link Rows.GoneException}.
     */
    long changeBytes(Rows rows, RowUpdate update, long epoch, long timeMillis);

    /** The names of the stages that write the table of that number. */
    List<String> stagesWriting(int table);

    /** The fields of its sources and stages that hold the keys of its tables. */
    List<KeyField> keyFields();
}
