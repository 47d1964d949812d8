package io.tidetable.wire.batch;

import java.util.List;

/**
 * How a batch's events were packed, so that a node can tell whether a deploy has outdated them.
 *
 * @param catalogVersion unless it is 0, new events are refused once the job has a later version than this
 * @param width how many fields the sender's schema has, or 0 if it does not say
 * @param droppedFields the numbers of those that the job had dropped, as far as that schema knows
 * @param namedFields the numbers of the fields that every event names
 */
public record Packing(int catalogVersion, int width, List<Integer> droppedFields, List<Integer> namedFields) {
    public static final Packing UNKNOWN = new Packing(0, 0, List.of(), List.of());

    /** Whether the sender has made sure that no event has the dropped field's value in place of its successor's. */
    public boolean rulesOut(int dropped, int successor) {
        return namedFields.contains(successor)
                || (droppedFields.contains(dropped) && successor < width && !droppedFields.contains(successor));
    }
}
