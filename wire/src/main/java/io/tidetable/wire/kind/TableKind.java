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

    /** A table that the cluster derives from a job's table, and that nobody else writes. */
    sealed interface Derived extends TableKind {
        /** The table that it is derived from. */
        String table();

        String name();
    }

    /** The past changes of each of that table's rows, under the row's key. */
    record History(String table) implements Derived {
        private static final String SUFFIX = ":history:log";

        @Override
        public String name() {
            return table + SUFFIX;
        }
    }

    /** The keys of that table's rows, by the value of that field. */
    record Index(String table, String field) implements Derived {
        private static final String INFIX = ":index:";

        @Override
        public String name() {
            return table + INFIX + field;
        }

        public Fill fill() {
            return new Fill(table, "by:" + field);
        }
    }

    /** How far that flow of the table's changes has got with the rows that existed before the flow. */
    record Fill(String table, String flow) implements Derived {
        private static final String INFIX = ":fill:";

        @Override
        public String name() {
            return table + INFIX + flow;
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
        if (name.startsWith(History.SUFFIX, colon)) return new History(name.substring(0, colon));
        if (name.startsWith(Index.INFIX, colon))
            return new Index(name.substring(0, colon), name.substring(colon + Index.INFIX.length()));
        if (name.startsWith(Fill.INFIX, colon))
            return new Fill(name.substring(0, colon), name.substring(colon + Fill.INFIX.length()));
        if (name.startsWith(Replaced.PREFIX))
            return new Replaced(name.substring(name.indexOf(':', Replaced.PREFIX.length()) + 1));
        return name.startsWith(Log.PREFIX) ? new Log(name.substring(Log.PREFIX.length())) : new Unknown();
    }

    private static Held held(String name) {
        int infix = name.indexOf(':');
        return new Held(name.substring(0, infix), name.substring(infix + Held.INFIX.length()));
    }

    /** Whether this table's rows belong to the rows of the same keys in that table, and so must go when those are erased. */
    default boolean belongsTo(String table) {
        return (this instanceof Held held && held.table.equals(table))
                || (this instanceof Panes panes && panes.table.equals(table))
                || (this instanceof History history && history.table.equals(table));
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

    /** Whether that table was an index or a fill that a later job lacked. The engine deletes its rows. */
    static boolean isAbandoned(String name) {
        if (!(of(name) instanceof Replaced replaced)) return false;
        TableKind former = of(replaced.formerName());
        return former instanceof Index || former instanceof Fill;
    }

    /** The name of the table whose rights cover this one. */
    static String guardedAs(String name) {
        return of(name) instanceof Derived derived ? derived.table() : name;
    }
}
