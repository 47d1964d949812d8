package io.tidetable.wire.batch;

import java.util.List;

/**
 * How a batch's events were packed, so that a node can tell whether a deploy has outdated them.
 *
 * @param catalogVersion unless it is 0, new events are refused once the job has a later version than this
 * @param namedFields the numbers of the fields that some event names, as far as the sender knows
 */
public record Packing(int catalogVersion, List<Integer> namedFields) {
    public static final Packing UNKNOWN = new Packing(0, List.of());

    public boolean names(int field) {
        return namedFields.contains(field);
    }
}
