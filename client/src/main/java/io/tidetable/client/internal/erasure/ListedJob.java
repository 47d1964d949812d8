package io.tidetable.client.internal.erasure;

import io.tidetable.client.JobId;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.jobs.JointErasure.Part;
import java.util.List;

/** A job as main lists it, for an erasure. */
record ListedJob(JobId id, JobNames names) {
    String name() {
        return id.name();
    }

    long number() {
        return id.number();
    }

    List<Part> partsAmong(List<Part> parts) {
        return parts.stream().filter(part -> part.job() == number()).toList();
    }
}
