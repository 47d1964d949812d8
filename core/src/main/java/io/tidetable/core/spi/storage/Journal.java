package io.tidetable.core.spi.storage;

import java.util.List;

/** The update log's file: records that are synced in groups. A failed write or sync restarts the incarnation. */
public interface Journal {
    record Write(byte[] record, Runnable synced) {}

    /**
     * What was on disk at opening: the last intact snapshot, then the intact records after it, with no hole. It is empty if a
     * synced record is known to be missing. Call once.
     */
    List<byte[]> recover();

    /** Callbacks come in the order of the appends. */
    default void append(byte[] record, Runnable synced) {
        append(List.of(new Write(record, synced)));
    }

    /** The same for records that one sync should take together. */
    void append(List<Write> writes);

    /** Whether enough has been appended since the last snapshot to be worth a new one. */
    boolean wantsSnapshot();

    /** Appends a record that stands for all before it. They are dropped once it is synced. */
    void snapshot(byte[] record);

    /** Makes the next snapshot also remove the bytes of all records before it from the disk, for good. */
    void purgeAtNextSnapshot(Runnable done);
}
