package io.tidetable.core.message;

import io.tidetable.core.port.Piece;
import io.tidetable.core.port.PieceId;
import io.tidetable.core.port.PieceStore;
import java.util.List;

/** Messages that move lineage and checkpoints. Answers repeat the ticket. */
public sealed interface ToKeeper extends Message {
    sealed interface Response extends ToKeeper {
        long ticket();
    }

    record Store(long ticket, List<Piece> pieces) implements ToKeeper {}

    record Stored(long ticket) implements Response {}

    record ListPieces(long ticket, int partition) implements ToKeeper {}

    record Inventory(long ticket, List<PieceStore.Held> held) implements Response {}

    record Fetch(long ticket, List<PieceId> ids) implements ToKeeper {}

    /** Those of the pieces that were held and intact. */
    record Fetched(long ticket, List<Piece> pieces) implements Response {}
}
