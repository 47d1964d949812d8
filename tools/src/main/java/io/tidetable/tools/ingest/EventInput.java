package io.tidetable.tools.ingest;

import io.tidetable.client.Schema;
import io.tidetable.tools.ingest.stream.FilePath;
import io.tidetable.tools.input.Extent;
import io.tidetable.tools.input.Fingerprint;
import io.tidetable.tools.input.LineListener;
import io.tidetable.tools.input.Remarks;
import io.tidetable.tools.input.Spool;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One input of {@code ingest}, and the ways to read it.
 *
 * @param name what the user calls it
 * @param file where it is read, which is a copy if it is a pipe
 * @param path by which the cluster knows it
 */
public record EventInput(EventFile format, String name, String file, FilePath path, Extent extent) {
    EventInput upTo(Extent end) {
        return new EventInput(format, name, file, path, end);
    }

    boolean skipsBadLines() {
        return format.remarks(_ -> {}).skipsBadLines();
    }

    /** Packs the events that follow the lines which the remarks pass over. */
    EventFile.Content read(Spool spool, Remarks remarks, LineListener listener) throws IOException {
        return format.read(this, new TreeSet<>(), spool, remarks, listener);
    }

    /** The same without a word, and without stopping at a bad line. */
    EventFile.Content tryOut(Spool spool, long afterLine, LineListener listener) throws IOException {
        return read(spool, Remarks.silent(afterLine), listener);
    }

    /** Hashes each record, and the file's starts of those lengths. It checks and packs nothing. */
    Fingerprint scan(Schema source, NavigableSet<Long> lengths, LineListener listener) throws IOException {
        // An earlier run may have taken a last line that this one would hold back.
        EventInput whole = upTo(new Extent(extent.bytes(), Extent.LastLine.WHOLE));
        try (Spool none = new Spool(source)) {
            return format.read(whole, lengths, none, Remarks.silent(Long.MAX_VALUE), listener)
                    .fingerprint();
        }
    }

    /** The hashes of the file's starts of those lengths, and last that of the whole file. */
    NavigableMap<Long, String> hashes(NavigableSet<Long> lengths) throws IOException {
        Fingerprint print = format.fingerprint(this, lengths);
        NavigableMap<Long, String> hashes = new TreeMap<>(print.starts());
        hashes.put(print.bytes(), print.whole());
        return hashes;
    }
}
