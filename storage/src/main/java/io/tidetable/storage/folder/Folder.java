package io.tidetable.storage.folder;

import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.storage.io.Buffers;
import io.tidetable.storage.io.Disk;
import io.tidetable.storage.io.Sizes;
import io.tidetable.storage.io.Tasks;
import io.tidetable.storage.io.Threads;
import java.io.IOException;

/** What the journal and the chunk logs share. */
public record Folder(
        Disk disk,
        Sizes sizes,
        Threads threads,
        Tasks tasks,
        Buffers buffers,
        ClusterIdFile clusterIdFile,
        BlockSizes blockSizes,
        SetAside aside,
        DamageLog damage) {
    /** Writes that may wait for one thread. The protocol's own limits stop far short of it. */
    private static final long MAX_QUEUED_BYTES = 2L << 30;

    /** Fails the storage rather than let writes pile up behind a disk that has stopped. */
    public void checkQueue(long queuedBytes) {
        if (queuedBytes > MAX_QUEUED_BYTES) tasks.fail(new IOException("over 2 GiB of writes wait for the disk"));
    }
}
