package io.tidetable.simulator.world;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.simulator.disk.Drive;
import io.tidetable.simulator.disk.Mount;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.upgrade.Build;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A machine, and the process on it. The process runs one {@link Incarnation} at a time, and one {@link ControlMember}. */
public final class Server {
    /** The name under which a run counts them. */
    public static final String RESTARTS = "restarts in process";

    public final int index;
    /** Its address too. */
    public final String name;

    public final Handicaps handicaps = new Handicaps();

    /** Of all its processes together. */
    public final DamageLog damage = new DamageLog();
    /** Counts from its next incarnation. */
    public double weight = 1;

    /** The release that is installed. Change it only while the process is not running. */
    public Build build = Build.THIS;

    /** If there are any, they replace the founders as its seeds. */
    public List<String> ownSeeds = List.of();
    /** Counts from its next incarnation. */
    public Sources sources = Sources.NONE;

    /** As in the control log's ledger, which outlasts the process. */
    final Set<String> retiredNames = new TreeSet<>();

    long backgroundHeldUntil;

    final World world;
    final MachineStopwatch stopwatch;
    public final long clockOffsetNanos;
    private final List<Runnable> sleepers = new ArrayList<>();

    /** The incarnations whose files are on the drive as they left them. */
    private final Set<Peer> unharmed = new HashSet<>();

    private Drive drive;
    private int damagesSeen;
    private @Nullable ChunkStore lastChunks;
    private @Nullable ControlMember member;
    private @Nullable Incarnation incarnation;
    private boolean powered = true;
    private boolean paused;
    private long pausedAt;
    private long pausedNanos;
    private long hurries;
    private String haltedFor = "";

    /** What faults have done to the machine, short of stopping it. */
    public static final class Handicaps {
        public int diskSlowdown = 1;

        /** Added to each task of the disk, as a cap on its operations would. */
        public long diskDelayNanos;

        /** So many of the disk's syncs take {@link #slowSyncNanos} longer. */
        public double slowSyncShare;

        public long slowSyncNanos;

        /** The share of packets that are lost on their way to or from it. */
        public double packetLoss;

        /** Added to all that it sends to other machines, the control log's messages included. */
        public long sendDelayNanos;

        /** How many times the processor time of a usual node it uses. */
        public int processorUse = 1;

        /** A usual node keeps one of them busy. */
        public int cores = 4;

        /** No epoch that it begins ever gets past its first task. */
        public boolean workersHang;

        public int workSlowdown = 1;
        public TaskOrder taskOrder = TaskOrder.AS_POSTED;

        /** Added to each task of a standby, which runs on time that no other work wants. */
        public long standbyDelayNanos;

        /** Without this, one machine in three is short of processor time. */
        public boolean shortOfTime;

        public long wallStepMillis;
        public double memoryPressure;
        public boolean heapExhausted;

        /** It spills every row that it can, however narrow. Set this before it starts. */
        public boolean spillsAll;

        /** What each further byte of rows would add to that. */
        public double pressurePerByte;

        /** The rows at which its process would pass its memory limit. */
        public long mostRowBytes = Long.MAX_VALUE;

        /** How long it takes to verify the files that a start has left unread. */
        public long verifyNanos;

        public boolean spillDiskIsFull;

        /** What the fingerprints of idempotency keys may take. */
        public long mostKeyBytes = Long.MAX_VALUE;

        /** What its host reports as its longest recent stall. */
        public long stalledNanos;
        /** Added to all that it sends in one traffic class, so that the other traffic classes overtake it. */
        public final long[] trafficClassDelayNanos = new long[TrafficClass.values().length];
        /** Others are told that it is gone, though it is not. */
        public boolean slandered;

        /** The same, and also while it is cut off from them. */
        public boolean rejects;

        /** The numbers of the job versions that fail to load on it. */
        public final Set<JobSpec> unloadableJobs = new HashSet<>();

        /** Nobody is told that an incarnation of it is gone, so only its silence shows that. */
        public boolean firewalled;
    }

