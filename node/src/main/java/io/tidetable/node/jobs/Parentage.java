package io.tidetable.node.jobs;

import io.tidetable.client.JobId;
import io.tidetable.net.transport.Address;
import io.tidetable.wire.jobs.NamedJob;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Which of a node's processes this one is. */
public sealed interface Parentage {
    /** @param settings the node's, by name, with absolute paths */
    record Node(Map<String, List<String>> settings) implements Parentage {}

    /** The only process of a development server. */
    record Dev() implements Parentage {}

    record OfJob(Assignment assignment, Lifeline lifeline) implements Parentage {}

    /** Empty for the job main. */
    default Optional<NamedJob> job() {
        return this instanceof OfJob child ? Optional.of(child.assignment.job()) : Optional.empty();
    }

    default JobId jobId() {
        return job().map(job -> new JobId(job.number(), job.name())).orElse(JobId.MAIN);
    }

    /** The address of the node's own process, through which a client reaches every job, given that of this process. */
    default Address nodeOf(Address process) {
        return process.plus(-job().map(NamedJob::portOffset).orElse(0));
    }
}
