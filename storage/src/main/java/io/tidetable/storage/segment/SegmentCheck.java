package io.tidetable.storage.segment;

import io.tidetable.storage.folder.Folder;
import io.tidetable.storage.io.Disk;
import io.tidetable.storage.io.Frame;
import io.tidetable.storage.io.FrameReader;
import java.io.IOException;
import java.util.BitSet;
import java.util.function.LongConsumer;

/**
 * One verification of a file of chunks, in steps. It counts the intact frames, and so needs the index only if some are
 * missing. It opens the file by name, since the store's open file outlives a deletion or a replacement.
 */
public final class SegmentCheck {
    private static final int READS_PER_STEP = 4;

    private final Folder folder;
    private final ChunkLog log;
    private final Segment segment;
    private final long end;
    private final int frames;

    /** The offsets of the intact frames, in units of their alignment. */
    private final BitSet intact = new BitSet();

    private long verifiedTo;

    public SegmentCheck(Folder folder, ChunkLog log, Segment segment) {
        this.folder = folder;
        this.log = log;
        this.segment = segment;
        this.end = segment.end;
        this.frames = segment.frames;
    }

    /** A file without live chunks may have been recycled, and nobody needs it. */
    public boolean finished() {
        return verifiedTo >= end || segment.liveBytes == 0;
    }

    /** @param then gets the bytes read, on the protocol thread */
    public void step(LongConsumer then) {
        long from = verifiedTo;
        long to = Math.min(end, from + (long) READS_PER_STEP * folder.sizes().stepBytes());
        segment.pins++;
        folder.tasks().run(folder.threads().readers(), () -> {
            long next = verify(from, to);
            folder.tasks().post(() -> {
                verifiedTo = next;
                if (next >= end) {
                    judge();
                    segment.unverified = false;
                }
                segment.pins--;
                log.planSoon();
                then.accept(next - from);
            });
        });
    }

    private long verify(long from, long to) throws IOException {
        try (Disk.File file = folder.disk().open(segment.name);
                var reader = new FrameReader(folder.buffers(), file, segment.marker)) {
            return reader.scan(from, to, end, frame -> intact.set(bit(frame.offset())));
        }
    }

    private void judge() {
        int lost = frames - intact.cardinality();
        if (lost <= 0) return;
        segment.frames -= lost;
        log.condemn(segment, lost + " of " + frames + " chunks");
        for (Place place : log.index().placesIn(segment)) {
            if (place.offset() < end && !intact.get(bit(place.offset()))) log.lose(place);
        }
    }

    private static int bit(long offset) {
        return Math.toIntExact(offset / Frame.ALIGNMENT);
    }
}
