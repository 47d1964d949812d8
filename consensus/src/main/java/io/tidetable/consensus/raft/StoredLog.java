package io.tidetable.consensus.raft;

import io.tidetable.consensus.voters.Position;
import io.tidetable.consensus.voters.View;
import io.tidetable.consensus.voters.VoterSet;
import io.tidetable.core.spi.cluster.ControlLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;

/**
 * What can be read of a voter: its snapshot, and the unbroken entries after it. Nothing is changed.
 *
 * <p>An unreadable tail of the last segment is what a power cut leaves, so it counts as never written.
 */
final class StoredLog {
    private final List<LogEntryProto> tail = new ArrayList<>();
    private final List<String> unreadable = new ArrayList<>();
    private byte[] state = new byte[0];
    private View end = View.NONE;
    private VoterSet voterSet = VoterSet.NONE;
    private boolean intact = true;

    StoredLog(Path voterFolder) throws IOException {
        Snapshots snapshots = new Snapshots(voterFolder);
        List<LogSegmentPath> segments = segments(voterFolder);
        Snapshots.Snapshot snapshot = snapshots.read().orElse(null);
        if (snapshot == null) {
            intact = segments.isEmpty() && snapshots.files().isEmpty();
            return;
        }
        state = snapshot.state();
        end = snapshot.view();
        voterSet = end.voterSet();
        for (LogSegmentPath segment : segments) {
            // A disk that cannot be read at all is a fault to wait out, not damage.
            Files.newInputStream(segment.getPath()).close();
            try {
                LogSegment.readSegmentFile(
                        segment.getPath().toFile(),
                        segment.getStartEnd(),
                        RatisSettings.MAX_ENTRY_BYTES,
                        RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
                        null,
                        this::add);
            } catch (IOException | RuntimeException e) {
                unreadable.add(segment.getPath() + " (" + e + ")");
            }
            String name = segment.getPath().getFileName().toString();
            boolean closed = !name.contains("inprogress");
            if (closed
                    && Long.parseLong(name.substring(name.lastIndexOf('-') + 1))
                            > end.at().index()) intact = false;
        }
    }

    View end() {
        return end;
    }

    /** The segments that could not be read to their ends. */
    List<String> unreadable() {
        return unreadable;
    }

    boolean intact() {
        return intact;
    }

    /** Brings the machine to the state after every entry. */
    void applyTo(ControlLog.Machine machine) {
        machine.restore(state);
        Fragments fragments = new Fragments();
        tail.forEach(entry -> fragments.add(entry).ifPresent(machine::apply));
    }

    private void add(LogEntryProto entry) {
        Position at = end.at();
        if (entry.getIndex() > at.index() + 1) intact = false;
        // An older term is a deposed leader's tail, left behind by an installed snapshot.
        if (entry.getIndex() != at.index() + 1 || entry.getTerm() < at.term()) return;
        tail.add(entry);
        VoterSet before = voterSet;
        if (entry.hasConfigurationEntry()) voterSet = Members.voterSet(entry.getConfigurationEntry());
        // A log that ends with a term's first entry may have lost power before OpeningEntry put the old side back.
        boolean oldSideInDoubt = entry.getTerm() > at.term() && !before.stable() && voterSet.stable();
        end = new View(
                end.cluster(),
                new Position(at.quorumId(), entry.getTerm(), entry.getIndex()),
                oldSideInDoubt ? before : voterSet);
    }

    private static List<LogSegmentPath> segments(Path voterFolder) throws IOException {
        List<LogSegmentPath> segments = new ArrayList<>();
        for (Path group : CheckedFile.list(RatisSettings.logFolder(voterFolder))) {
            for (Path file : CheckedFile.list(RatisSettings.segmentFolder(group)))
                Optional.ofNullable(LogSegmentPath.matchLogSegment(file)).ifPresent(segments::add);
        }
        segments.sort(Comparator.comparing(LogSegmentPath::getStartEnd));
        return segments;
    }
}
