package io.tidetable.client.internal.scan;

import io.tidetable.client.RowPage;
import io.tidetable.client.Schema;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Request;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.PriorityQueue;
import java.util.Queue;

/** The keys of a {@link PartStream}'s rows, by rank. It holds one part at a time. */
final class PartKeys implements Iterator<byte[]> {
    private final Schema table;
    private final PartStream parts;
    /** The parts follow one another by rank, but the rows within a part have no order. */
    private final Queue<byte[]> fetched = new PriorityQueue<>(Comparator.comparingLong(Partitioning::rank));

    PartKeys(Schema table, PartStream parts) {
        this.table = table;
        this.parts = parts;
    }

    @Override
    public boolean hasNext() {
        while (fetched.isEmpty() && parts.hasNext())
            new RowPage(table, parts.next(Request.Query.UNLIMITED).rows()).forEach((key, row) -> fetched.add(key));
        return !fetched.isEmpty();
    }

    @Override
    public byte[] next() {
        if (!hasNext()) throw new NoSuchElementException();
        return fetched.remove();
    }
}
