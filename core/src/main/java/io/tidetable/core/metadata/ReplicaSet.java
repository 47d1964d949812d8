package io.tidetable.core.metadata;

import io.tidetable.core.spi.cluster.Peer;
import java.util.List;

/** The three incarnations that keep a partition during one term: its owner, then its followers. Term 0 has none, and a development server has only the owner. */
public record ReplicaSet(long term, List<Peer> peers) {
    public static final int SIZE = 3;
    static final ReplicaSet NONE = new ReplicaSet(0, List.of());

    public Peer owner() {
        return peers.getFirst();
    }

    public boolean ownedBy(Peer peer) {
        return term > 0 && owner().incarnation() == peer.incarnation();
    }

    public List<String> names() {
        String[] names = new String[peers.size()];
        for (int place = 0; place < names.length; place++)
            names[place] = peers.get(place).name();
        return List.of(names);
    }
}
