package io.tidetable.node.jobs;

import io.tidetable.consensus.NewCluster;
import io.tidetable.core.metadata.ClusterOutline;
import io.tidetable.core.metadata.NamedJobs;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.net.transport.Address;
import io.tidetable.net.transport.SparseLog;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.jobs.NamedJob;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Founds the jobs that are starting, while this node is the controller. A job that has started is never founded again,
 * so one whose disks have all been lost stays down, and does not come back empty.
 */
final class Founder {
    private static final SparseLog LOG = new SparseLog(Founder.class);
    private static final Duration STEP = Duration.ofSeconds(1);

    /** For how long a job waits for a node's process, once its processes on enough other nodes run. */
    static final Duration PATIENCE = Duration.ofSeconds(15);

    private final OwnProcess node;
    private final Supplier<Optional<ClusterOutline>> known;
    private final Set<Long> underWay = ConcurrentHashMap.newKeySet();

    Founder(OwnProcess node, Supplier<Optional<ClusterOutline>> known) {
        this.node = node;
        this.known = known;
    }

    /** The base addresses of the job's processes on the nodes of those addresses. */
    static List<String> addressesOf(NamedJob job, List<String> nodes) {
        return nodes.stream().map(node -> addressOf(job, node)).toList();
    }

    private static String addressOf(NamedJob job, String node) {
        return Address.parse(node).plus(job.portOffset()).toString();
    }

    void review(ClusterOutline outline) {
        if (!outline.controls()) return;
        for (NamedJobs.Founding founding : outline.namedJobs().foundings()) {
            NamedJob job =
                    outline.namedJobs().directory().numbered(founding.job()).orElseThrow();
            if (underWay.add(job.number())) Thread.startVirtualThread(() -> found(job, founding));
        }
    }

    private void found(NamedJob job, NamedJobs.Founding founding) {
        Map<String, String> absent = founding.absent().stream()
                .collect(Collectors.toMap(node -> addressOf(job, node.address()), Peer::name));
        try (var cluster = new NewCluster(
                addressesOf(job, founding.seeds()),
                absent,
                Optional.of(node.controlTls().ofJob(job.number())))) {
            long patientSinceNanos = System.nanoTime();
            while (isDue(job)) {
                NewCluster.Outcome outcome = cluster.found(STEP);
                List<String> silent = founding.seeds().stream()
                        .filter(seed -> cluster.unanswering().contains(addressOf(job, seed)))
                        .toList();
                int answering = ControlLog.VOTERS - absent.size() - silent.size();
                if (silent.isEmpty() || answering < ReplicaSet.SIZE) patientSinceNanos = System.nanoTime();
                else if (System.nanoTime() - patientSinceNanos > PATIENCE.toNanos()) {
                    LOG.warn(
                            "job '{}' will start without the nodes at {}, where its process does not answer",
                            job.name(),
                            silent);
                    node.request(new AdminRequest.StartWithout(0, job.number(), silent));
                }
                if (outcome == NewCluster.Outcome.REFUSED)
                    LOG.warn("job '{}' cannot start: {}", job.name(), cluster.obstacle());
                if (outcome != NewCluster.Outcome.WAITING) LockSupport.parkNanos(STEP.toNanos());
            }
        } catch (IOException e) {
            LOG.warn("job '{}' cannot start: {}", job.name(), e.toString());
        } finally {
            underWay.remove(job.number());
        }
    }

    private boolean isDue(NamedJob job) {
        return known.get()
                .filter(ClusterOutline::controls)
                .flatMap(outline -> outline.namedJobs().founding(job.number()))
                .isPresent();
    }
}
