package io.tidetable.consensus.raft;

import io.tidetable.consensus.voters.Position;
import io.tidetable.consensus.voters.View;
import io.tidetable.consensus.voters.VoterSet;
import io.tidetable.core.spi.cluster.ControlLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ratis's state machine: applies committed records to the machine, passes them on, and takes snapshots. */
final class AppliedLog extends BaseStateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(AppliedLog.class);
    private static final long SNAPSHOT_AFTER_BYTES = 8 << 20;
    private static final long SNAPSHOT_AFTER_ENTRIES = 4096;

    private final View group;
    private final ControlLog.Machine machine;
    private final Snapshots snapshots;
    private final SegmentNames segments;
    private final Leadership leadership;
    private final Runnable onChange;
    private final Runnable silence;

    // Only Ratis's applying thread touches these.
    private Fragments fragments = new Fragments();
    private VoterSet voterSet = VoterSet.NONE;
    private long bytesUntilSnapshot;
    private long snapshotIndex;
    private boolean large;

    /** A later snapshot from elsewhere cancels it, since only the newest may be written. */
    private @Nullable CompletableFuture<Snapshots.Snapshot> encoding;

    private volatile View configuration = View.NONE;
    private volatile boolean paused;
    private volatile boolean stopped;

    /** @param silence cuts this voter off from its peers */
    AppliedLog(
            View group,
            ControlLog.Machine machine,
            Snapshots snapshots,
            SegmentNames segments,
            Leadership leadership,
            Runnable silence,
            Runnable onChange) {
        this.group = group;
        this.machine = machine;
        this.snapshots = snapshots;
        this.segments = segments;
        this.leadership = leadership;
        this.silence = silence;
        this.onChange = onChange;
    }

    /** The newest stable configuration that is known here to be committed. */
    View configuration() {
        return configuration;
    }

    boolean stopped() {
        return stopped;
    }

    /**
     * Makes sure that the listener has a session of this term, or none if null. It begins between two records, so that
     * the listener misses none and gets none twice.
     */
    synchronized void lead(Leadership.@Nullable Session session) {
        if (stopped) return;
        if (session == null || getLastAppliedTermIndex().getTerm() != session.term) leadership.end();
        else {
            leadership.endUnless(session.term);
            if (leadership.awaitsSession()) leadership.begin(session, machine.copy());
        }
    }

    /** The listener hears nothing more from this voter. */
    synchronized void stop() {
        if (!stopped) leadership.end();
        stopped = true;
    }

    synchronized void restore(Snapshots.Snapshot snapshot) {
        encoding = null;
        machine.restore(snapshot.state());
        fragments = new Fragments();
        voterSet = snapshot.view().voterSet();
        Position at = snapshot.view().at();
        setLastAppliedTermIndex(TermIndex.valueOf(at.term(), at.index()));
        snapshotTaken(snapshot);
        configuration = snapshot.configuration();
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        apply(transaction.getLogEntry());
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /** Unlike {@code notifyConfigurationChanged}, this is called for committed entries only. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        try {
            apply(getServer().join().getDivision(getGroupId()).getRaftLog().get(index));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        onChange.run();
    }

    private synchronized void apply(LogEntryProto entry) {
        // A leader counts its own copy among the three, and nobody hears of the commit before this.
        try {
            if (!stopped) segments.sync();
        } catch (IOException e) {
            fail(e);
        }
        if (entry.hasConfigurationEntry()) {
            voterSet = Members.voterSet(entry.getConfigurationEntry());
            if (voterSet.stable()) configuration = view(TermIndex.valueOf(entry));
        }
        fragments.add(entry).ifPresent(record -> {
            machine.apply(record);
            if (!stopped) leadership.committed(entry.getTerm(), record);
        });
        bytesUntilSnapshot -= entry.getSerializedSize();
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    }

    @Override
    public long takeSnapshot() {
        Snapshots.Snapshot snapshot = nextSnapshot();
        if (snapshot == null) return RaftLog.INVALID_LOG_INDEX;
        try {
            snapshots.write(snapshot);
        } catch (IOException e) {
            fail(e);
            return RaftLog.INVALID_LOG_INDEX;
        }
        snapshotTaken(snapshot);
        return snapshotIndex;
    }

    /** No record is applied while this thread works, and so no epoch commits. So another thread encodes a large state, from a copy. */
    private synchronized Snapshots.@Nullable Snapshot nextSnapshot() {
        if (stopped) return null;
        CompletableFuture<Snapshots.Snapshot> begun = encoding;
        if (begun != null) {
            if (!begun.isDone()) return null;
            encoding = null;
            return begun.join();
        }
        TermIndex last = getLastAppliedTermIndex();
        boolean due = bytesUntilSnapshot <= 0 || last.getIndex() - snapshotIndex >= SNAPSHOT_AFTER_ENTRIES;
        if (!due || !fragments.betweenRecords()) return null;
        View at = view(last);
        View stable = configuration;
        if (!large) return new Snapshots.Snapshot(at, stable, machine.snapshot());
        ControlLog.Machine copy = machine.copy();
        encoding = CompletableFuture.supplyAsync(
                () -> new Snapshots.Snapshot(at, stable, copy.snapshot()),
                task -> Thread.ofPlatform().name("control-snapshot").daemon().start(task));
        return null;
    }

    /** Replaces the stored snapshot with one from memory. Not while a leader's snapshot may be arriving. */
    synchronized void rewriteSnapshot() throws IOException {
        if (stopped || paused || !fragments.betweenRecords()) return;
        encoding = null;
        snapshots.write(new Snapshots.Snapshot(view(getLastAppliedTermIndex()), configuration, machine.snapshot()));
    }

    @Override
    public void pause() {
        paused = true;
    }

    @Override
    public void reinitialize() throws IOException {
        paused = false;
        restore(snapshots.read().orElseThrow(() -> new IOException("the leader's snapshot is damaged")));
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pending) {
        onChange.run();
    }

    /** Ratis says so only after {@link #notifyTermIndexUpdated} has told of the term's first entry. */
    @Override
    public void notifyLeaderReady() {
        onChange.run();
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        fail(cause);
    }

    /** Ratis keeps an entry that it could not write in its cache, and would acknowledge it when the leader tries again. */
    private void fail(Throwable cause) {
        silence.run();
        if (!stopped) LOG.warn("the control log cannot be written: {}", cause.toString());
        stop();
        onChange.run();
    }

    private void snapshotTaken(Snapshots.Snapshot snapshot) {
        snapshotIndex = snapshot.view().at().index();
        large = snapshot.state().length > SNAPSHOT_AFTER_BYTES;
        bytesUntilSnapshot = Math.max(SNAPSHOT_AFTER_BYTES, snapshot.state().length);
    }

    private View view(TermIndex at) {
        return new View(group.cluster(), new Position(group.quorumId(), at.getTerm(), at.getIndex()), voterSet);
    }
}
