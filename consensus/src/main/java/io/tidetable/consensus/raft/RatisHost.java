package io.tidetable.consensus.raft;

import io.tidetable.consensus.net.Dialer;
import io.tidetable.consensus.net.Kind;
import io.tidetable.consensus.voters.Holding;
import io.tidetable.consensus.voters.Ledger;
import io.tidetable.consensus.voters.View;
import io.tidetable.consensus.voters.Voter;
import io.tidetable.consensus.voters.VoterHost;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.wire.codec.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The real disk and server under the voter protocol.
 *
 * <pre>
 * ledger
 * seat-ID/promise      the group under which the voter was accepted
 * seat-ID/snapshots/
 * seat-ID/log/         Ratis's own storage
 * </pre>
 */
public final class RatisHost implements VoterHost {
    private static final Logger LOG = LoggerFactory.getLogger(RatisHost.class);
    private static final Codec<View> PROMISE = Codec.of(View.class);
    private static final String VOTER = "seat-";

    /** A running voter rolls and purges its files, which can spoil one reading of them. */
    private static final int SCRUB_READS = 3;

    /**
     * What outlives each of a process's voters.
     *
     * @param onChange runs when a configuration commits or the server stops leading; it must not block
     */
    public record Shared(
            Supplier<ControlLog.Machine> machines,
            Leadership leadership,
            Dialer dialer,
            Runnable onChange,
            SegmentNames.Sync folderSync) {
        public Shared(Supplier<ControlLog.Machine> machines, Leadership leadership, Dialer dialer, Runnable onChange) {
            this(machines, leadership, dialer, onChange, CheckedFile::sync);
        }
    }

    private final Path folder;
    private final Shared shared;
    private volatile @Nullable VoterServer voterServer;
    private volatile boolean ledgerStored;

    public RatisHost(Path folder, Shared shared) throws IOException {
        this.folder = Files.createDirectories(folder).toRealPath();
        this.shared = shared;
        CheckedFile.sync(Objects.requireNonNullElse(this.folder.getParent(), this.folder));
    }

    /** Takes a Raft request from another voter. Any thread. */
    public byte[] handle(Kind kind, byte[] body) throws IOException {
        return running()
                .orElseThrow(() -> new IOException("this node is no voter"))
                .handle(kind, body);
    }

    /** Tells a new listener without delay if this node leads. */
    public void nudge() {
        running().ifPresent(VoterServer::nudge);
    }

    /** Whether a ledger that was read or written can no longer be read. Any thread. */
    public boolean ledgerDamaged() throws IOException {
        return ledgerStored && !ledgerFile().readable();
    }

    /** The running voter, if its files would not give back all that it has stored. Any thread. */
    public Optional<Voter> damagedVoter() throws IOException {
        VoterServer running = voterServer;
        if (running == null
                || !running.standing().applied().voterSet().has(running.self().id())) return Optional.empty();
        Path voter = voterFolder(running.self().id());
        for (int reads = 0; reads < SCRUB_READS; reads++) {
            long stored = running.storedIndex();
            StoredLog log = new StoredLog(voter);
            boolean whole = log.intact() && log.end().exists() && log.end().at().index() >= stored;
            if (whole && CheckedFile.read(voter.resolve("promise"), PROMISE).isPresent()) return Optional.empty();
        }
        if (!running.equals(voterServer)) return Optional.empty();
        running.rewriteSnapshotIfLeading();
        return Optional.of(running.self());
    }

    @Override
    public Contents read() throws IOException {
        List<Holding> holdings = new ArrayList<>();
        for (Path voter : CheckedFile.list(folder)) {
            String name = voter.getFileName().toString();
            if (name.matches(VOTER + "[0-9a-f]{16}"))
                holding(voter, Long.parseUnsignedLong(name.substring(VOTER.length()), 16))
                        .ifPresent(holdings::add);
            else if (name.endsWith(CheckedFile.UNFINISHED)) FileUtils.deleteFully(voter);
        }
        Optional<Ledger> ledger = ledgerFile().read(holdings, () -> retiredInNewestLog(holdings));
        ledgerStored |= ledger.isPresent();
        return new Contents(
                ledger.orElse(Ledger.EMPTY),
                ledger.isEmpty() && !Files.notExists(ledgerFile().path()),
                holdings);
    }

