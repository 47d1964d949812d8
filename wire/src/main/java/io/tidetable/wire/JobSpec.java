package io.tidetable.wire;

import java.util.List;

/** A job's jar, which names its job class as a service, and the parameters to run it with. */
public record JobSpec(byte[] jar, List<Parameter> parameters) {
    /** While this parameter is true, no timer fires. Every job that has timers takes it. */
    public static final String TIMERS_PAUSED = "timers.paused";

    public record Parameter(String name, String value) {}
}
