package io.tidetable.core.history;

import io.tidetable.core.port.Piece;
import io.tidetable.core.port.PieceId;
import io.tidetable.core.port.Rows;
import io.tidetable.core.state.Decision;
import io.tidetable.wire.Catalog;
import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Cuts one checkpoint into pieces, each with two sections: request ids, and rows. It runs on workers, one call at a time. */
final class CheckpointWriter {
    private final Decision.Checkpoint checkpoint;
    private final long since;
    private final Rows.Cursor rows;
    private final Iterator<RequestLedger.Slice> requests;
    private int part;

    /** Call once the replica has pinned an epoch at which it is as of its head. */
    CheckpointWriter(Replica replica, Decision.Checkpoint checkpoint, long since) {
        this.checkpoint = checkpoint;
        this.since = since;
        rows = replica.rows.checkpoint(since, replica.pinned);
        requests = replica.ledger().slices().iterator();
    }

    /** Empty if the replica has been closed. */
    Optional<Piece> next(int bytes) {
        try {
            var ids = new ByteArrayOutputStream();
            while (requests.hasNext() && ids.size() < bytes)
                ids.writeBytes(requests.next().encode(since));
            byte[] chunk = rows.done() ? new byte[0] : rows.next(bytes);
            var id = new PieceId(
                    checkpoint.partition(),
                    checkpoint.term(),
                    PieceId.Kind.CHECKPOINT,
                    since,
                    checkpoint.epoch(),
                    part++,
                    rows.done() && !requests.hasNext());
            return Optional.of(new Piece(id, List.of(ids.toByteArray(), chunk)));
        } catch (Rows.GoneException closed) {
            return Optional.empty();
        }
    }

    static void restoreRequestIds(Piece piece, Replica replica) {
        replica.ledger.restore(piece.sections().get(0));
    }

    static void restoreRows(Piece piece, Replica replica, Catalog catalog) {
        byte[] chunk = piece.sections().get(1);
        if (chunk.length > 0) replica.rows.restore(catalog, piece.id().to(), chunk);
    }
}
