package io.tidetable.node.security;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidetable.consensus.net.Sockets;
import io.tidetable.wire.view.Problem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes up a renewed certificate or a changed list of authorities while the node runs. It keeps the earlier files for as long as the
 * new ones are faulty, or would cut the node off from another.
 */
public final class CertificateWatcher implements AutoCloseable {
    private static final Logger AUDIT = LoggerFactory.getLogger("audit");
    private static final Duration WARNING = Duration.ofDays(14);

    private final SecretsFolder secrets;
    private final LiveIdentity live;
    private final Optional<String> host;
    private final Supplier<List<String>> peers;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("certificates").daemon().factory());
    /** Checking signatures every second would take an idle node more than all its other work. */
    private List<ByteBuffer> filesInUse = List.of();

    private String lastFault = "";
    private volatile String refusal = "";

    /**
     * @param host the name by which clients reach the node, if they use TLS
     * @param peers the base addresses of the other nodes
     */
    public CertificateWatcher(
            SecretsFolder secrets, LiveIdentity live, Optional<String> host, Supplier<List<String>> peers) {
        this.secrets = secrets;
        this.live = live;
        this.host = host;
        this.peers = peers;
    }

    public CertificateWatcher start(MeterRegistry meters) {
        expiryGauge(meters, "node", Identity::expiry);
        expiryGauge(meters, "authority", Identity::authorityExpiry);
        Gauge.builder("tidetable.node.certificate.refused", () -> refusal.isEmpty() ? 0 : 1)
                .description("Whether the node refuses the certificate files that are on its disk")
                .register(meters);
        var _ = thread.scheduleWithFixedDelay(this::look, 1, 1, TimeUnit.SECONDS);
        return this;
    }

    public List<Problem> problems() {
        List<Problem> problems = new ArrayList<>(0);
        if (!refusal.isEmpty())
            problems.add(Problem.Code.UNFIT_NODE.notice("it keeps its earlier certificate files: " + refusal));
        noteExpiry("its certificate", live.get().expiry(), problems);
        noteExpiry("its certificate's authority", live.get().authorityExpiry(), problems);
        return problems;
    }

    /** The files are replaced one by one, so a fault is reported only once two looks have found it. */
    void look() {
        String fault = "";
        try {
            List<ByteBuffer> files = new ArrayList<>();
            for (Path file : List.of(secrets.certificate(), secrets.key(), secrets.authority()))
                files.add(ByteBuffer.wrap(Files.readAllBytes(file)));
            if (!files.equals(filesInUse)) {
                Identity next = Identity.read(secrets);
                if (!next.equals(live.get())) adopt(next);
                filesInUse = files;
            }
        } catch (IOException | RuntimeException e) {
            fault = e.getClass() == IOException.class ? String.valueOf(e.getMessage()) : e.toString();
        }
        if (!fault.isEmpty() && !lastFault.isEmpty() && !fault.equals(refusal))
            AUDIT.warn("keeping the earlier certificate files: {}", fault);
        refusal = lastFault.isEmpty() ? "" : fault;
        lastFault = fault;
    }

    private void adopt(Identity next) throws IOException {
        if (host.isPresent()) secrets.checkCertifies(next, host.get());
        Identity now = live.get();
        // Wider trust is always safe. Held back with a new certificate, every node would wait for the others' trust.
        if (next.authorities().containsAll(now.authorities())
                && !next.authorities().equals(now.authorities()))
            live.replace(new Identity(now.chain(), now.key(), next.authorities()));
        if (!next.onlyRenews(now)) {
            Sockets trial = Sockets.mutualTls(new LiveIdentity(next).context());
            for (String peer : peers.get()) {
                Optional<Sockets.Distrust> distrust = trial.tryTrust(peer);
                if (distrust.isPresent())
                    throw new IOException(
                            switch (distrust.get()) {
                                case OF_THIS_NODE ->
                                    "the node at %s does not trust the new certificate: add its authority to authority.pem on all nodes first"
                                            .formatted(peer);
                                case NO_ANSWER ->
                                    "the node at %s has not said yet whether it accepts the new ones".formatted(peer);
                                case OF_THE_PEER ->
                                    "the new authority.pem lacks the authority of the node at %s: keep that authority in the file until all nodes use their new certificates"
                                            .formatted(peer);
                            });
            }
        }
        live.replace(next);
        AUDIT.info(
                "now using a certificate that expires at {}, and {} authorities",
                next.expiry(),
                next.authorities().size());
    }

    private void expiryGauge(MeterRegistry meters, String whose, Function<Identity, Instant> expiry) {
        Gauge.builder(
                        "tidetable.node.certificate.remaining",
                        () -> Duration.between(Instant.now(), expiry.apply(live.get()))
                                .toSeconds())
                .description("The time until a certificate that is in use expires")
                .baseUnit("seconds")
                .tag("of", whose)
                .register(meters);
    }

    private static void noteExpiry(String whose, Instant expiry, List<Problem> problems) {
        Instant now = Instant.now();
        String when = expiry.truncatedTo(ChronoUnit.SECONDS).toString();
        if (expiry.isBefore(now))
            problems.add(Problem.Code.UNFIT_NODE.fault(
                    whose + " expired at " + when + ", so new connections fail: renew it"));
        else if (expiry.isBefore(now.plus(WARNING)))
            problems.add(Problem.Code.UNFIT_NODE.notice(whose + " expires at " + when + ": renew it"));
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
