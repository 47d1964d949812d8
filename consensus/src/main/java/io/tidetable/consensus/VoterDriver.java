package io.tidetable.consensus;

import io.tidetable.consensus.net.Dialer;
import io.tidetable.consensus.net.Kind;
import io.tidetable.consensus.voters.Call;
import io.tidetable.consensus.voters.Report;
import io.tidetable.consensus.voters.Voter;
import io.tidetable.consensus.voters.VoterHost;
import io.tidetable.consensus.voters.VoterManager;
import io.tidetable.core.spi.cluster.VoterCandidates;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.wire.codec.Codec;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link VoterManager} on real time and sockets. Its lock can be held by disk work, so no getter takes it. */
final class VoterDriver {
    private static final Logger LOG = LoggerFactory.getLogger(VoterDriver.class);
    private static final Codec<Call> CALL = Codec.of(Call.class);
    static final Codec<Report> REPORT = Codec.of(Report.class);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    /** The other calls write to disk, and may start a server in a cold process. */
    private static final Duration WORK_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration PROBLEM_LOG_DELAY = Duration.ofSeconds(3);

    private record Retirement(String node, Runnable saved) {}

    private final ControlConfig config;
    private final VoterHost host;
    private final Dialer dialer;
    private final VoterManager keeper;
    private final Semaphore wake;
    private final Supplier<Optional<String>> otherRelease;
    private final Queue<Retirement> asked = new ConcurrentLinkedQueue<>();
    private final List<Retirement> unsaved = new ArrayList<>();
    private volatile List<String> retired;
    private volatile VoterCandidates candidates = VoterCandidates.NONE;
    private volatile List<String> voters;
    private volatile String problem;
    private volatile boolean stopped;
    private long problemSinceNanos = System.nanoTime();
    private boolean problemLogged;

    /** @param wake a permit ends the pause between two rounds */
    VoterDriver(
            ControlConfig config,
            VoterHost host,
            Dialer dialer,
            Semaphore wake,
            Supplier<Optional<String>> otherRelease) {
        this.otherRelease = otherRelease;
        this.wake = wake;
        this.config = config;
        this.host = host;
        this.dialer = dialer;
        this.keeper = new VoterManager(
                config.node(),
                config.address(),
                config.seeds(),
                host,
                new SecureRandom(),
                () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        if (keeper.openedDamaged())
            config.damage()
                    .foundAtOpening(DamageLog.Kind.CONTROL_LOG, "some of the control log's files cannot be read");
        this.voters = keeper.voters();
        this.retired = keeper.retired();
        this.problem = keeper.problem();
    }

    /** Returns once stopped. */
    void run() throws InterruptedException {
        while (!stopped) {
            long pauseMillis = conclude(callAll(begin()));
            if (wake.tryAcquire(pauseMillis, TimeUnit.MILLISECONDS)) wake.drainPermits();
        }
    }

    byte[] handle(byte[] body) throws IOException {
        return REPORT.encode(answer(CALL.decode(body)));
    }

    synchronized byte[] report() {
        return REPORT.encode(keeper.report());
    }

    synchronized byte[] allowNewCluster(Map<String, String> absent) {
        keeper.allowNewCluster(absent);
        return report();
    }

    synchronized void stop() {
        stopped = true;
        wake.release();
        host.leave();
    }

    synchronized void ledgerDamaged() {
        if (!stopped) keeper.ledgerDamaged();
    }

    synchronized void voterDamaged(Voter voter) {
        keeper.voterDamaged(voter);
        wake.release();
    }

    void candidates(VoterCandidates nodes) {
        candidates = nodes;
    }

    void retire(String node, Runnable saved) {
        asked.add(new Retirement(node, saved));
        wake.release();
    }

    List<String> retired() {
        return retired;
    }

    List<String> voters() {
        return voters;
    }

    String problem() {
        return problem;
    }

    private synchronized Map<String, Call> begin() {
        if (stopped) return Map.of();
        keeper.candidates(candidates);
        for (Retirement next = asked.poll(); next != null; next = asked.poll()) {
            keeper.retire(next.node);
            unsaved.add(next);
        }
        return keeper.begin();
    }

    private synchronized long conclude(Map<String, Report> answers) {
        if (stopped) return 0;
        long pauseMillis = keeper.conclude(answers);
        voters = keeper.voters();
        retired = keeper.retired();
        for (Retirement retirement : List.copyOf(unsaved)) {
            if (!keeper.retirementSaved(retirement.node, answers.values())) continue;
            unsaved.remove(retirement);
            retirement.saved.run();
        }
        publish(keeper.problem());
        return pauseMillis;
    }

    private synchronized Report answer(Call call) throws IOException {
        if (stopped) throw new IOException("this node has stopped");
        Report report = keeper.answer(call);
        retired = keeper.retired();
        publish(keeper.problem());
        if (keeper.hurried()) wake.release();
        return report;
    }

    /** Only a problem that lasts is logged, since every election and quorum recovery passes through several. */
    private void publish(String keepers) {
        // The keeper takes a node of another release for a silent one, and would advise retiring it.
        String latest = keepers.isEmpty() ? keepers : otherRelease.get().orElse(keepers);
        if (!latest.equals(problem)) {
            problem = latest;
            problemSinceNanos = System.nanoTime();
            problemLogged = false;
        } else if (!problemLogged
                && !problem.isEmpty()
                && System.nanoTime() - problemSinceNanos > PROBLEM_LOG_DELAY.toNanos()) {
            LOG.warn("{}: {}", config.node(), problem);
            problemLogged = true;
        }
    }

    private Map<String, Report> callAll(Map<String, Call> calls) throws InterruptedException {
        if (calls.isEmpty()) return Map.of();
        Map<String, Report> answers = new ConcurrentHashMap<>();
        List<Thread> callers = new ArrayList<>();
        calls.forEach((address, call) -> callers.add(Thread.startVirtualThread(() -> {
            try {
                answers.put(address, call(address, call));
            } catch (IOException | RuntimeException e) {
                LOG.debug("no answer from {}", address, e);
            }
        })));
        // A socket's timeout covers reads only; a write to a frozen node has to be cut off.
        long deadline = System.nanoTime() + WORK_TIMEOUT.toNanos();
        for (Thread caller : callers) {
            if (!caller.join(Duration.ofNanos(deadline - System.nanoTime()))) caller.interrupt();
        }
        return Map.copyOf(answers);
    }

    private Report call(String address, Call call) throws IOException {
        if (address.equals(config.address())) return answer(call);
        Duration timeout = call.request() instanceof Call.Probe ? PROBE_TIMEOUT : WORK_TIMEOUT;
        return REPORT.decode(dialer.call(address, Kind.VOTERS, CALL.encode(call), timeout));
    }
}
