package io.tidetable.wire.kind;

/** No name that a job declares has a colon, so the cluster's own tables cannot clash with a job's. */
public sealed interface TableKind {
    /** A table that a job has named. */
    record Declared() implements TableKind {}

    /** Table 0 holds the records that could not be processed. Its keys start with their partition and a dash. */
    record DeadLetters() implements TableKind {
        public static final String NAME = "dead_letters";
    }

    /** The log of an output. */
    record Log(String output) implements TableKind {
        public static final String PREFIX = "output:";
    }

    /** The records that wait for the watermark, before that stage folds them into that table. */
    record Held(String table, String stage) implements TableKind {
        public static final String INFIX = ":held:";

        /** The name of the source that has the fields of these records. */
        public String source() {
            return SourceKind.Retry.HELD_PREFIX + stage;
        }
    }

    /** What a window keeps of each key's recent records, to work out that table's fields. */
    record Panes(String table, String window) implements TableKind {
        private static final String INFIX = ":window:";

        public String name() {
            return table + INFIX + window;
        }

        /** Where a very busy key's records wait, if they run far ahead of the watermark. */
        public Held ahead() {
            return new Held(table, window + "_ahead");
        }
    }

    /** A table that was dropped, or that a restore replaced. It is there only to keep its number from being used again. */
    record Replaced(String formerName) implements TableKind {
        /** The catalog's version and a colon follow it, and then the former name. */
        public static final String PREFIX = "replaced:";
    }

    /** A name with a colon that this release does not give to any table. */
    record Unknown() implements TableKind {}

    static TableKind of(String name) {
        if (name.indexOf(':') < 0) return name.equals(DeadLetters.NAME) ? new DeadLetters() : new Declared();
        // A job may call a table "output" or "replaced". The name under which its records wait then has a prefix by
        // chance.
        if (name.startsWith(Held.INFIX, name.indexOf(':'))) return held(name);
        int colon = name.indexOf(':');
        if (name.startsWith(Panes.INFIX, colon))
            return new Panes(name.substring(0, colon), name.substring(colon + Panes.INFIX.length()));
        if (name.startsWith(Replaced.PREFIX))
            return new Replaced(name.substring(name.indexOf(':', Replaced.PREFIX.length()) + 1));
        return name.startsWith(Log.PREFIX) ? new Log(name.substring(Log.PREFIX.length())) : new Unknown();
    }

    private static Held held(String name) {
        int infix = name.indexOf(':');
        return new Held(name.substring(0, infix), name.substring(infix + Held.INFIX.length()));
    }

    /** Whether this table's rows are on their way into the rows of the same keys in that table. */
    default boolean feeds(String table) {
        return (this instanceof Held held && held.table.equals(table))
                || (this instanceof Panes panes && panes.table.equals(table));
    }

    /** Whether that table is a window's, or was until it was dropped or replaced. */
    static boolean holdsPanes(String name) {
        TableKind kind = of(name);
        return (kind instanceof Replaced replaced ? of(replaced.formerName()) : kind) instanceof Panes;
    }

    /** Whether the rows of that table are waiting records, or were until the table was dropped or replaced. */
    static boolean holdsRecords(String name) {
        TableKind kind = of(name);
        return (kind instanceof Replaced replaced ? of(replaced.formerName()) : kind) instanceof Held;
    }
}
