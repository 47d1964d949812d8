package io.tidetable.core.port;

import java.util.List;

/** One version of the job, ready to run. */
public interface Program {
    /** One read task's input: {@link Packed} batches that follow one another in a stream, from the given offset. */
    record Input(int source, String stream, long offset, List<byte[]> batches) {}

    /** One partition's share of an epoch: its rows, and the encoded {@link RowUpdate}s to apply first, in order. */
    record Task(Rows rows, List<byte[]> updates) {}

    /** The number of shuffles in an epoch, one at least. Read tasks feed the first. */
    int rounds();

    /** A read task: decodes, maps, combines and splits input into a block for each node. Bad records travel as dead letters. Any thread. */
    List<byte[]> route(Input input, Routing routing);

    /** Starts an epoch over all of this node's partitions. Nothing runs until its first round. */
    EpochRun begin(long epoch, long timeMillis, List<Task> tasks, Routing routing, Workers workers);

    /**
     * Runs a committed epoch again on this thread, from the inputs of its {@link EpochRun.Outcome}, and emits nothing.
     * Nobody is reading the rows, and earlier epochs need not stay readable.
     *
     * @return the digest of each table, comparable with the outcome's
     */
    List<Long> replay(long epoch, long timeMillis, Task task, List<byte[]> inputs);

    /**
     * As {@link #replay}, but into new versions, as the epoch's first run did. So the rows may have readers, and the epoch
     * need not have committed: {@link Rows#abort} takes it back.
     */
    List<Long> follow(long epoch, long timeMillis, Task task, List<byte[]> inputs);

    /** The names of the stages that write the table of that number. */
    List<String> stagesWriting(int table);
}
