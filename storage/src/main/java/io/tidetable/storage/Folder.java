package io.tidetable.storage;

import io.tidetable.core.port.DamageLog;
import java.io.IOException;

/** What the journal and the piece logs share. */
record Folder(
        Disk disk,
        Sizes sizes,
        Threads threads,
        Tasks tasks,
        Buffers buffers,
        Mark mark,
        SetAside aside,
        DamageLog damage) {
    /** Writes that may wait for one thread. The protocol's own limits stop far short of it. */
    private static final long MAX_QUEUED_BYTES = 2L << 30;

    /** Fails the storage rather than let writes pile up behind a disk that has stopped. */
    void checkQueue(long queuedBytes) {
        if (queuedBytes > MAX_QUEUED_BYTES) tasks.fail(new IOException("over 2 GiB of writes wait for the disk"));
    }
}
