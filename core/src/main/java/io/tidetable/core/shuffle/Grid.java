package io.tidetable.core.shuffle;

import io.tidetable.core.spi.cluster.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One routing version's owners, laid out row by row in routing order. A small block goes along its sender's row to the
 * <i>relay</i> in its receiver's column, and from there along that column. So a node talks to about twice the root of the
 * number of owners. See journal/grid.md.
 *
 * <pre>
 * 0 1 2      3 sends to 7 through 4.
 * 3 4 5      7 sends to 2 through 5, since its own row ends before that column.
 * 6 7
 * </pre>
 *
 * A relay is an owner, and no epoch ends without every owner. So a late relay needs no way around it: it catches up, or
 * the routing version ends and all small blocks are sent again.
 */
public final class Grid {
    /** Up to this many owners stand in one row, where each is its own relay. A second hop would save them little. */
    private static final int MAX_IN_ONE_ROW = 7;

    private final List<Peer> owners;
    private final Map<Long, Integer> places = new HashMap<>();
    private final int columns;

    public Grid(List<Peer> owners) {
        this.owners = owners;
        columns = owners.size() <= MAX_IN_ONE_ROW ? owners.size() : (int) Math.ceil(Math.sqrt(owners.size()));
        for (int place = 0; place < owners.size(); place++)
            places.put(owners.get(place).incarnation(), place);
    }

    public List<Peer> owners() {
        return owners;
    }

    public boolean hasSecondHop() {
        return owners.size() > columns;
    }

    int columnOf(int place) {
        return place % columns;
    }

    /** A reader that owns nothing sends as if it stood in some owner's place. */
    public int placeOf(long incarnation) {
        return places.getOrDefault(incarnation, Math.floorMod(incarnation, owners.size()));
    }

    public int relay(int sender, int column) {
        int inRow = sender - columnOf(sender) + column;
        return inRow < owners.size() ? inRow : inRow - columns;
    }

    /** Whether the owner gets that sender's small blocks for its column. */
    public boolean isRelayOf(int owner, int sender) {
        return relay(sender, columnOf(owner)) == owner;
    }

    /** All columns, starting after the sender's own, so that the senders do not all turn to one receiver at once. */
    public int[] columnsAfter(int sender) {
        return IntStream.rangeClosed(1, columns)
                .map(step -> columnOf(sender + step))
                .toArray();
    }

    /** The places of a column, starting below the sender's row, for the same reason. */
    public int[] column(int column, int sender) {
        int rows = Math.ceilDiv(owners.size() - column, columns);
        return IntStream.rangeClosed(1, rows)
                .map(step -> (sender / columns + step) % rows * columns + column)
                .toArray();
    }
}
