package io.tidetable.wire;

/**
 * Which copy of a row answers a {@link Request.Read}, and which updates the answer must show.
 *
 * @param account whose updates {@code updates} speaks of; empty if that is {@link Updates#ANY}
 */
public record ReadOptions(Copy copy, Updates updates, String account) {
    public static final ReadOptions PLAIN = new ReadOptions(Copy.OWNER, Updates.ANY, "");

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
        /** As {@link #OWN}, but an owner that is cut off answers too, marked stale. It waits for the updates that it knows of. */
        OWN_OR_STALE
    }
}
