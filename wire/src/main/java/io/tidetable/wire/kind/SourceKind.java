package io.tidetable.wire.kind;

import java.util.Optional;

/** The kinds of the catalog's sources, and of those that dead letters name. No name that a job declares has a colon. */
public sealed interface SourceKind {
    /** A source that a job has named. It may be another job's output. */
    record Declared() implements SourceKind {}

    /** Each table has one. A record is a key and the table's fields; it replaces the row. */
    record Import(String table) implements SourceKind {
        public static final String PREFIX = "import:";
    }

    /**
     * It takes the dead letters of a stage that no source of the job feeds alone.
     *
     * @param stage its name, and then a colon and a number if the stage's input has changed
     */
    record Retry(String stage) implements SourceKind {
        public static final String PREFIX = "retry:";
        public static final String TIMER_PREFIX = PREFIX + "timer:";
        public static final String HELD_PREFIX = PREFIX + "held:";

        /** Before the name of a {@link TableKind.Derived} table, in that of each stage which writes the table. */
        public static final String DERIVING = "derive:";

        /** A stage that the job calls "timer" has only a number after the prefix. */
        public boolean isTimer() {
            return after(TIMER_PREFIX)
                    .filter(timer -> !Character.isDigit(timer.charAt(0)))
                    .isPresent();
        }

        /** The stage for which records wait in event time, if this source has the fields of those records. */
        public Optional<String> waitingFor() {
            return after(HELD_PREFIX);
        }

        private Optional<String> after(String prefix) {
            String name = PREFIX + stage;
            return name.startsWith(prefix) && name.length() > prefix.length()
                    ? Optional.of(name.substring(prefix.length()))
                    : Optional.empty();
        }
    }

    /** It takes the changes that fill a copy of another job's table. */
    record Copy(String table) implements SourceKind {
        public static final String PREFIX = "feed:";
    }

    /** It takes no events, and only holds the fields of an output's records. */
    record Log(String output) implements SourceKind {}

    /** A plan's name for where the dead letters of a table's changes come in again. */
    record Changes() implements SourceKind {
        public static final String PREFIX = "changes:";
    }

    /** A restore has replaced it. It is there only to keep its number from being used again. */
    record Replaced() implements SourceKind {}

    /** Only a dead letter names it. The letter's record must be decoded before that source can take it. */
    record Undecoded(String source) implements SourceKind {
        public static final String PREFIX = "undecoded:";
    }

    /** Any other name with a colon, as in a dead letter that an import or a restore has set aside. */
    record Unknown() implements SourceKind {}

    static SourceKind of(String name) {
        int colon = name.indexOf(':');
        if (colon < 0) return new Declared();
        String rest = name.substring(colon + 1);
        return switch (name.substring(0, colon + 1)) {
            case Import.PREFIX -> new Import(rest);
            case Retry.PREFIX -> new Retry(rest);
            case Copy.PREFIX -> new Copy(rest);
            case TableKind.Log.PREFIX -> new Log(rest);
            case TableKind.Replaced.PREFIX -> new Replaced();
            case Changes.PREFIX -> new Changes();
            case Undecoded.PREFIX -> new Undecoded(rest);
            default -> new Unknown();
        };
    }

    /** Whether its records would go straight into an output, which only the job may write. */
    default boolean writesOutput() {
        if (this instanceof Import imports) return TableKind.of(imports.table()) instanceof TableKind.Log;
        return this instanceof Retry retry && (":" + retry.stage()).contains(":" + TableKind.Log.PREFIX);
    }

    /** Whether all its records are dead letters that are sent again. */
    default boolean onlyTakesLetters() {
        return this instanceof Retry || this instanceof Changes;
    }

    /** Whether its records would go straight into a history or an index, which only the cluster may write. */
    default boolean writesDerived() {
        if (this instanceof Import imports) return TableKind.of(imports.table()) instanceof TableKind.Derived;
        return this instanceof Retry retry
                && retry.stage().startsWith(Retry.DERIVING)
                && TableKind.of(retry.stage().substring(Retry.DERIVING.length())) instanceof TableKind.Derived;
    }
}
