package io.tidetable.tools.settings;

import io.tidetable.wire.JobSpec;
import java.util.regex.Pattern;

/** Tells which of a job's parameters are neither shown nor backed up. A job does not declare which of its own are secret. */
public final class SecretParameters {
    /** Covers every setting that Kafka treats as a password. */
    private static final Pattern NAME =
            Pattern.compile("(?i)pass|pwd|secret|token|credential|auth|jaas|certificate|private|salt|key($|[^s])");

    private static final Pattern VALUE = Pattern.compile("(?i)://[^/\\s]*@|(password|secret|token|key)\\s*[=:]");

    /** A source, field or topic may be called "auth_events", which makes none of its settings a secret. */
    private static final Pattern KAFKA_NAMES = Pattern.compile("^kafka\\.[^.]*\\.((field|start)\\..*)?");

    private SecretParameters() {}

    public static boolean isSecret(JobSpec.Parameter parameter) {
        return NAME.matcher(KAFKA_NAMES.matcher(parameter.name()).replaceFirst(""))
                        .find()
                || VALUE.matcher(parameter.value()).find();
    }
}