    Server(World world, int index) {
        this.world = world;
        this.stopwatch = new MachineStopwatch(world);
        this.index = index;
        this.name = "n" + index;
        // Monotonic clocks have no common origin, and may be negative.
        this.clockOffsetNanos = world.dice.anyLong() >> 8;
        this.drive = new Drive(
                world.dice, world.setup.blockBytes(), bytes -> world.watchers.forEach(w -> w.synced(this, bytes)));
    }

    public boolean running() {
        return member != null;
    }

    public boolean awake() {
        return running() && !paused;
    }

    public @Nullable Incarnation incarnation() {
        return incarnation;
    }

    public boolean runs(Peer peer) {
        return incarnation != null && incarnation.alive() && incarnation.peer.equals(peer);
    }

    public Drive drive() {
        return drive;
    }

    /** What is on the disk that this incarnation had, whether the node runs or not. Empty if that disk has been swapped or harmed. */
    public Optional<ChunkStore> diskOf(Peer peer) {
        boolean same = unharmed.contains(peer) && drive.damages() == damagesSeen && !drive.rotten();
        return same ? Optional.ofNullable(lastChunks) : Optional.empty();
    }

    /** Why the node stopped itself for an operator; empty if it has not. */
    public String haltedFor() {
        return haltedFor;
    }

    public void start() {
        if (running()) return;
        powered = true;
        haltedFor = "";
        member = new ControlMember(this);
        reincarnate(member);
    }

    /** Ends the process. What it wrote stays in the page cache. */
    public void kill() {
        endIncarnation();
        member = null;
        if (paused) setPaused(false);
    }

    public void cutPower() {
        kill();
        powered = false;
        drive.cutPower();
        stopwatch.cutPower();
    }

    public void swapDrive(Drive other) {
        cutPower();
        drive = other;
        unharmed.clear();
    }

    public void setPaused(boolean paused) {
        pausedNanos = pausedNanos();
        pausedAt = world.now();
        this.paused = paused && running();
        if (!paused) wake();
    }

    /** Runs once the pause is over, by whatever means. */
    public void onWake(Runnable action) {
        sleepers.add(action);
    }

    public boolean ready() {
        return incarnation != null && incarnation.alive() && incarnation.node().ready();
    }

    /** The sum of its pauses so far. */
    long pausedNanos() {
        return pausedNanos + (paused ? world.now() - pausedAt : 0);
    }

    /** How often its workers have been told to hurry. */
    public long hurries() {
        return hurries;
    }

    /** Whether its node wants background work to wait. The simulated workers do not obey. */
    public boolean holdsBackground() {
        return world.now() < backgroundHeldUntil;
    }

    void hurried() {
        hurries++;
    }

    boolean powered() {
        return powered;
    }

    @Nullable
    ControlMember member() {
        return member;
    }

    void restart(String reason) {
        world.trace.note(name + " restarts: " + reason);
        world.trace.count(RESTARTS, 1);
        world.trace.count("restart: " + reason.replaceAll("[0-9]+", "N"), 1);
        endIncarnation();
        ControlMember process = Objects.requireNonNull(member);
        world.timeline.after(world.dice.spread(5 * MILLI, 500 * MILLI), () -> reincarnate(process));
    }

    void halt(String reason) {
        world.trace.note(name + " halts: " + reason);
        kill();
        haltedFor = reason;
    }

    private void wake() {
        if (incarnation != null) incarnation.wake();
        world.network.retry();
        sleepers.forEach(Runnable::run);
        sleepers.clear();
    }

    private void reincarnate(ControlMember process) {
        if (!process.equals(member)) return;
        if (paused) {
            onWake(() -> world.timeline.after(0, () -> reincarnate(process)));
            return;
        }
        try {
            incarnation = new Incarnation(this, process);
            if (drive.damages() != damagesSeen) unharmed.clear();
            damagesSeen = drive.damages();
            unharmed.add(incarnation.peer);
            lastChunks = incarnation.chunks();
        } catch (java.io.UncheckedIOException e) {
            if (!Mount.injected(e)) throw e;
            restart("its disk did not open");
        }
    }

    private void endIncarnation() {
        if (incarnation != null) incarnation.end();
        incarnation = null;
    }

    @Override
    public String toString() {
        return name;
    }
}
