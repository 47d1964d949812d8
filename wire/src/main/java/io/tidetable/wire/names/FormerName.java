package io.tidetable.wire.names;

/**
 * A name that a source's events may have although the job does not declare it, and what becomes of its values.
 *
 * @param successor the field that has taken its place. It is empty for an ignored name.
 */
public record FormerName(String name, Fate fate, String successor) {
    /** This is a stored format. */
    public enum Fate {
        /** The values count as the successor's. */
        RENAMED,
        /** The successor has another type or meaning, so an event that gives this name alone is refused. */
        REPLACED,
        /** The values are not needed. */
        IGNORED,
        /** As {@link #REPLACED}, but inferred from the order of deploys, since nobody has declared anything. It is never stored. */
        INFERRED
    }

    public static FormerName ignored(String name) {
        return new FormerName(name, Fate.IGNORED, "");
    }

    /** For an event that gives this name, and lacks the successor. */
    public String problem(String source) {
        return ("field '%s' is missing, and the job no longer reads '%s'. Give '%1$s' a value, or leave '%2$s' out. If the two are one field,"
                        + " deploy with --renamed %s.%2$s=%1$s. If they are unrelated, deploy with --drop field:%3$s.%2$s")
                .formatted(successor, name, source);
    }
}
