package io.tidetable.engine.store.row;

import io.tidetable.wire.FieldType;
import io.tidetable.wire.TopRows;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which rows of one table in one partition may come first, for each order that queries have asked for. The bounds cover every value
 * that a row has had since they were built, so they hold for all later epochs, and aborts, deletes and expiry need not change them.
 * Only the partition's writer changes the bounds.
 */
public final class RankHints {
    /** In place of a group's field, for the hints of all rows. */
    public static final int NO_GROUP = -1;

    /** The hints of one order, for all rows or for each value of a field. */
    public static final class OfOrder {
        public final Scores scores;

        /** Copied from the scores' order, which spares a query two cache misses in each partition. */
        private final int field;

        private final boolean descending;
        private final int group;
        private final @Nullable Groups groups;
        private volatile ScoreBounds bounds;

        /** The hints cover the keys of lower ranks. */
        private volatile long builtTo;

        private long firstEpoch;
        private volatile boolean spent;

        private OfOrder(Scores scores, int group, int keeps) {
            this.group = group;
            groups = group == NO_GROUP ? null : new Groups(scores.layout, group, keeps);
            this.scores = scores;
            field = scores.order.field();
            descending = scores.order.descending();
            bounds = new ScoreBounds(keeps);
        }

        @SuppressWarnings("ReferenceEquality")
        public void note(int hash, long row) {
            if (groups != null) {
                groups.note(hash, row, scores.of(row));
                return;
            }
            ScoreBounds before = bounds;
            ScoreBounds after = before.with(hash, scores.of(row));
            if (after != before) bounds = after;
        }

        /** Whether {@link #note} would keep the row. */
        public boolean wants(long row) {
            ScoreBounds own = groups == null ? bounds : groups.of(groups.idOf(row));
            return own != null && own.hasAllFrom(scores.of(row));
        }

        /** Whether the bounds of the group with that id cover the row. */
        public boolean covers(long groupId, long row) {
            return groups == null || groups.idOf(row) == groupId;
        }

        public long builtTo() {
            return builtTo;
        }

        /** Call when the keys up to that rank have been noted, with all their versions from that epoch on. */
        public void built(long rank, long epoch) {
            firstEpoch = Math.max(firstEpoch, epoch);
            builtTo = rank;
        }

        /** Null unless the hints cover all rows of that epoch and, if they have groups, of that group. Any thread. */
        public @Nullable ScoreBounds at(long epoch, long groupId) {
            if (builtTo != KeyIndex.HASH_LIMIT || epoch < firstEpoch) return null;
            return groups == null ? bounds : groups.of(groupId);
        }

        /** Says that the rows have fallen below the floor, so that the next query builds the hints again. Any thread. */
        public void spend() {
            spent = true;
        }
    }

    private volatile OfOrder[] orders = {};

    /** Call it for each row that is written. Returns false if a deploy has outdated the hints, which must then be dropped. */
    @SuppressWarnings("ReferenceEquality") // A layout is made once for each catalog.
    public boolean note(RowLayout layout, int hash, long row) {
        for (OfOrder hints : orders) {
            if (hints.scores.layout != layout) return false;
            hints.note(hash, row);
        }
        return true;
    }

    /** Any thread. */
    public @Nullable OfOrder find(TopRows.Order order, int group) {
        for (OfOrder hints : orders)
            if (hints.field == order.field() && hints.descending == order.descending() && hints.group == group)
                return hints;
        return null;
    }

    /** The hints of that order, which start anew if they are spent or keep fewer rows. */
    public OfOrder toBuild(Scores scores, int group, int keeps) {
        OfOrder found = find(scores.order, group);
        if (found != null && !found.spent && found.bounds.keeps >= keeps) return found;
        OfOrder fresh = new OfOrder(scores, group, keeps);
        orders = Stream.concat(Arrays.stream(orders).filter(other -> !other.equals(found)), Stream.of(fresh))
                .toArray(OfOrder[]::new);
        return fresh;
    }

    /** The id of the group that has that packed value. */
    public static long groupId(FieldType type, byte[] value) {
        return Groups.idOf(type, value);
    }
}
