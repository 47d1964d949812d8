package io.tidetable.consensus;

import io.tidetable.consensus.net.Kind;
import io.tidetable.consensus.net.PooledDialer;
import io.tidetable.consensus.voters.Report;
import io.tidetable.consensus.voters.VoterSet;
import io.tidetable.wire.codec.Codec;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Founds a cluster on running nodes, through their control ports. Nothing else makes a node found one. */
public final class NewCluster implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PAUSE = Duration.ofMillis(100);

    public enum Outcome {
        WAITING,
        FOUNDED,
        /** A seed had been in a cluster before this attempt allowed a new one. Nothing was changed. */
        NOT_NEW,
        /** A seed could not run the new cluster. Nothing was changed. */
        REFUSED
    }

    /** @param absent the names of the seeds that are not waited for, by address */
    record Permit(Map<String, String> absent) {
        static final Codec<Permit> CODEC = Codec.of(Permit.class);
    }

    private final List<String> founders;
    private final byte[] permit;
    private final PooledDialer dialer;
    private boolean allowed;
    private String obstacle = "";
    private List<String> unanswering = List.of();

    public NewCluster(List<String> seeds, Optional<ControlConfig.Tls> tls) throws IOException {
        this(seeds, Map.of(), tls);
    }

    /**
     * @param absent by address, the names of up to two of the first five seeds that are down. The caller must know that they hold no
     *     cluster, and every attempt at this founding must name the same.
     */
    public NewCluster(List<String> seeds, Map<String, String> absent, Optional<ControlConfig.Tls> tls)
            throws IOException {
        this.founders = seeds.stream()
                .limit(VoterSet.VOTERS)
                .filter(seed -> !absent.containsKey(seed))
                .toList();
        this.permit = Permit.CODEC.encode(new Permit(absent));
        this.dialer = new PooledDialer(ControlConfig.sockets(tls));
    }

    /** Asks the first five seeds once at least, and again until the time is over. A later call goes on from there. */
    public Outcome found(Duration patience) throws InterruptedIOException {
        long startNanos = System.nanoTime();
        try {
            while (true) {
                Outcome outcome = step();
                if (outcome != Outcome.WAITING || System.nanoTime() - startNanos > patience.toNanos()) return outcome;
                Thread.sleep(PAUSE);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while founding the cluster");
        }
    }

    /** Why the last outcome was not {@code FOUNDED}. */
    public String obstacle() {
        return obstacle;
    }

    /** The seeds that did not answer when they were last asked. */
    public List<String> unanswering() {
        return unanswering;
    }

    @Override
    public void close() {
        dialer.close();
    }

    private Outcome step() {
        List<Report> reports = new ArrayList<>();
        List<String> silent = new ArrayList<>();
        List<String> answering = new ArrayList<>();
        for (String seed : founders) {
            try {
                byte[] report = dialer.call(
                        seed, allowed ? Kind.FOUND : Kind.REPORT, allowed ? permit : new byte[0], CALL_TIMEOUT);
                reports.add(VoterDriver.REPORT.decode(report));
                answering.add(seed);
            } catch (IOException e) {
                silent.add(seed + " (" + e.getMessage() + ")");
            }
        }
        unanswering =
                founders.stream().filter(seed -> !answering.contains(seed)).toList();
        Optional<Report> used =
                reports.stream().filter(report -> !report.blank()).findFirst();
        if (!allowed && used.isPresent()) {
            obstacle = used.get().self() + " has been in a cluster already";
            return Outcome.NOT_NEW;
        }
        if (reports.stream().anyMatch(Report::leading)) return Outcome.FOUNDED;
        if (!allowed && silent.isEmpty()) return allowUnlessOneObjects();
        obstacle = silent.isEmpty() ? reports.getFirst().problem() : "no answer from " + String.join(", ", silent);
        return Outcome.WAITING;
    }

    private Outcome allowUnlessOneObjects() {
        for (String seed : founders) {
            try {
                byte[] objection = dialer.call(seed, Kind.OBJECTION, new byte[0], CALL_TIMEOUT);
                if (objection.length == 0) continue;
                obstacle = "the node at " + seed + " " + new String(objection, StandardCharsets.UTF_8);
                return Outcome.REFUSED;
            } catch (IOException e) {
                obstacle = "no answer from " + seed + " (" + e.getMessage() + ")";
                return Outcome.WAITING;
            }
        }
        allowed = true;
        return step();
    }
}
