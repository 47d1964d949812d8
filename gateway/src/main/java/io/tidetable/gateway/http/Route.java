package io.tidetable.gateway.http;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.ReadSet;
import io.tidetable.client.RowKey;
import io.tidetable.client.Selection;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.request.Operation;
import io.tidetable.net.auth.Right;
import io.tidetable.wire.catalog.Outputs;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What a request asks for. */
sealed interface Route {
    record GetRow(ReadSet row) implements Route {}

    /** @param wholeKey that of the row which the address names if the table has no history, since a key may end in the same way */
    record GetHistory(RowKey row, Selection fields, byte[] wholeKey) implements Route {}

    /** @param fields none for all that the history keeps */
    record GetPastRow(RowKey row, long timeMillis, List<String> fields) implements Route {}

    record UpdateRow(RowKey row) implements Route {}

    record ReadRows() implements Route {}

    record WatchRows(ReadSet rows) implements Route {}

    record ListRows(io.tidetable.client.Query query) implements Route {}

    /** @param from where to start, if there is no cursor */
    record ReadOutput(String output, String from, Optional<OutputCursor> cursor, int limit, Duration longestWait)
            implements Route {}

    record SendEvents(String source, String stream, long offset, boolean acceptsLate, boolean acceptsLeap)
            implements Route {}

    record Erase() implements Route {}

    record GetErasure(long number) implements Route {}

    record ResumeErasure(long number) implements Route {}

    record SpareTable(long erasure, String table) implements Route {}

    /** Calls that are not reads or writes. */
    enum Fixed implements Route {
        STATUS,
        TABLES,
        METRICS,
        HEALTH,
        READINESS
    }

    record Page(String resource, String type) implements Route {}

    default Operation operation() {
        return switch (this) {
            case GetRow _, ReadRows _ -> Operation.READ;
            case UpdateRow _ -> Operation.UPDATE;
            case SendEvents _ -> Operation.INGEST;
            case Erase _,
                    GetErasure _,
                    ResumeErasure _,
                    SpareTable _,
                    ListRows _,
                    GetHistory _,
                    GetPastRow _,
                    WatchRows _,
                    ReadOutput _,
                    Fixed _,
                    Page _ -> Operation.OTHER;
        };
    }

    default Right right() {
        if (this instanceof Erase
                || this instanceof GetErasure
                || this instanceof ResumeErasure
                || this instanceof SpareTable) return Right.ADMIN;
        return switch (operation()) {
            case UPDATE -> Right.UPDATE;
            case INGEST -> Right.INGEST;
            case READ, OTHER -> Right.READ;
        };
    }

    default boolean takesJob() {
        return !isProbe() && this != Fixed.METRICS && !(this instanceof Page);
    }

    /** The table whose job serves it, if the address tells. */
    default Optional<String> subject() {
        return switch (this) {
            case GetRow get -> Optional.of(get.row.selection(0).table());
            case GetHistory get -> Optional.of(get.row.table());
            case GetPastRow get -> Optional.of(get.row.table());
            case WatchRows watch -> Optional.of(watch.rows.selection(0).table());
            case UpdateRow update -> Optional.of(update.row.table());
            case ListRows list -> Optional.of(list.query().table());
            case ReadOutput read -> Optional.of(Outputs.PREFIX + read.output);
            default -> Optional.empty();
        };
    }

    /** Probes need no credentials, and tell nothing but yes or no. */
    default boolean isProbe() {
        return this == Fixed.HEALTH || this == Fixed.READINESS;
    }

    default boolean isMonitoring() {
        return isProbe() || this == Fixed.METRICS || this == Fixed.STATUS;
    }

    default int mostBodyBytes() {
        return this instanceof SendEvents ? GatewayLimits.EVENTS_BYTES : GatewayLimits.REQUEST_BYTES;
    }
}
