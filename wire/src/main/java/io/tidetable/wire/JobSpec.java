package io.tidetable.wire;

import java.util.List;

/** A job's jar, which names its job class as a service, and the parameters to run it with. */
public record JobSpec(byte[] jar, List<Parameter> parameters) {
    public record Parameter(String name, String value) {}
}
