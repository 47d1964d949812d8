package io.tidetable.consensus.raft;

import io.tidetable.consensus.net.Kind;
import io.tidetable.consensus.voters.View;
import io.tidetable.consensus.voters.Voter;
import io.tidetable.consensus.voters.VoterHost;
import io.tidetable.consensus.voters.VoterSet;
import io.tidetable.core.spi.cluster.LeadDeadline;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.JavaUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One Ratis server, for the life of one voter. */
final class VoterServer {
    private static final Logger LOG = LoggerFactory.getLogger(VoterServer.class);
    /** After this long without a majority a leader stops acting as one, whatever Ratis has noticed. */
    private static final Duration SILENCE = Duration.ofSeconds(1);
    /** A leader that reaches its followers but applies nothing for this long has a stuck disk. */
    private static final Duration STALL = Duration.ofSeconds(4);

    private static final Duration WATCH_INTERVAL = Duration.ofMillis(250);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_QUEUED = 256;

    private final Voter self;
    private final RaftGroupId groupId;
    private final Leadership leadership;
    private final RaftLinks links;
    private final AppliedLog applied;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final Elections elections;
    private final LeadConfirmations confirmations;
    private final LeadDeadline deadline = new LeadDeadline();
    private final ClientId clientId = ClientId.randomId();
    private final Semaphore roleChanged = new Semaphore(0);
    /** Ratis's asynchronous calls block until the request is appended, so they get a thread. */
    private final ExecutorService requests = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MAX_QUEUED),
            Thread.ofPlatform().daemon().name("control-requests").factory(),
            new ThreadPoolExecutor.AbortPolicy());

    private volatile CompletableFuture<Boolean> reconfiguration = CompletableFuture.completedFuture(true);
    private volatile CompletableFuture<Boolean> handover = CompletableFuture.completedFuture(true);

    /** @param image the state that a founder starts from; absent for a voter that the leader will fill */
    VoterServer(Voter self, View group, Optional<byte[]> image, Path folder, RatisHost.Shared shared)
            throws IOException {
        this.self = self;
        this.groupId = Members.group(group);
        this.leadership = shared.leadership();
        Snapshots snapshots = new Snapshots(folder);
        Path root = RatisSettings.logFolder(folder).resolve(groupId.getUuid().toString());
        var segments = new SegmentNames(RatisSettings.segmentFolder(root), shared.folderSync());
        this.links = new RaftLinks(self, shared.dialer(), snapshots, segments);
        this.applied =
                new AppliedLog(group, shared.machines().get(), snapshots, segments, leadership, links::close, () -> {
                    roleChanged.release();
                    shared.onChange().run();
                });
        if (image.isPresent()) {
            Snapshots.Snapshot first = new Snapshots.Snapshot(group, View.NONE, image.get());
            snapshots.write(first);
            applied.restore(first);
        }
        List<Voter> peers = image.isPresent() ? group.voterSet().voters() : List.of();
        this.server = RaftServer.newBuilder()
                .setServerId(Members.id(self))
                .setGroup(RaftGroup.valueOf(groupId, Members.peers(peers)))
                .setOption(RaftStorage.StartupOption.FORMAT)
                .setProperties(RatisSettings.of(folder))
                .setParameters(links.asParameters())
                .setStateMachine(applied)
                .build();
        try {
            server.start();
            this.division = server.getDivision(groupId);
            for (Path made : List.of(root, RatisSettings.logFolder(folder), folder)) CheckedFile.sync(made);
        } catch (IOException | RuntimeException e) {
            stop();
            throw new IOException("cannot start a voter in " + folder + ": " + e, e);
        }
        this.elections = new Elections(self, division, links);
        this.confirmations = new LeadConfirmations(self, division, links);
        links.onTerm(confirmations::answered);
        links.onVoters(() -> OpeningEntry.keepBothSides(division));
        Thread.ofPlatform().daemon().name("control-watch").start(this::watch);
        Thread.ofPlatform().daemon().name("control-lead").start(() -> confirmations.askWhile(() -> !applied.stopped()));
    }

    byte[] handle(Kind kind, byte[] body) throws IOException {
        return kind == Kind.TERM ? links.tellTerm(body, division) : links.handle(kind, body);
    }

    VoterHost.Standing standing() {
        boolean leading = leads();
        return new VoterHost.Standing(
                division.getInfo().isAlive() && !applied.stopped(),
                leading,
                leading || links.ledWithin(SILENCE),
                voterSet(),
                applied.configuration(),
                !reconfiguration.isDone());
    }

    Voter self() {
        return self;
    }

    /** The log has been synced up to this index, and is never cut below it. */
    long storedIndex() {
        return Math.min(
                division.getInfo().getLastAppliedIndex(), division.getRaftLog().getFlushIndex());
    }

    /** A leader sends its stored snapshot to every new voter, so a damaged one would keep them all out. */
    void rewriteSnapshotIfLeading() throws IOException {
        if (division.getInfo().isLeader()) applied.rewriteSnapshot();
    }

    void reconfigure(List<Voter> voters) {
        LOG.info("{} changes the control log's voters to {}", self.node(), voters);
        var change = SetConfigurationRequest.Arguments.newBuilder()
                .setServersInNewConf(Members.peers(voters))
                .build();
        reconfiguration = submit(() -> server.setConfigurationAsync(
                new SetConfigurationRequest(clientId, server.getId(), groupId, CallId.getAndIncrement(), change)));
    }

    void resignFor(List<String> nodes) {
        List<Voter> others = voterSet().voters().stream()
                .filter(voter -> links.answeredWithin(voter, SILENCE))
                .toList();
        if (!division.getInfo().isLeader() || others.isEmpty() || !handover.isDone()) return;
        List<Voter> followers = followers(others, nodes);
        RaftPeerId follower =
                Members.id(followers.get(ThreadLocalRandom.current().nextInt(followers.size())));
        handover = submit(() -> server.transferLeadershipAsync(new TransferLeadershipRequest(
                clientId, server.getId(), groupId, CallId.getAndIncrement(), follower, SILENCE.toMillis())));
        leadership.end();
        var _ = handover.thenRun(this::nudge);
    }

    static List<Voter> followers(List<Voter> answering, List<String> wanted) {
        List<Voter> both = answering.stream()
                .filter(voter -> wanted.contains(voter.node()))
                .toList();
        return both.isEmpty() ? answering : both;
    }

    void keepLead(Duration time) {
        deadline.renew(time);
    }

    void extendLoyalty(Duration extra) {
        links.setLoyalty(Turns.loyaltyWith(extra));
    }

    void gone(String node) {
        elections.gone(node);
        nudge();
    }

    /** Looks at once whether the listener should be told that this node leads. */
    void nudge() {
        roleChanged.release();
    }

    /** Falls silent at once. Closing can hang on a failed disk, so it is awaited only for a while. */
    void stop() {
        links.close();
        applied.stop();
        requests.shutdown();
        nudge();
        Thread closer = Thread.ofPlatform().daemon().name("control-close").start(() -> IOUtils.cleanup(LOG, server));
        try {
            if (!closer.join(CLOSE_TIMEOUT)) LOG.warn("{} is slow to close", server.getId());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private VoterSet voterSet() {
        return Members.voterSet(division.getRaftConf());
    }

    /** Ratis calls a leader ready once it has applied an entry of its own term, and so all that came before. */
    private boolean leads() {
        return division.getInfo().isLeader()
                && division.getInfo().isLeaderReady()
                && voterSet().majority(voter -> voter.equals(self) || links.answeredWithin(voter, SILENCE));
    }

    private void watch() {
        DivisionInfo info = division.getInfo();
        long lastApplied = -1;
        long progressNanos = System.nanoTime();
        long lookedNanos = progressNanos;
        try {
            while (!applied.stopped()) {
                long term = info.getCurrentTerm();
                boolean leads = leads() && info.getCurrentTerm() == term && handover.isDone();
                applied.lead(leads ? new Leadership.Session(term, this::propose, confirmations::confirmedNanos) : null);

                long index = info.getLastAppliedIndex();
                if (!leads
                        || index != lastApplied
                        || index + 1 >= division.getRaftLog().getNextIndex()) progressNanos = System.nanoTime();
                else if (System.nanoTime() - progressNanos > STALL.toNanos()) resignFor(List.of());
                lastApplied = index;

                long now = System.nanoTime();
                watchController(info.isLeader(), Math.min(now - lookedNanos, 2 * WATCH_INTERVAL.toNanos()));
                lookedNanos = now;

                if (links.ledWithin(SILENCE)) links.keepConnected(voterSet().voters());
                Duration pause = info.isLeader() ? WATCH_INTERVAL : elections.look();
                if (roleChanged.tryAcquire(pause.toNanos(), TimeUnit.NANOSECONDS)) roleChanged.drainPermits();
            }
        } catch (InterruptedException | RuntimeException e) {
            if (!applied.stopped()) LOG.warn("{} cannot go on voting", server.getId(), e);
            applied.stop();
        }
    }

    /** The controller has a thread and a port of its own. Either can fail while this voter's heartbeats keep off any election. */
    private void watchController(boolean isLeader, long elapsedNanos) {
        if (!isLeader) deadline.follow();
        else if (deadline.hasLapsedAfter(elapsedNanos)) {
            resignFor(List.of());
            LOG.warn("handing over the lead: this node's controller hangs, or does not hear most nodes");
        }
    }

    private void propose(Leadership.Session session, byte[] record) {
        var _ = submit(() -> append(session, record)).thenAccept(committed -> {
            if (!committed) leadership.end(session);
        });
    }

    /** Completes with the first fragment that fails, or else with the last. */
    private CompletableFuture<RaftClientReply> append(Leadership.Session session, byte[] record) throws IOException {
        CompletableFuture<RaftClientReply> outcome = null;
        for (ByteString fragment : Fragments.cut(session.term, record)) {
            if (!leadership.isCurrent(session)) throw new IOException("the proposal's session has ended");
            CompletableFuture<RaftClientReply> reply = server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                    .setClientId(clientId)
                    .setServerId(server.getId())
                    .setGroupId(groupId)
                    .setCallId(CallId.getAndIncrement())
                    .setMessage(Message.valueOf(fragment))
                    .setType(RaftClientRequest.writeRequestType())
                    .build());
            outcome = outcome == null
                    ? reply
                    : outcome.thenCompose(
                            first -> first.isSuccess() ? reply : CompletableFuture.completedFuture(first));
        }
        return Objects.requireNonNull(outcome);
    }

    private interface Submission {
        CompletableFuture<RaftClientReply> submit() throws IOException;
    }

    /** Never blocks, and completes with whether the request succeeded. */
    private CompletableFuture<Boolean> submit(Submission request) {
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(
                        queued -> JavaUtils.callAsUnchecked(queued::submit, CompletionException::new), requests)
                .handle((reply, error) -> {
                    boolean succeeded = error == null && reply.isSuccess();
                    if (!succeeded) LOG.debug("a control request failed", error != null ? error : reply.getException());
                    return succeeded;
                });
    }
}
