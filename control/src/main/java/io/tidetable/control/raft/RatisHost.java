package io.tidetable.control.raft;

import io.tidetable.control.net.Dialer;
import io.tidetable.control.net.Kind;
import io.tidetable.control.seats.Holding;
import io.tidetable.control.seats.Ledger;
import io.tidetable.control.seats.Seat;
import io.tidetable.control.seats.SeatHost;
import io.tidetable.control.seats.View;
import io.tidetable.core.port.ControlLog;
import io.tidetable.wire.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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
 * The real disk and server under the seat protocol.
 *
 * <pre>
 * ledger
 * seat-ID/promise      the group under which the seat was accepted
 * seat-ID/snapshots/
 * seat-ID/log/         Ratis's own storage
 * </pre>
 */
public final class RatisHost implements SeatHost {
    private static final Logger LOG = LoggerFactory.getLogger(RatisHost.class);
    private static final Codec<View> PROMISE = Codec.of(View.class);
    private static final String SEAT = "seat-";

    /** A running seat rolls and purges its files, which can spoil one reading of them. */
    private static final int SCRUB_READS = 3;

    /**
     * What outlives each of a process's seats.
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
    private volatile @Nullable Voter voter;
    private volatile boolean ledgerStored;

    public RatisHost(Path folder, Shared shared) throws IOException {
        this.folder = Files.createDirectories(folder).toRealPath();
        this.shared = shared;
        CheckedFile.sync(Objects.requireNonNullElse(this.folder.getParent(), this.folder));
    }

    /** Takes a Raft request from another voter. Any thread. */
    public byte[] handle(Kind kind, byte[] body) throws IOException {
        return running()
                .orElseThrow(() -> new IOException("this node holds no seat"))
                .handle(kind, body);
    }

    /** Tells a new listener without delay if this node leads. */
    public void nudge() {
        running().ifPresent(Voter::nudge);
    }

    /** Whether a ledger that was read or written can no longer be read. Any thread. */
    public boolean ledgerDamaged() throws IOException {
        return ledgerStored && !ledgerFile().readable();
    }

    /** The running seat, if its files would not give back all that it has stored. Any thread. */
    public Optional<Seat> damagedSeat() throws IOException {
        Voter running = voter;
        if (running == null
                || !running.standing().applied().roster().has(running.self().id())) return Optional.empty();
        Path seat = seatFolder(running.self().id());
        for (int reads = 0; reads < SCRUB_READS; reads++) {
            long stored = running.storedIndex();
            StoredLog log = new StoredLog(seat);
            boolean whole = log.intact() && log.end().exists() && log.end().at().index() >= stored;
            if (whole && CheckedFile.read(seat.resolve("promise"), PROMISE).isPresent()) return Optional.empty();
        }
        if (!running.equals(voter)) return Optional.empty();
        running.rewriteSnapshotIfLeading();
        return Optional.of(running.self());
    }

    @Override
    public Contents read() throws IOException {
        List<Holding> holdings = new ArrayList<>();
        for (Path seat : CheckedFile.list(folder)) {
            String name = seat.getFileName().toString();
            if (name.matches(SEAT + "[0-9a-f]{16}"))
                holding(seat, Long.parseUnsignedLong(name.substring(SEAT.length()), 16))
                        .ifPresent(holdings::add);
            else if (name.endsWith(CheckedFile.UNFINISHED)) FileUtils.deleteFully(seat);
        }
        Optional<Ledger> ledger = ledgerFile().read(holdings, () -> retiredInNewestLog(holdings));
        ledgerStored |= ledger.isPresent();
        return new Contents(
                ledger.orElse(Ledger.EMPTY),
                ledger.isEmpty() && Files.exists(ledgerFile().path()),
                holdings);
    }

    private List<String> retiredInNewestLog(List<Holding> holdings) throws IOException {
        Optional<Holding> newest = holdings.stream()
                .filter(held -> held.log().exists())
                .max(Comparator.comparing(held -> held.log().at()));
        if (newest.isEmpty()) return List.of();
        ControlLog.Machine machine = shared.machines().get();
        new StoredLog(seatFolder(newest.get().seat())).applyTo(machine);
        return List.copyOf(machine.retired());
    }

    @Override
    public void save(Ledger ledger) throws IOException {
        Files.createDirectories(folder);
        ledgerFile().write(ledger);
        ledgerStored = true;
    }

    @Override
    public void promise(long seat, View under) throws IOException {
        CheckedFile.write(Files.createDirectory(seatFolder(seat)).resolve("promise"), PROMISE, under);
        CheckedFile.sync(folder);
    }

    /** Renames first, so that a crash leaves no half of a log to be believed. */
    @Override
    public void drop(long seat) throws IOException {
        Path dropped = folder.resolve(seatFolder(seat).getFileName() + CheckedFile.UNFINISHED);
        Files.move(seatFolder(seat), dropped, StandardCopyOption.ATOMIC_MOVE);
        CheckedFile.sync(folder);
        FileUtils.deleteFully(dropped);
    }

    @Override
    public byte[] firstImage() {
        return shared.machines().get().snapshot();
    }

    @Override
    public byte[] image(Holding holding) throws IOException {
        StoredLog log = new StoredLog(seatFolder(holding.seat()));
        if (!log.end().equals(holding.log())) throw new IOException("the log has changed since it was reported");
        ControlLog.Machine machine = shared.machines().get();
        log.applyTo(machine);
        return machine.snapshot();
    }

    @Override
    public void found(Seat self, View group, byte[] image) throws IOException {
        voter = new Voter(self, group, Optional.of(image), seatFolder(self.id()), shared);
    }

    @Override
    public void join(Seat self, View group) throws IOException {
        voter = new Voter(self, group, Optional.empty(), seatFolder(self.id()), shared);
    }

    @Override
    public void leave() {
        running().ifPresent(Voter::stop);
        voter = null;
    }

    @Override
    public Standing standing() {
        return running().map(Voter::standing).orElse(Standing.NONE);
    }

    @Override
    public void reconfigure(List<Seat> seats) {
        running().ifPresent(leader -> leader.reconfigure(seats));
    }

    @Override
    public void resign() {
        resignFor(List.of());
    }

    public void resignFor(List<String> nodes) {
        running().ifPresent(voter -> voter.resignFor(nodes));
    }

    /** A hint that the node's process has ended. */
    public void gone(String node) {
        running().ifPresent(voter -> voter.gone(node));
    }

    private static Optional<Holding> holding(Path seat, long id) throws IOException {
        Optional<View> promise = CheckedFile.read(seat.resolve("promise"), PROMISE);
        StoredLog log = new StoredLog(seat);
        log.unreadable().forEach(segment -> LOG.warn("cannot read all of {}", segment));
        if (promise.isPresent() || log.end().exists())
            return Optional.of(new Holding(id, promise.orElse(log.end()), log.end(), log.intact()));
        if (!log.intact() || Files.exists(seat.resolve("promise")))
            return Optional.of(new Holding(id, View.NONE, View.NONE, false));
        // A crash cut the promise short, so it was never given.
        FileUtils.deleteFully(seat);
        return Optional.empty();
    }

    private Optional<Voter> running() {
        return Optional.ofNullable(voter);
    }

    private LedgerFile ledgerFile() {
        return new LedgerFile(folder.resolve("ledger"));
    }

    private Path seatFolder(long id) {
        return folder.resolve(SEAT + "%016x".formatted(id));
    }
}
