package io.tidetable.core.spi.input;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import java.util.List;
import java.util.Optional;

/**
 * A version of a job that has defined itself, and has yet to be accepted.
 *
 * @param previous the catalog that this version extends. A job's first version has none.
 * @param dropped the duties whose loss the operator has accepted
 */
public record NextVersion(Kind kind, JobSpec job, Catalog catalog, Optional<Catalog> previous, List<Duty> dropped) {
    /** How the version came about. Each kind gets all the checks of a deploy, but for those that it names here. */
    public enum Kind {
        /**
         * The first version, as its controller founds the job. The outside is not asked, because a cluster may be older than
         * its topics, and a refusal would halt the node.
         */
        FOUNDING,
        /** A named job's first version, before the job is listed. It has no duties to drop. */
        NEW_JOB,
        DEPLOY,
        ROLLBACK,
        /** The first step of a restore. The job that it replaces is empty, so only a sink of that job can lose anything. */
        RESTORE,
        /** The running job without one of its former tables. Its input stays as it is, so the outside is not asked. */
        TABLE_DROP;

        private boolean asksTheOutside() {
            return this != FOUNDING && this != TABLE_DROP;
        }
    }

    /**
     * Blocks as {@link Sources#probe} does.
     *
     * @throws IllegalArgumentException with the cause, if the version's input or sinks cannot work
     */
    public void checkAgainst(Sources sources) {
        sources.check(job.parameters(), catalog);
        if (kind.asksTheOutside()) sources.probe(this);
    }
}
