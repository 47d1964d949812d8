package io.tidetable.wire;

/**
 * Which copy of a row answers a {@link Request.Read}, and which updates the answer must show.
 *
 * @param account whose updates {@code updates} speaks of; empty if that is {@link Updates#ANY}
 * @param pooled R16: whether the reader may pass an epoch on only once that epoch is revealed. Until then, a node answers from the
 *     epoch before its newest, if the read needs no later one.
 */
public record ReadOptions(Copy copy, Updates updates, boolean pooled, String account) {
    public static final ReadOptions PLAIN = new ReadOptions(Copy.OWNER, Updates.ANY, false, "");

    public ReadOptions from(Copy other) {
        return new ReadOptions(other, updates, pooled, account);
    }

    public ReadOptions showing(Updates shown, String ofAccount) {
        return new ReadOptions(copy, shown, pooled, ofAccount);
    }

    public ReadOptions forPool() {
        return new ReadOptions(copy, updates, true, account);
    }

    public enum Copy {
        OWNER,
        /** Any node answers, from a copy of the hot row that it borrows from the owner once an epoch. */
        BORROWED,
        /** The partition's standby answers, as its owner does too. */
        STANDBY
    }

    public enum Updates {
        ANY,
        /** Every update of the row that the account has had acknowledged, through any node. A node that is cut off refuses. */
        OWN,
        /** As {@link #OWN}, but an owner or standby that is cut off answers too, marked stale. It waits for the updates that it knows of. */
        OWN_OR_STALE
    }
}
