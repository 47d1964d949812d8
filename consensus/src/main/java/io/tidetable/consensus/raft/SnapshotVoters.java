package io.tidetable.consensus.raft;

import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.RaftServer;

/** A snapshot comes with its sender's newest voters. Ratis takes those as they are, even if it turns the snapshot down. */
final class SnapshotVoters {
    private SnapshotVoters() {}

    /** The request, with only such voters as the receiver may take. */
    static InstallSnapshotRequestProto vetted(InstallSnapshotRequestProto request, RaftServer.Division receiver) {
        long covered = request.getSnapshotChunk().getTermIndex().getIndex();
        if (request.getLeaderTerm() < receiver.getInfo().getCurrentTerm()
                || covered <= receiver.getRaftLog().getLastCommittedIndex())
            return request.toBuilder().clearLastRaftConfigurationLogEntryProto().build();

        LogEntryProto newest = request.getLastRaftConfigurationLogEntryProto();
        RaftConfigurationProto voters = newest.getConfigurationEntry();
        if (voters.getOldPeersCount() == 0 || newest.getIndex() <= covered) return request;
        // A change must come through the log, where OpeningEntry looks for it. Until then the old side holds.
        return request.toBuilder()
                .setLastRaftConfigurationLogEntryProto(newest.toBuilder()
                        .setIndex(covered)
                        .setConfigurationEntry(
                                RaftConfigurationProto.newBuilder().addAllPeers(voters.getOldPeersList())))
                .build();
    }
}
