package io.tidetable.core.history;

import io.tidetable.core.message.LogEntry;
import io.tidetable.core.port.Host;
import io.tidetable.core.port.Piece;
import io.tidetable.core.port.PieceId;
import io.tidetable.core.port.Program;
import io.tidetable.wire.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Applies pieces, in the order of their chain, to a replica that nobody else is using. It runs on one worker at a time. */
final class Replay {
    /** @param divergence where a digest first differed, or empty */
    record Outcome(Cost cost, String divergence) {}

    record Cost(long checkpointBytes, long checkpointNanos, long lineageBytes, long lineageNanos) {
        static final Cost NONE = new Cost(0, 0, 0, 0);

        Cost plus(Cost other) {
            return new Cost(
                    checkpointBytes + other.checkpointBytes,
                    checkpointNanos + other.checkpointNanos,
                    lineageBytes + other.lineageBytes,
                    lineageNanos + other.lineageNanos);
        }
    }

    private final Replica replica;
    private final Catalog catalog;
    private final Map<Integer, Program> programs;
    private final Host host;

    /** From the parts of an epoch's lineage that have come so far. */
    private final List<byte[]> inputs = new ArrayList<>();

    Replay(Replica replica, Catalog catalog, Map<Integer, Program> programs, Host host) {
        this.replica = replica;
        this.catalog = catalog;
        this.programs = programs;
        this.host = host;
    }

    Replica replica() {
        return replica;
    }

    Outcome apply(List<Piece> pieces) {
        Cost cost = Cost.NONE;
        String divergence = "";
        for (Piece piece : pieces) {
            long start = host.nanos();
            if (piece.id().kind() == PieceId.Kind.CHECKPOINT) {
                CheckpointWriter.restore(piece, replica, catalog);
                cost = cost.plus(new Cost(piece.bytes(), host.nanos() - start, 0, 0));
                continue;
            }
            inputs.addAll(Lineage.inputs(piece));
            if (piece.id().last()) {
                String differs = runAgain(piece);
                if (divergence.isEmpty()) divergence = differs;
                inputs.clear();
            }
            cost = cost.plus(new Cost(0, 0, piece.bytes(), host.nanos() - start));
        }
        return new Outcome(cost, divergence);
    }

    /** R15: returns what differs from the first run, or nothing. */
    private String runAgain(Piece piece) {
        Lineage lineage = Lineage.of(piece);
        long epoch = piece.id().to();
        Program program = Objects.requireNonNull(programs.get(lineage.jobVersion()));
        var task = new Program.Task(
                replica.rows, lineage.updates().stream().map(LogEntry::body).toList());
        List<Long> digests = program.replay(epoch, lineage.timeMillis(), task, inputs);
        replica.ledger.add(RequestLedger.Applied.of(lineage.updates()));
        replica.ledger.expire(epoch);
        for (int table = 0; table < lineage.digests().size(); table++) {
            if (!lineage.digests().get(table).equals(digests.get(table))) {
                return "the job is not deterministic: table '%s', partition %d, epoch %d replayed to another digest; run accept-replay to go on with the replayed rows"
                        .formatted(catalog.tables().get(table).name(), replica.partition(), epoch);
            }
        }
        return "";
    }
}