    private List<String> retiredInNewestLog(List<Holding> holdings) throws IOException {
        Optional<Holding> newest = holdings.stream()
                .filter(held -> held.log().exists())
                .max(Comparator.comparing(held -> held.log().at()));
        if (newest.isEmpty()) return List.of();
        ControlLog.Machine machine = shared.machines().get();
        new StoredLog(voterFolder(newest.get().voter())).applyTo(machine);
        return List.copyOf(machine.retired());
    }

    @Override
    public void save(Ledger ledger) throws IOException {
        Files.createDirectories(folder);
        ledgerFile().write(ledger);
        ledgerStored = true;
    }

    @Override
    public void promise(long voter, View under) throws IOException {
        CheckedFile.write(Files.createDirectory(voterFolder(voter)).resolve("promise"), PROMISE, under);
        CheckedFile.sync(folder);
    }

    /** Renames first, so that a crash leaves no half of a log to be believed. */
    @Override
    public void drop(long voter) throws IOException {
        Path dropped = folder.resolve(voterFolder(voter).getFileName() + CheckedFile.UNFINISHED);
        Files.move(voterFolder(voter), dropped, StandardCopyOption.ATOMIC_MOVE);
        CheckedFile.sync(folder);
        FileUtils.deleteFully(dropped);
    }

    @Override
    public byte[] firstImage() {
        return shared.machines().get().snapshot();
    }

    @Override
    public byte[] image(Holding holding) throws IOException {
        StoredLog log = new StoredLog(voterFolder(holding.voter()));
        if (!log.end().equals(holding.log())) throw new IOException("the log has changed since it was reported");
        ControlLog.Machine machine = shared.machines().get();
        log.applyTo(machine);
        return machine.snapshot();
    }

    @Override
    public void found(Voter self, View group, byte[] image) throws IOException {
        voterServer = new VoterServer(self, group, Optional.of(image), voterFolder(self.id()), shared);
    }

    @Override
    public void join(Voter self, View group) throws IOException {
        voterServer = new VoterServer(self, group, Optional.empty(), voterFolder(self.id()), shared);
    }

    @Override
    public void leave() {
        running().ifPresent(VoterServer::stop);
        voterServer = null;
    }

    @Override
    public Standing standing() {
        return running().map(VoterServer::standing).orElse(Standing.NONE);
    }

    @Override
    public void reconfigure(List<Voter> voters) {
        running().ifPresent(leader -> leader.reconfigure(voters));
    }

    @Override
    public void resign() {
        resignFor(List.of());
    }

    public void resignFor(List<String> nodes) {
        running().ifPresent(voterServer -> voterServer.resignFor(nodes));
    }

    /** A hint that the node's process has ended. */
    public void gone(String node) {
        running().ifPresent(voterServer -> voterServer.gone(node));
    }

    public void keepLead(Duration time) {
        running().ifPresent(voterServer -> voterServer.keepLead(time));
    }

    public void extendLoyalty(Duration extra) {
        running().ifPresent(voterServer -> voterServer.extendLoyalty(extra));
    }

    private static Optional<Holding> holding(Path voter, long id) throws IOException {
        Optional<View> promise = CheckedFile.read(voter.resolve("promise"), PROMISE);
        StoredLog log = new StoredLog(voter);
        log.unreadable().forEach(segment -> LOG.warn("cannot read all of {}", segment));
        if (promise.isPresent() || log.end().exists())
            return Optional.of(new Holding(id, promise.orElse(log.end()), log.end(), log.intact()));
        if (!log.intact() || !Files.notExists(voter.resolve("promise")))
            return Optional.of(new Holding(id, View.NONE, View.NONE, false));
        // A crash cut the promise short, so it was never given.
        FileUtils.deleteFully(voter);
        return Optional.empty();
    }

    private Optional<VoterServer> running() {
        return Optional.ofNullable(voterServer);
    }

    private LedgerFile ledgerFile() {
        return new LedgerFile(folder.resolve("ledger"));
    }

    private Path voterFolder(long id) {
        return folder.resolve(VOTER + "%016x".formatted(id));
    }
}
