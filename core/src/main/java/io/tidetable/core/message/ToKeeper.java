package io.tidetable.core.message;

import io.tidetable.core.port.Piece;
import io.tidetable.core.port.PieceId;
import io.tidetable.core.port.PieceStore;
import io.tidetable.wire.Tag;
import java.util.List;

/** Messages that move lineage and checkpoints. Answers repeat the ticket. */
public sealed interface ToKeeper extends Message {
    sealed interface Response extends ToKeeper {
        long ticket();
    }

    @Tag(0x08c1)
    record Store(long ticket, List<Piece> pieces) implements ToKeeper {}

    @Tag(0x0fc3)
    record Stored(long ticket) implements Response {}

    @Tag(0xdda3)
    record ListPieces(long ticket, int partition) implements ToKeeper {}

    @Tag(0x393c)
    record Inventory(long ticket, List<PieceStore.Held> held) implements Response {}

    @Tag(0x169a)
    record Fetch(long ticket, List<PieceId> ids) implements ToKeeper {}

    /** Those of the pieces that were held and intact. */
    @Tag(0xe4b9)
    record Fetched(long ticket, List<Piece> pieces) implements Response {}
}
