package io.tidetable.node.jobs;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.Operator;
import io.tidetable.client.TidetableException;
import io.tidetable.core.spi.cluster.NameRegistry;
import io.tidetable.net.transport.SparseLog;
import io.tidetable.wire.jobs.JobNames;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** Tells the job main which names a named job has, or is about to have. A claim blocks. */
final class NameClaims implements NameRegistry {
    private static final SparseLog LOG = new SparseLog(NameClaims.class);

    private final long job;
    private final ClientOptions main;
    private final Supplier<Bulletin> bulletin;

    /** Only the protocol's thread uses it. */
    private OptionalLong waitingSinceNanos = OptionalLong.empty();

    NameClaims(long job, ClientOptions main, Supplier<Bulletin> bulletin) {
        this.job = job;
        this.main = main;
        this.bulletin = bulletin;
    }

    @Override
    public Optional<String> reserve(JobNames names) {
        try (Operator client = Operator.of(main)) {
            client.admin().claimNames(job, names);
            return Optional.empty();
        } catch (TidetableException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /**
     * The job main may replace a job that is listed as starting. Nodes that have gone down since are not waited for, and those
     * whose process does not join are waited for only a while.
     */
    @Override
    public boolean mayStart(int members, int seeds) {
        Bulletin latest = bulletin.get();
        if (latest.directory()
                .numbered(job)
                .filter(listed -> !listed.isStarting())
                .isEmpty()) return false;
        if (waitingSinceNanos.isEmpty()) waitingSinceNanos = OptionalLong.of(System.nanoTime());
        return members >= Math.min(seeds, latest.founders())
                || System.nanoTime() - waitingSinceNanos.getAsLong() > Founder.PATIENCE.toNanos();
    }

    void report(JobNames deployed) {
        reserve(deployed).ifPresent(cause -> LOG.warn("the job's names will be reported again: {}", cause));
    }
}
