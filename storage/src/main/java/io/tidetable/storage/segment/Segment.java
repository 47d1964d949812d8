package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.storage.io.Disk;
import java.io.IOException;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One file of chunks, under one name. Its counts belong to the protocol thread, which hands it to a writer or to readers
 * and takes it back.
 */
public final class Segment {

    final String name;
    final long marker;

    /** The file's size. */
    public long diskBytes;
    /** Where the next group goes. */
    long end;
    /** How many intact frames lie before {@link #end}, live or dead. */
    int frames;

    /** Its name may now stand for another file than the open one, so it is neither appended to nor recycled. */
    boolean damaged;

    /** A purge wants it gone, so it is sealed, emptied and deleted. */
    boolean evicted;

    /** The earliest epoch that a dropped chunk in it tells of. A file that was found at opening may hold anything. */
    long droppedEpoch;

    /** The same for what the file held before it was recycled, which lasts until all of it has been written over. */
    private long leftoverEpoch = Long.MAX_VALUE;

    /** The frames that the index points to. */
    public long liveBytes;

    /** Its number among the {@link SegmentSlots}, while it has live bytes. */
    int slot;

    /** Its live bytes when a file was last sealed, and whether it has lost chunks as lately as any file has. */
    long earlierLiveBytes;

    boolean emptying;

    /** Whether it has lost a chunk since a file was last sealed. */
    boolean droppedLately;
    /** Transfers under way, which keep the file from being reused. */
    public int pins;
    /** Holds only what compaction wrote, all of it live. Compacting it again would gain nothing. */
    boolean dense;

    /** What has been appended, for as long as more may be. */
    @Nullable
    Contents contents;

    /** The size that it had when it was recycled. It is filled that far, or its end would be dead for good. */
    long recycledBytes;

    /** Its chunks are known only from its {@link Contents}, and have not been read since the store was opened. */
    public boolean unverified;

    private Disk.@Nullable File file;
    private @Nullable Segment recycled;

    Segment(String name, long marker) {
        this.name = name;
        this.marker = marker;
    }

    static String prefix(ChunkId.Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT) + "-";
    }

    boolean isNewerThan(Segment other) {
        return name.compareTo(other.name) > 0;
    }

    /** Makes {@link #open} take over a dead segment's file. */
    void recycle(Segment dead) {
        recycled = dead;
        diskBytes = recycledBytes = dead.diskBytes;
        leftoverEpoch = dead.earliestDropped();
    }

    /** Notes that a chunk's bytes are still in the file, though no longer needed. A delta tells of the rows deleted since its start. */
    void dropped(ChunkId id) {
        boolean delta = id.kind() == ChunkId.Kind.CHECKPOINT && id.from() > 0;
        droppedEpoch = Math.min(droppedEpoch, delta ? id.from() : id.to());
        dense = false;
        droppedLately = true;
    }

    long earliestDropped() {
        return end < diskBytes ? Math.min(droppedEpoch, leftoverEpoch) : droppedEpoch;
    }

    boolean reusable() {
        return !damaged && !evicted;
    }

    void open(Disk disk) throws IOException {
        if (recycled == null) {
            file = disk.open(name);
        } else {
            disk.rename(recycled.name, name);
            file = recycled.file();
            recycled = null;
        }
    }

    boolean isOpen() {
        return file != null;
    }

    Disk.File file() {
        return Objects.requireNonNull(file);
    }
}
