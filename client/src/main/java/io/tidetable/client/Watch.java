package io.tidetable.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives some rows, and then those of them that change. It reads only while its caller waits for an event, so a slow caller
 * gets the newest state and skips those in between. Its epochs never go backward, and it outlasts failovers and outages.
 */
public interface Watch extends AutoCloseable {
    /** The most rows that one watch takes. */
    int MAX_ROWS = 1000;

    /**
     * @param place the row's place in the watch's {@link ReadSet}
     * @param row null if there is no such row
     */
    record Change(int place, RowKey key, @Nullable Row row) {}

    /**
     * With the earlier events, it gives every watched row as it is at that epoch.
     *
     * @param stale as in {@link ReadResult}. It is also true while the rows cannot be read.
     * @param changes all rows in the first event. Empty if only {@code stale} has changed.
     */
    record Event(long epoch, boolean stale, List<Change> changes) {}

    /**
     * Completes on the client's thread. Ask again only after that, or after ending the future yourself, as by a timeout, which loses no change. The first call fails as any read does. A later one fails only if
     * no retry can help, as when the table has been dropped or the watch closed.
     */
    CompletableFuture<Event> nextAsync();

    /** Blocks until there is an event. */
    Event next();

    /** Fails a call that waits. */
    @Override
    void close();
}
