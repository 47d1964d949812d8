package io.tidetable.gateway.access;

import io.tidetable.wire.Request;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** What an account may do. No right implies another. */
public enum Right {
    READ,
    UPDATE,
    INGEST,
    ADMIN;

    /** The right that a request needs, or none if any account may send it. */
    public static Optional<Right> neededFor(Request request) {
        return switch (request) {
            case Request.Hello _, Request.GetMap _, Request.GetEpoch _, Request.Sync _ -> Optional.empty();
            case Request.Read _,
                    Request.ReadCopy _,
                    Request.Pin _,
                    Request.Scan _,
                    Request.ScanStreams _,
                    Request.ScanChecksums _,
                    Request.ListStreams _,
                    Request.GetUsage _,
                    Request.GetStatus _ -> Optional.of(READ);
            case Request.Update _ -> Optional.of(UPDATE);
            case Request.Produce batch -> Optional.of(batch.closes() ? ADMIN : INGEST);
            case Request.Admin _, Request.RestoreStream _ -> Optional.of(ADMIN);
        };
    }

    /** The name that files and messages use. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** @throws IllegalArgumentException if no right has that label */
    public static Right ofLabel(String label) {
        return Arrays.stream(values())
                .filter(right -> right.label().equals(label))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "unknown right '" + label + "': use read, update, ingest or admin"));
    }
}
