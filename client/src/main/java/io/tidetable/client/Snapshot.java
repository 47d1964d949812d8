package io.tidetable.client;

import io.tidetable.client.internal.derived.FillProgress;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** All tables and streams at one epoch, which every node keeps readable until this is closed. Its calls block. */
public interface Snapshot extends AutoCloseable {
    /** Work on one snapshot. It may be run again on another, so it must keep nothing from a run that failed. */
    interface Reader<T, E extends Exception> {
        T read(Snapshot snapshot) throws E;
    }

    long epoch();

    Catalog catalog();

    /** The number under which the nodes keep the epoch readable. See {@link Admin#scanLeased}. */
    long lease();

    /** Says that those partitions will not be read again, which frees their old rows. It needs the admin right, and does not wait. */
    void release(List<Integer> partitions);

    /**
     * Hands over a table's rows, page by page in no particular order, on that many threads at once. Partitions may move
     * meanwhile. If a node is lost, it fails with {@link RefusedException}; {@link Tidetable#withSnapshot} starts again then.
     * It also fails so, before the first page, if the table is not {@linkplain #requireWhole whole}.
     */
    default void scan(String table, int threads, Consumer<RowPage> pages) {
        scan(table, partition -> true, threads, pages);
    }

    /** The same for some of the partitions, so that several machines can share a table. */
    void scan(String table, IntPredicate partitions, int threads, Consumer<RowPage> pages);

    /** As {@link #scan}, with one more field before each row's own: {@code Deadlines.FIELD}, the time at which it expires. */
    void scanWithDeadlines(String table, int threads, Consumer<RowPage> pages);

    /** The keys of a table's rows in one partition, in the order of {@code Partitioning.rank}. They are fetched as they are needed. */
    Iterator<byte[]> keys(String table, int partition);

    /**
     * A table is not whole while work that is due for it has yet to run, such as a walk over existing rows, or the records that a
     * watermark has passed. Nor is a copy that has fallen behind. Point reads of such a table are marked stale.
     *
     * @throws RefusedException if that table is not whole at this epoch. {@link Tidetable#withSnapshot} then waits until it is.
     */
    default void requireWhole(String table) {}

    /** The same snapshot, whose scans also give the tables that are not whole. Closing either closes both. */
    default Snapshot asItStands() {
        return this;
    }

    /** For each index or other flow that is still taking in a table's existing rows: the table that counts its progress, and the percentage. */
    default Map<String, Integer> unfinishedFills() {
        return FillProgress.unfinished(this);
    }

    /** Where every stream stood. */
    List<Reply.StreamOffset> streams();

    /** Where that feed of the job stood; empty if it had not started. */
    default Optional<FeedPosition> positionOf(Feed feed) {
        int source = catalog().sourceIndex(feed.source());
        return streams().stream()
                .filter(at -> at.source() == source && at.stream().equals(Feed.STREAM))
                .findFirst()
                .flatMap(at -> FeedPosition.of(at.state().bytes()));
    }

    /** As {@link #streams}, with the checksums that resends are compared with. */
    List<Reply.StreamChecksums> checksums();

    @Override
    void close();
}
