package io.tidetable.core.history;

import io.tidetable.core.port.Piece;
import io.tidetable.core.port.PieceId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** The lineage that has reached a standby and is not folded yet. An epoch's parts come in order, over one link. */
final class Arrivals {

    private final List<Piece> pieces = new ArrayList<>(2);

    void add(Piece piece) {
        pieces.add(piece);
    }

    /** Forgets the lineage of those epochs, and returns its bytes. */
    long drop(LongPredicate epochs) {
        long bytes = 0;
        for (int i = pieces.size() - 1; i >= 0; i--) {
            if (epochs.test(pieces.get(i).id().to())) bytes += pieces.remove(i).bytes();
        }
        return bytes;
    }

    /** All parts of an epoch that follows that head, or none. */
    List<Piece> after(long head) {
        for (Piece last : pieces) {
            PieceId id = last.id();
            if (!id.last() || id.from() != head) continue;
            List<Piece> parts = new ArrayList<>(id.part() + 1);
            for (Piece part : pieces) if (part.id().to() == id.to()) parts.add(part);
            if (parts.size() == id.part() + 1) return parts;
        }
        return List.of();
    }
}
