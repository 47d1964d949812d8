package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.storage.folder.Folder;
import io.tidetable.storage.io.FrameWriter;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one round adds to one file: a group of chunks, and its {@link Contents} if that fills a large file. */
final class Append implements AutoCloseable {
    private final Folder folder;
    private final Segment target;
    private final long fullBytes;
    private final Contents contents;
    private @Nullable FrameWriter frames;
    private long end;
    private long fileEnd;
    private int chunks;

    /** On the protocol thread, as is {@link #publish}. The rest is for the writer. */
    Append(Folder folder, Segment target, long fullBytes) {
        this.folder = folder;
        this.target = target;
        this.fullBytes = fullBytes;
        contents = Objects.requireNonNull(target.contents);
        end = target.end;
    }

    Segment target() {
        return target;
    }

    void open() throws IOException {
        if (!target.isOpen()) {
            target.open(folder.disk());
            // Before any frame: one with this marker must never lie in a file with a lower number.
            folder.disk().syncFolder();
        }
        frames = new FrameWriter(folder.buffers(), target.file(), target.marker, end);
    }

    Place write(HistoryChunk chunk) throws IOException {
        Place place = Place.write(chunk, target, Objects.requireNonNull(frames));
        contents.add(place);
        chunks++;
        return place;
    }

    void sync() throws IOException {
        FrameWriter writer = Objects.requireNonNull(frames);
        end = fileEnd = writer.endGroup();
        writer.sync();
        if (fullBytes < folder.sizes().listedFileBytes() || !contents.isComplete()) return;
        if (end + contents.bytes() < fullBytes) return;
        contents.write(writer, folder.disk().blockBytes());
        fileEnd = writer.endGroup();
        writer.sync();
    }

    @Override
    public void close() {
        if (frames != null) frames.close();
    }

    void publish() {
        target.end = end;
        target.frames += chunks;
        target.diskBytes = Math.max(target.diskBytes, fileEnd);
        if (fileEnd > end) target.contents = null;
    }
}
