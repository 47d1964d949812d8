package io.tidetable.net.auth;

import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Request;
import io.tidetable.wire.frame.Resent;
import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.kind.StreamKind;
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
            case Request.Hello _,
                    Request.MeantFor _,
                    Request.GetMap _,
                    Request.AwaitMembers _,
                    Request.GetStandbys _,
                    Request.GetEpoch _,
                    Request.GetEpochTime _,
                    Request.AwaitEpoch _,
                    Request.Sync _ -> Optional.empty();
            case Request.Read _,
                    Request.ReadRows _,
                    Request.Pin _,
                    Request.Query _,
                    Request.ReadOutput _,
                    Request.ScanStreams _,
                    Request.ScanChecksums _,
                    Request.GetUsage _,
                    Request.GetMetrics _,
                    Request.GetStatus _ -> Optional.of(READ);
            case Request.Update _, Request.Detour _, Request.DeleteDropped _ -> Optional.of(UPDATE);
            case Request.Produce batch when togglesResends(batch) -> Optional.of(UPDATE);
            case Request.Produce batch -> Optional.of(batch.closes() ? ADMIN : INGEST);
            case AdminRequest _,
                    Request.GetTicket _,
                    Request.CheckJob _,
                    Request.GetRoom _,
                    Request.RunBackupTask _,
                    Request.Unpin _,
                    Request.Ticketed _,
                    Request.GetPurge _,
                    Request.GetErasures _,
                    Request.GetJointErasure _,
                    Request.RestoreStream _,
                    Request.ScanKeys _,
                    Request.GetErasedIds _,
                    Request.RestoreKeys _ -> Optional.of(ADMIN);
            case Request.ProgressReport _, Request.Leave _ -> Optional.of(INGEST);
        };
    }

    /** An erasure does that too, and its account need not be one that ingests. */
    private static boolean togglesResends(Request.Produce batch) {
        return batch.count() == 0
                && batch.to() - batch.from() == 1
                && !batch.closes()
                && batch.stream().equals(Resent.STREAM);
    }

    /**
     * The right that a batch needs beside {@link #INGEST}, if its source or stream is built in and so does more than
     * bring the job an event.
     */
    public static Optional<Right> alsoNeededFor(String source, String stream) {
        StreamKind sender = StreamKind.of(stream);
        SourceKind taker = SourceKind.of(source);
        if (sender.isKafka() || sender == StreamKind.FEED || taker instanceof SourceKind.Copy || taker.writesDerived())
            return Optional.of(ADMIN);
        boolean changesRows = taker instanceof SourceKind.Import || taker instanceof SourceKind.Retry;
        return changesRows || sender.isResend() ? Optional.of(UPDATE) : Optional.empty();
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
