package io.tidetable.wire;

/**
 * An update's place in a chain of updates of one row. A chain's updates are sent without waiting for one another, and take effect
 * in the order of their numbers.
 *
 * @param chain a random number, or 0 for an update that is in no chain
 * @param follows whether an earlier update of the chain is still under way. The owner then logs this update only behind the one
 *     before it, and otherwise answers {@link Reply.OutOfTurn}.
 */
public record Turn(long chain, long number, boolean follows) {
    public static final Turn NONE = new Turn(0, 0, false);
}
