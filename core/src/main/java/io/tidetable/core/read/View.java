package io.tidetable.core.read;

import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.replica.Replica;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * All that a network thread needs to answer a read. Publishing an epoch is storing a new view.
 *
 * @param readable the committed epochs that can be read, oldest first
 * @param served by partition; null where this node serves none
 * @param standbys by partition; null where this node has none that can be read
 * @param freshUntilNanos R11: after this, its reads are stale
 * @param beingRestored whether a restore is loading the tables, which would write over whatever else came in
 * @param hiding null unless pooled reads are to get the epoch before the newest for a while
 */
public record View(
        long cluster,
        Catalog catalog,
        HiddenTables hiddenTables,
        List<CommittedEpoch> readable,
        @Nullable Served[] served,
        @Nullable Replica[] standbys,
        int[] ownerOf,
        int self,
        long freshUntilNanos,
        boolean beingRestored,
        @Nullable Hiding hiding) {
    /** R16: until that moment, pooled reads are answered from the earlier view, which lacks the newest epoch, and the partitions that have moved here since. */
    record Hiding(View earlier, long untilNanos) {}

    /** @param from the first epoch that these rows hold */
    public record Served(Rows rows, long from) {}

    public CommittedEpoch newest() {
        return readable.getLast();
    }

    /**
     * The epoch before the newest must be fresh until then.
     *
     * @param servedThroughout those of {@link #served} that were so when the newest epoch committed
     */
    View hidingNewestUntil(long untilNanos, @Nullable Served[] servedThroughout) {
        if (readable.size() < 2) return this;
        return with(
                readable,
                served,
                new Hiding(with(readable.subList(0, readable.size() - 1), servedThroughout, null), untilNanos));
    }

    private View with(List<CommittedEpoch> epochs, @Nullable Served[] rows, @Nullable Hiding hidden) {
        return new View(
                cluster,
                catalog,
                hiddenTables,
                epochs,
                rows,
                standbys,
                ownerOf,
                self,
                freshUntilNanos,
                beingRestored,
                hidden);
    }

    /** False if the newest epoch may be hidden, and another node ran that epoch for the partition. */
    boolean ranNewest(int partition) {
        return hiding == null || hiding.earlier.served[partition] != null;
    }

    public Optional<CommittedEpoch> find(long epoch) {
        return readable.stream().filter(e -> e.epoch() == epoch).findFirst();
    }

    /** Whether a restore has given the table's name, and so its rows, to another number. */
    public boolean replaced(int table) {
        return Catalog.isReplaced(catalog.tables().get(table).name());
    }

    /** The fields of a whole row that the read has chosen. */
    byte[] project(Request.Read read, byte[] row) {
        return read.fields().apply(catalog.tables().get(read.table()).fields(), row);
    }

    /** Why that partition is not served here. */
    public Reply.Refused unserved(long id, int partition) {
        return self >= 0 && ownerOf[partition] == self
                ? new Reply.Refused(id, Refusal.UNAVAILABLE, "partition " + partition + " is recovering")
                : new Reply.Refused(id, Refusal.NOT_OWNER, "another node owns partition " + partition);
    }
}
