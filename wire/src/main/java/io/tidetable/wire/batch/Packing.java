package io.tidetable.wire.batch;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.util.List;

/**
 * How a batch's events were packed, so that a node can tell whether a deploy has outdated them.
 *
 * @param catalogVersion unless it is 0, new events are refused once the job has a later version than this
 * @param width how many fields the sender's schema has, or 0 if it does not say
 * @param droppedFields only from a client of 0.8.0: the numbers of the fields that the job had dropped, as far as that schema knows
 * @param namedFields the numbers of the fields that every event gives
 * @param checked the replaced fields for which the sender has checked each event
 */
public record Packing(
        int catalogVersion,
        int width,
        List<Integer> droppedFields,
        List<Integer> namedFields,
        @Since(Format.V8) List<Pair> checked) {
    /** The numbers of a replaced field and of its successor. */
    public record Pair(int dropped, int successor) {}

    public static final Packing UNKNOWN = new Packing(0, 0, List.of(), List.of(), List.of());

    /** Whether the sender has made sure that no event has the dropped field's value in place of its successor's. */
    public boolean rulesOut(Pair pair, int firstWidth) {
        return namedFields.contains(pair.successor()) || checked.contains(pair) || hasInferred(pair, firstWidth);
    }

    /** A client of 0.8.0 knows no declarations, and is sure to check only a field that a deploy added after the dropped one. */
    private boolean hasInferred(Pair pair, int firstWidth) {
        return droppedFields.contains(pair.dropped())
                && pair.successor() < width
                && !droppedFields.contains(pair.successor())
                && pair.successor() >= Math.max(pair.dropped() + 1, firstWidth);
    }
}
