package io.tidetable.gateway.request;

import io.tidetable.client.RowKey;
import java.util.Collections;
import java.util.List;

/**
 * What a request touches, which decides whether it may run beside earlier ones from its connection.
 *
 * @param rows empty if it needs no order among reads and updates
 * @param weight what it counts against the limits on requests in flight
 */
public record Footprint(Kind kind, List<RowKey> rows, int weight) {
    public static final Footprint NOTHING = new Footprint(Kind.READ, List.of());
    public static final Footprint EVERYTHING = new Footprint(Kind.ALONE, List.of());

    public enum Kind {
        READ,
        WRITE,
        /** It runs beside other posts of events, so that they share an epoch, and beside nothing else. */
        EVENTS,
        /** It runs after all earlier requests, and before all later ones. */
        ALONE
    }

    public Footprint(Kind kind, List<RowKey> rows) {
        this(kind, rows, Math.max(1, rows.size()));
    }

    public boolean conflictsWith(Footprint other) {
        if (kind == Kind.ALONE || other.kind == Kind.ALONE) return true;
        if (kind == Kind.EVENTS || other.kind == Kind.EVENTS) return kind != other.kind;
        return (kind == Kind.WRITE || other.kind == Kind.WRITE) && !Collections.disjoint(rows, other.rows);
    }
}
