package io.tidetable.consensus.raft;

import io.tidetable.consensus.voters.View;
import io.tidetable.consensus.voters.Voter;
import io.tidetable.consensus.voters.VoterSet;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.util.ProtoUtils;

/** Voters and groups in Ratis's terms. A peer's id is the node's name and the voter's id. */
final class Members {
    private Members() {}

    static RaftPeerId id(Voter voter) {
        return RaftPeerId.valueOf(voter.node() + "#" + Long.toHexString(voter.id()));
    }

    static RaftGroupId group(View view) {
        return RaftGroupId.valueOf(new UUID(view.cluster(), view.quorumId()));
    }

    static List<RaftPeer> peers(List<Voter> voters) {
        return voters.stream()
                .map(voter -> RaftPeer.newBuilder()
                        .setId(id(voter))
                        .setAddress(voter.address())
                        .build())
                .toList();
    }

    static VoterSet voterSet(RaftConfiguration configuration) {
        return new VoterSet(voters(configuration.getCurrentPeers()), voters(configuration.getPreviousPeers()));
    }

    static VoterSet voterSet(RaftConfigurationProto configuration) {
        return new VoterSet(
                voters(ProtoUtils.toRaftPeers(configuration.getPeersList())),
                voters(ProtoUtils.toRaftPeers(configuration.getOldPeersList())));
    }

    private static List<Voter> voters(Collection<RaftPeer> peers) {
        return peers.stream().map(Members::voter).toList();
    }

    private static Voter voter(RaftPeer peer) {
        String id = peer.getId().toString();
        int mark = id.lastIndexOf('#');
        return new Voter(id.substring(0, mark), peer.getAddress(), Long.parseUnsignedLong(id.substring(mark + 1), 16));
    }
}
