package io.tidetable.control.raft;

import io.tidetable.control.seats.Roster;
import io.tidetable.control.seats.Seat;
import io.tidetable.control.seats.View;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.util.ProtoUtils;

/** Seats and groups in Ratis's terms. A peer's id is the node's name and the seat's id. */
final class Members {
    private Members() {}

    static RaftPeerId id(Seat seat) {
        return RaftPeerId.valueOf(seat.node() + "#" + Long.toHexString(seat.id()));
    }

    static RaftGroupId group(View view) {
        return RaftGroupId.valueOf(new UUID(view.cluster(), view.generation()));
    }

    static List<RaftPeer> peers(List<Seat> seats) {
        return seats.stream()
                .map(seat -> RaftPeer.newBuilder()
                        .setId(id(seat))
                        .setAddress(seat.address())
                        .build())
                .toList();
    }

    static Roster roster(RaftConfiguration configuration) {
        return new Roster(seats(configuration.getCurrentPeers()), seats(configuration.getPreviousPeers()));
    }

    static Roster roster(RaftConfigurationProto configuration) {
        return new Roster(
                seats(ProtoUtils.toRaftPeers(configuration.getPeersList())),
                seats(ProtoUtils.toRaftPeers(configuration.getOldPeersList())));
    }

    private static List<Seat> seats(Collection<RaftPeer> peers) {
        return peers.stream().map(Members::seat).toList();
    }

    private static Seat seat(RaftPeer peer) {
        String id = peer.getId().toString();
        int mark = id.lastIndexOf('#');
        return new Seat(id.substring(0, mark), peer.getAddress(), Long.parseUnsignedLong(id.substring(mark + 1), 16));
    }
}
