package io.tidetable.core.scan;

import io.tidetable.core.spi.engine.TableReader;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.List;

/** Reads partitions one after another, until it has enough rows for a reply. */
final class PageSearch implements Search {
    /** A filter that few rows pass must not keep its caller waiting, so the search ends after this many keys. */
    private static final int MAX_KEYS = 256 * KEYS_PER_STEP;

    /** A guess at a row's size, by which a small page of a large table reads little more than it shows. */
    private static final int USUAL_ROW_BYTES = 128;

    private final Request.Query query;
    private final List<TableReader> readers;
    private final List<Reply.Part> parts = new ArrayList<>();
    private int place;
    private long rank;
    private int rowsLeft;
    private int bytesLeft;
    private long keys;

    PageSearch(Request.Query query, long rank, List<TableReader> readers, int bytes) {
        this.query = query;
        this.rank = rank;
        this.readers = readers;
        rowsLeft = query.limit();
        bytesLeft = bytes;
    }

    @Override
    public boolean step() {
        for (long end = keys + KEYS_PER_STEP; keys < end; ) {
            TableReader reader = readers.get(place);
            long before = reader.keysRead();
            long wanted = query.rows().isFiltered() ? bytesLeft : (long) rowsLeft * USUAL_ROW_BYTES;
            Reply.Part part = reader.read(rank, (int) Math.min(wanted, bytesLeft));
            keys += KEYS_PER_PARTITION + reader.keysRead() - before;
            parts.add(part);
            bytesLeft -= part.rows().length;
            if (query.limit() != Request.Query.UNLIMITED) rowsLeft -= count(part.rows());
            rank = part.isLast() ? 0 : part.next();
            if (part.isLast()) place++;
            if (place == readers.size() || rowsLeft <= 0 || bytesLeft <= 0) return true;
        }
        return keys >= MAX_KEYS;
    }

    @Override
    public Reply reply(long id, boolean stale, int catalogVersion) {
        return new Reply.Parts(id, parts, stale);
    }

    private static int count(byte[] rows) {
        int keysAndRows = 0;
        for (var in = new PackedReader(rows, 0, rows.length); in.hasMore(); keysAndRows++) in.skip(in.length());
        return keysAndRows / 2;
    }
}
