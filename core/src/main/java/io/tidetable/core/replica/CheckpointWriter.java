package io.tidetable.core.replica;

import io.tidetable.core.idempotency.FingerprintCursor;
import io.tidetable.core.idempotency.IdSlice;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.wire.frame.FingerprintPage;
import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Cuts one checkpoint into chunks, each with three sections: request ids, rows, and in a base a {@link FingerprintPage}. The chunks
 * of 0.6.0 and earlier releases have only the first two.
 */
final class CheckpointWriter {
    private final Decision.Checkpoint checkpoint;
    private final long since;
    private final Rows.Cursor rows;
    private final byte[] opening;
    private final List<IdSlice> slices;
    private final Iterator<IdSlice> requests;
    private final FingerprintCursor fingerprints;
    private int part;

    /** Call once the replica has pinned an epoch at which it is as of its head. */
    CheckpointWriter(Replica replica, Decision.Checkpoint checkpoint, long since) {
        this.checkpoint = checkpoint;
        this.since = since;
        rows = replica.rows.checkpoint(since, replica.pinned);
        opening = replica.idempotency().opening();
        slices = replica.idempotency().slicesAfter(since);
        requests = slices.iterator();
        fingerprints = new FingerprintCursor(replica.idempotency.fingerprints());
        if (checkpoint.base()) replica.idempotency.baseBegins();
    }

    /**
     * Call on the protocol thread, which is the only one to read fingerprints. The task is for a worker, and must end before the next
     * call. It gives nothing if the replica has been closed.
     */
    Supplier<Optional<HistoryChunk>> next(int bytes) {
        byte[] page = hasFingerprintsLeft() ? fingerprints.next() : new byte[0];
        return () -> part(bytes, page);
    }

    private boolean hasFingerprintsLeft() {
        return checkpoint.base() && !fingerprints.done();
    }

    private Optional<HistoryChunk> part(int bytes, byte[] page) {
        try {
            var ids = new ByteArrayOutputStream();
            if (part == 0) ids.writeBytes(opening);
            while (requests.hasNext() && ids.size() < bytes)
                try (IdSlice slice = requests.next()) {
                    ids.writeBytes(slice.encode(since));
                }
            byte[] chunk = rows.done() ? new byte[0] : rows.next(bytes);
            var id = new ChunkId(
                    checkpoint.partition(),
                    checkpoint.term(),
                    ChunkId.Kind.CHECKPOINT,
                    since,
                    checkpoint.epoch(),
                    part++,
                    rows.done() && !requests.hasNext() && !hasFingerprintsLeft());
            return Optional.of(new HistoryChunk(id, List.of(ids.toByteArray(), chunk, page)));
        } catch (Rows.GoneException | IdSlice.ClosedException closed) {
            return Optional.empty();
        }
    }

    /** Call when the checkpoint has ended or been abandoned. A task that is still running then gives nothing. */
    void close() {
        slices.forEach(IdSlice::close);
    }

    static void restoreRequestIds(HistoryChunk part, Replica replica, long nowMillis) {
        List<byte[]> sections = part.sections();
        if (part.id().part() == 0) replica.idempotency.restoreOpening(sections.get(0), nowMillis);
        if (sections.size() == 2) {
            replica.idempotency.restoreReleased(sections.get(0), nowMillis);
            return;
        }
        if (sections.get(2).length > 0) replica.idempotency.fingerprints().restore(sections.get(2));
        replica.idempotency.restore(sections.get(0));
        replica.expireLoadedIds.run();
    }

    static byte[] rowsOf(HistoryChunk part) {
        return part.sections().get(1);
    }
}
