package io.tidetable.consensus.raft;

import java.io.IOException;
import java.lang.reflect.Method;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * A new leader opens its term with an entry of its voters, and Ratis leaves out the old side of a change that is under way.
 * Until that change has committed, the old voters may not know of it, and could elect a second leader among themselves.
 * So the entry is written again with both sides, and Ratis ends the change as usual once it commits.
 */
final class OpeningEntry {
    private OpeningEntry() {}

    /** Call it as Ratis takes new voters: it then holds the server's lock, and has not yet sent the entry. */
    static void keepBothSides(RaftServer.Division division) {
        RaftConfiguration voters = division.getRaftConf();
        if (!division.getInfo().isLeader() || !voters.getPreviousPeers().isEmpty()) return;
        RaftLog log = division.getRaftLog();
        long opening = voters.getLogEntryIndex();
        try {
            for (long index = opening - 1; index > log.getLastCommittedIndex(); index--) {
                LogEntryProto earlier = log.get(index);
                if (!earlier.hasConfigurationEntry()) continue;
                if (earlier.getConfigurationEntry().getOldPeersCount() > 0) {
                    replace(
                            division,
                            log.get(opening).toBuilder()
                                    .setConfigurationEntry(earlier.getConfigurationEntry())
                                    .build());
                }
                return;
            }
        } catch (IOException | ReflectiveOperationException e) {
            throw new IllegalStateException("cannot open the term with both sides of its change of voters", e);
        }
    }

    private static void replace(RaftServer.Division division, LogEntryProto entry) throws ReflectiveOperationException {
        // Awaited, so that the sync of the first entry cannot count for the second.
        division.getRaftLog().truncate(entry.getIndex()).join();
        var _ = division.getRaftLog().appendEntry(entry);
        // Ratis has no public call to take voters from an entry.
        Object state = method(division, "getState").invoke(division);
        method(state, "updateConfiguration", List.class).invoke(state, List.of(entry));
    }

    static Method method(Object owner, String name, Class<?>... parameters) throws NoSuchMethodException {
        Method method = owner.getClass().getDeclaredMethod(name, parameters);
        method.setAccessible(true);
        return method;
    }
}
