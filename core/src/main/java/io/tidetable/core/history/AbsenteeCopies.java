package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import io.tidetable.core.port.Peer;
import io.tidetable.core.port.Piece;
import io.tidetable.core.state.StandIn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends new pieces to the nodes that are passed over too, as a fourth copy that nothing waits for. A node that has kept up
 * with them is whole when it returns, and needs no repair. One that falls far behind is sent no more, and is repaired.
 */
final class AbsenteeCopies {
    private static final int MOST_UNCONFIRMED_CHUNKS = 64;

    interface Sender {
        void store(Peer peer, List<Piece> pieces, Runnable synced);
    }

    private final Context context;
    private final Sender sender;
    private final Map<Peer, Long> unconfirmedBytes = new HashMap<>();

    AbsenteeCopies(Context context, Sender sender) {
        this.context = context;
        this.sender = sender;
    }

    void send(List<Piece> pieces) {
        Map<Peer, List<Piece>> byPeer = new LinkedHashMap<>();
        for (Piece piece : pieces) {
            for (StandIn standIn : context.state().standIns(piece.id().partition()))
                byPeer.computeIfAbsent(standIn.absentee(), _ -> new ArrayList<>())
                        .add(piece);
        }
        unconfirmedBytes.keySet().removeIf(peer -> !context.state().isMember(peer));
        byPeer.forEach(this::send);
    }

    private void send(Peer absentee, List<Piece> pieces) {
        long limit = (long) MOST_UNCONFIRMED_CHUNKS * context.tuning().chunkBytes();
        if (unconfirmedBytes.getOrDefault(absentee, 0L) > limit) return;
        long bytes = pieces.stream().mapToLong(Piece::bytes).sum();
        unconfirmedBytes.merge(absentee, bytes, Long::sum);
        sender.store(absentee, pieces, () -> unconfirmedBytes.merge(absentee, -bytes, Long::sum));
    }
}
