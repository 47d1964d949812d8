package io.tidetable.tools.cluster;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.Operator;
import io.tidetable.client.TidetableException;
import io.tidetable.storage.io.Presence;
import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobStatus;
import io.tidetable.wire.view.Problem;
import io.tidetable.wire.view.TopicProgress;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** Asks a local cluster whether it serves. */
final class Readiness {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** A named job that is still down after this long is reported, and does not fail the start of the others. */
    private static final Duration JOBS_START = Duration.ofMinutes(1);

    private static final Duration BROKERS_ANSWER = Duration.ofSeconds(15);

    private static final Duration CONTROLLER_ANSWERS = Duration.ofSeconds(30);

    private final ClusterFolder folder;
    private final ClientOptions client;
    private final Optional<SSLSocketFactory> tls;
    private long lastIncompleteNanos = System.nanoTime();
    private Optional<Status> stale = Optional.empty();

    Readiness(ClusterFolder folder) throws IOException {
        this.folder = folder;
        client = folder.clientOptions().withTimeout(TIMEOUT);
        tls = folder.usesTls() ? Optional.of(trusting(folder.secrets().authority())) : Optional.empty();
    }

    /**
     * Every partition is served, and every node is a member that serves its own.
     *
     * @param catchUp for how long that does not count while reads are stale
     */
    boolean serves(List<LocalNode> nodes, Duration catchUp) {
        Optional<Status> whole = nodes.stream().allMatch(this::isReady)
                ? status().filter(status ->
                        !status.controller().isEmpty() && status.partitions().recovering() == 0)
                : Optional.empty();
        if (whole.isEmpty()) lastIncompleteNanos = System.nanoTime();
        long waitedNanos = System.nanoTime() - lastIncompleteNanos;
        boolean jobsAreUp =
                whole.isPresent() && whole.get().jobs().stream().skip(1).allMatch(job -> isUp(job, nodes));
        stale = whole.filter(status -> !jobsAreUp || status.jobs().stream().anyMatch(JobStatus::stale));
        if (whole.filter(Readiness::triesBrokers).isPresent() && waitedNanos < BROKERS_ANSWER.toNanos()) return false;
        return whole.isPresent() && (stale.isEmpty() || waitedNanos > (jobsAreUp ? catchUp : JOBS_START).toNanos());
    }

    /** A new topic makes no read stale until its brokers have been found silent, so the status says nothing before that. */
    private static boolean triesBrokers(Status status) {
        return status.view().topics().stream().anyMatch(topic -> topic.lagOffsets() == TopicProgress.UNKNOWN)
                && !status.problemCodes().containsAll(List.of(Problem.Code.KAFKA_SOURCE, Problem.Code.STALE));
    }

    private boolean isUp(JobStatus job, List<LocalNode> nodes) {
        return job.hasController()
                && ask(cluster -> cluster.status(job.name()))
                        .filter(status -> status.partitions().recovering() == 0)
                        .map(status -> status.nodes().stream()
                                .filter(node -> !node.state().equals("down"))
                                .map(Status.NodeStatus::id)
                                .toList())
                        .filter(joined -> nodes.stream().map(LocalNode::id).allMatch(joined::contains))
                        .isPresent();
    }

    /** What the status named, if reads were stale at the last look. */
    List<String> whyStale() {
        return stale.map(Status::problems).orElse(List.of());
    }

    /** Only a controller is sure to know, so this waits for one while the other nodes may still be starting. */
    boolean isRetired(LocalNode node) throws IOException {
        if (Presence.exists(folder.unfounded())) return false;
        Set<String> retired = new HashSet<>();
        Await.until(CONTROLLER_ANSWERS, () -> {
            Optional<Status> status = ask(cluster -> cluster.status(JobDirectory.MAIN));
            status.stream()
                    .flatMap(answer -> answer.nodes().stream())
                    .filter(member -> member.state().equals("retired"))
                    .forEach(member -> retired.add(member.id()));
            return status.filter(answer -> !answer.controller().isEmpty()).isPresent()
                    || folder.nodes().stream().allMatch(other -> other.process().isEmpty());
        });
        return retired.contains(node.id());
    }

    String problems(List<LocalNode> nodes) {
        Stream<String> unready = nodes.stream().filter(node -> !isReady(node)).map(node -> node.id() + " is not ready");
        List<String> reported = status().map(Status::problems).orElse(List.of("no node gives the status"));
        return Stream.concat(reported.stream(), unready).collect(Collectors.joining("; "));
    }

    private boolean isReady(LocalNode node) {
        try {
            URI probe = URI.create(
                    (tls.isPresent() ? "https://" : "http://") + node.address().http() + "/readyz");
            HttpURLConnection call = (HttpURLConnection) probe.toURL().openConnection(Proxy.NO_PROXY);
            tls.ifPresent(sockets -> ((HttpsURLConnection) call).setSSLSocketFactory(sockets));
            call.setConnectTimeout((int) TIMEOUT.toMillis());
            call.setReadTimeout((int) TIMEOUT.toMillis());
            try {
                return call.getResponseCode() == HttpURLConnection.HTTP_OK;
            } finally {
                call.disconnect();
            }
        } catch (IOException notListening) {
            return false;
        }
    }

    /** Empty if no node answers. */
    private Optional<Status> status() {
        return ask(Operator::status);
    }

    private Optional<Status> ask(Function<Operator, CompletableFuture<Status>> question) {
        try (Operator cluster = Operator.of(client)) {
            return Optional.of(question.apply(cluster).join());
        } catch (TidetableException | CompletionException unreachable) {
            return Optional.empty();
        }
    }

    private static SSLSocketFactory trusting(Path authority) throws IOException {
        try (InputStream pem = Files.newInputStream(authority)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            store.setCertificateEntry(
                    "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot trust " + authority + ": " + e.getMessage(), e);
        }
    }
}
