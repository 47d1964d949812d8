package io.tidetable.wire;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A job's jar, which names its job class as a service, and the parameters to run it with. */
public record JobSpec(byte[] jar, List<Parameter> parameters) {
    /** While this parameter is true, no timer fires. Every job that has timers takes it. */
    public static final String TIMERS_PAUSED = "timers.paused";

    /**
     * Holds a {@link Restoring} from the first step of its restore until the last. Meanwhile none of the job's code runs, no expiry
     * is reported, and the cluster takes no event, update or deploy: any of those would meet tables that are partly loaded.
     */
    public static final String RESTORING = "tidetable.restoring";

    /** While a job has this parameter, it takes no events, reads no Kafka topic and fires no timer. Reads and updates go on. */
    public static final Parameter PAUSED = new Parameter("tidetable.paused", "true");

    /** While a paused job has this parameter too, it takes no updates either, so its rows stay as a backup has them. */
    public static final Parameter UPDATES_PAUSED = new Parameter("tidetable.updates-paused", "true");

    /** Lets the job main have native code, whose crash ends the node's process. Every job takes it. */
    public static final Parameter NATIVE_CODE = new Parameter("tidetable.native-code", "true");

    public record Parameter(String name, String value) {}

    /** A job that was backed up while paused takes its rows back first. */
    public boolean paused() {
        return parameters.contains(PAUSED) && restoring().isEmpty();
    }

    /** Whether both have the same jar and parameters, paused or not. */
    public boolean isLike(JobSpec other) {
        return Arrays.equals(jar, other.jar)
                && Set.copyOf(withPaused(false).parameters).equals(Set.copyOf(other.withPaused(false).parameters));
    }

    public boolean pausesUpdates() {
        return parameters.contains(UPDATES_PAUSED) && paused();
    }

    /** Whether a pause is what sets the parameter of that name. */
    public static boolean isOfPause(String name) {
        return name.equals(PAUSED.name()) || name.equals(UPDATES_PAUSED.name());
    }

    /** The job with no pause, or with one that lets updates through. */
    public JobSpec withPaused(boolean paused) {
        return withPause(paused ? Stream.of(PAUSED) : Stream.empty());
    }

    public JobSpec withUpdatesPaused() {
        return withPause(Stream.of(PAUSED, UPDATES_PAUSED));
    }

    public JobSpec pausedLike(JobSpec other) {
        return other.pausesUpdates() ? withUpdatesPaused() : withPaused(other.paused());
    }

    private JobSpec withPause(Stream<Parameter> pause) {
        Stream<Parameter> others = parameters.stream().filter(parameter -> !isOfPause(parameter.name()));
        return new JobSpec(jar, Stream.concat(others, pause).toList());
    }

    /** Present while a restore is loading this job's tables. */
    public Optional<Restoring> restoring() {
        return parameters.stream()
                .filter(parameter -> parameter.name().equals(RESTORING))
                .map(parameter -> Restoring.parse(parameter.value()))
                .findFirst();
    }
}
