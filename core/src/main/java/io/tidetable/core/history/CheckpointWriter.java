package io.tidetable.core.history;

import io.tidetable.core.keys.Fingerprints;
import io.tidetable.core.port.Piece;
import io.tidetable.core.port.PieceId;
import io.tidetable.core.port.Rows;
import io.tidetable.core.state.Decision;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FingerprintPage;
import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Cuts one checkpoint into pieces, each with three sections: request ids, rows, and in a base a {@link FingerprintPage}. The pieces
 * of 0.6.0 and earlier releases have only the first two.
 */
final class CheckpointWriter {
    private final Decision.Checkpoint checkpoint;
    private final long since;
    private final Rows.Cursor rows;
    private final Iterator<RequestLedger.Slice> requests;
    private final Fingerprints fingerprints;
    private long position;
    private int part;

    /** Call once the replica has pinned an epoch at which it is as of its head. */
    CheckpointWriter(Replica replica, Decision.Checkpoint checkpoint, long since) {
        this.checkpoint = checkpoint;
        this.since = since;
        rows = replica.rows.checkpoint(since, replica.pinned);
        requests = replica.ledger().slices().iterator();
        fingerprints = replica.ledger.fingerprints();
        position = checkpoint.base() ? 0 : FingerprintPage.END;
        if (checkpoint.base()) replica.ledger.baseBegins();
    }

    /**
     * Call on the protocol thread, which is the only one to read fingerprints. The task is for a worker, and must end before the next
     * call. It gives nothing if the replica has been closed.
     */
    Supplier<Optional<Piece>> next(int bytes) {
        if (position == FingerprintPage.END) return () -> piece(bytes, new byte[0]);
        FingerprintPage page = fingerprints.page(position);
        position = page.next();
        return () -> piece(bytes, page.bytes());
    }

    private Optional<Piece> piece(int bytes, byte[] page) {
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
                    rows.done() && !requests.hasNext() && position == FingerprintPage.END);
            return Optional.of(new Piece(id, List.of(ids.toByteArray(), chunk, page)));
        } catch (Rows.GoneException closed) {
            return Optional.empty();
        }
    }

    static void restoreRequestIds(Piece piece, Replica replica, long nowMillis) {
        List<byte[]> sections = piece.sections();
        if (sections.size() == 2) {
            replica.ledger.restoreReleased(sections.get(0), nowMillis);
            return;
        }
        if (sections.get(2).length > 0) replica.ledger.fingerprints().restore(sections.get(2));
        replica.ledger.restore(sections.get(0));
    }

    static void restoreRows(Piece piece, Replica replica, Catalog catalog) {
        byte[] chunk = piece.sections().get(1);
        if (chunk.length > 0) replica.rows.restore(catalog, piece.id().to(), chunk);
    }
}
