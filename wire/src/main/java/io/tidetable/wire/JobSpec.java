package io.tidetable.wire;

import java.util.List;
import java.util.Optional;

/** A job's jar, which names its job class as a service, and the parameters to run it with. */
public record JobSpec(byte[] jar, List<Parameter> parameters) {
    /** While this parameter is true, no timer fires. Every job that has timers takes it. */
    public static final String TIMERS_PAUSED = "timers.paused";

    /**
     * Holds a {@link Restoring} from the first step of its restore until the last. Meanwhile none of the job's code runs, no expiry
     * is reported, and the cluster takes no event, update or deploy: any of those would meet tables that are partly loaded.
     */
    public static final String RESTORING = "tidetable.restoring";

    public record Parameter(String name, String value) {}

    /** Present while a restore is loading this job's tables. */
    public Optional<Restoring> restoring() {
        return parameters.stream()
                .filter(parameter -> parameter.name().equals(RESTORING))
                .map(parameter -> Restoring.parse(parameter.value()))
                .findFirst();
    }
}
