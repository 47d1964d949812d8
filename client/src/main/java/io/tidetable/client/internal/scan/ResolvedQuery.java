package io.tidetable.client.internal.scan;

import io.tidetable.client.Query;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.wire.Selection;
import io.tidetable.wire.codec.MalformedException;

/**
 * A query's names as numbers.
 *
 * @param shown the schema of the answer's rows
 */
public record ResolvedQuery(Selection selection, Schema shown) {
    /** @throws RefusedException if a name is unknown, or a value does not fit its field */
    public static ResolvedQuery of(Query query, Topology topology) {
        Schema table = topology.table(query.table());
        Schema shown = query.chosenFields().map(table::select).orElse(table);
        var selection = new Selection(
                table.number(),
                query.where().stream().map(test -> test.resolve(table)).toList(),
                query.keyPrefix(),
                shown.projection(),
                false);
        try {
            selection.check(topology.map().catalog());
        } catch (MalformedException e) {
            throw RefusedException.invalid(String.valueOf(e.getMessage()));
        }
        return new ResolvedQuery(selection, shown);
    }
}
