package io.tidetable.control.raft;

import io.tidetable.control.Lines;
import io.tidetable.control.net.Dialer;
import io.tidetable.control.net.Kind;
import io.tidetable.control.seats.Position;
import io.tidetable.control.seats.Roster;
import io.tidetable.control.seats.Seat;
import io.tidetable.control.seats.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.util.ProtoUtils;

/** One real server, whose peers a test plays. */
final class PlayedGroup {
    static final List<Seat> SEATS = IntStream.rangeClosed(1, 6)
            .mapToObj(number -> new Seat("n" + number, "n" + number + ".invalid:7400", number))
            .toList();
    static final Seat SELF = SEATS.get(0);
    static final Seat LEADER = SEATS.get(1);
    static final Seat RIVAL = SEATS.get(2);
    static final Seat NEWCOMER = SEATS.get(5);
    static final Roster FOUNDERS = Roster.of(SEATS.subList(0, 5));

    /** The newcomer is taking the rival's place. */
    static final Roster CHANGING =
            new Roster(SEATS.stream().filter(seat -> !seat.equals(RIVAL)).toList(), FOUNDERS.seats());

    static final TermIndexProto BASE =
            TermIndexProto.newBuilder().setTerm(1).setIndex(1).build();
    private static final View GROUP = new View(7, Position.base(1), FOUNDERS);

    final Voter voter;
    final Leadership leadership = new Leadership();

    /** The files that a power cut would leave in the folder of segments. */
    final Set<Path> syncedNames = ConcurrentHashMap.newKeySet();

    private final Path folder;

    PlayedGroup(Path folder, Dialer peers) throws IOException {
        this.folder = folder;
        var shared = new RatisHost.Shared(
                Lines::new, leadership, peers, () -> {}, synced -> syncedNames.addAll(CheckedFile.list(synced)));
        voter = new Voter(SELF, GROUP, Optional.of(new byte[0]), folder, shared);
    }

    /** Appends these seats after the base, and does not commit them. */
    AppendResult append(long term, Roster roster) throws IOException {
        return append(List.of(entry(term, roster)), BASE.getIndex());
    }

    /** As the leader of the last entry's term, after the base. */
    AppendResult append(List<LogEntryProto> entries, long committed) throws IOException {
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(from(LEADER))
                .setLeaderTerm(entries.getLast().getTerm())
                .setPreviousLog(BASE)
                .setLeaderCommit(committed)
                .addAllEntries(entries);
        return AppendEntriesReplyProto.parseFrom(
                        voter.handle(Kind.APPEND, request.build().toByteArray()))
                .getResult();
    }

    StoredLog stored() throws IOException {
        return new StoredLog(folder);
    }

    Path segment(String name) throws IOException {
        return CheckedFile.list(RatisSettings.logFolder(folder)).getFirst().resolve("current", name);
    }

    /** The one after the base. */
    static LogEntryProto entry(long term, Roster roster) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(BASE.getIndex() + 1)
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addAllPeers(ProtoUtils.toRaftPeerProtos(Members.peers(roster.seats())))
                        .addAllOldPeers(ProtoUtils.toRaftPeerProtos(Members.peers(roster.former()))))
                .build();
    }

    static RaftRpcRequestProto from(Seat sender) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(Members.id(sender).toByteString())
                .setReplyId(Members.id(SELF).toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(Members.group(GROUP)))
                .build();
    }
}
