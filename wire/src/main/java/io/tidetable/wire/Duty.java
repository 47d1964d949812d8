package io.tidetable.wire;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.util.Arrays;
import java.util.Locale;

/**
 * Work of a job that cannot be made up for once a deploy has stopped it. A deploy that drops a duty must name it, as
 * {@code KIND:NAME}.
 */
public record Duty(Kind kind, String name) {
    public enum Kind {
        /** The stages that fold records into a table, apart from those of its timers. It is named as the table. */
        WRITERS(false, "no stage would write table '%s', so it would lack all later events for good"),
        /** Named {@code TABLE.FIELD}. */
        TIMER(false, "timer '%s' would not fire, and rows that it keeps past their lifetime would go"),
        /** The job's call of {@code changes()}. It is named as the table. */
        CHANGES(false, "the changes of table '%s' would never be reported, nor its pending expiries"),
        /** A stage in event time, named {@code TABLE.STAGE}. */
        STAGE(true, "acknowledged records wait for stage '%s', and would not be folded"),
        /** A Kafka sink, named as its output. */
        SINK(true, "the sink of output '%s' has records that it would never write"),
        /** What another job's feed takes, named as the output that the feed reads. No catalog lists it. */
        FEED(false, "other jobs' feeds of '%s' would stop"),
        /** A table's own rows, which go when the table becomes a copy. No catalog lists it. */
        ROWS(false, "table '%s' would become a copy, which deletes all rows that it has"),
        /** What a dropped copy has reported as changes, which a new copy of its name cannot know. No catalog lists it. */
        COPY(
                false,
                "the dropped copy '%s' would report all rows as new, so tables that the job has derived from its changes would count them twice"),
        /** The changes of a table's saved updates, which a job that hangs has not applied. No catalog lists it. */
        @Since(Format.V8)
        UPDATES(false, "the changes of saved updates of '%s' would become dead letters if they could look up a copy"),
        /** The reading of a source's field, named {@code SOURCE.FIELD}. No catalog lists it. */
        @Since(Format.V8)
        FIELD(
                false,
                "the values of field '%s' would be ignored (if the field has a new name, declare that by formerly(), or give --renamed %s=NEW)"),
        /** As {@link #FIELD}, if another field is to get the values. It is named {@code SOURCE.OLD=NEW}. */
        @Since(Format.V8)
        RENAMED(false, "a field would be renamed: %s"),
        /** As {@link #RENAMED}, if events that have only the old field are to be refused. */
        @Since(Format.V8)
        REPLACED(false, "a field would be replaced: %s"),
        /** Named {@code TABLE.WINDOW}. No catalog lists it. */
        @Since(Format.V8)
        WINDOW(
                false,
                "window '%s' would miss all later events, and its fields would keep their values and no longer fall"),
        /** Named {@code TABLE.FIELD}. No catalog lists it. */
        @Since(Format.V8)
        HISTORY(false, "the history of field '%s' would miss all later changes"),
        /** What the tables behind a flow that starts with the existing rows hold already. It is named {@code TABLE.FLOW}. No catalog lists it. */
        @Since(Format.V8)
        EXISTING(
                false,
                "flow '%s' would give all existing rows to a table that is not new, which counts them twice unless you have emptied it"),
        /** The time order of a running table that gains a running join, or an earlier table in event time, as a feeder. No catalog lists it. */
        @Since(Format.V9)
        ORDER(
                false,
                "table '%s' would get the records that are under way in a running join or an earlier stage in event time, and would fold them after newer ones (a new table would not)");

        private final boolean onlyWithBacklog;
        private final String loss;

        Kind(boolean onlyWithBacklog, String loss) {
            this.onlyWithBacklog = onlyWithBacklog;
            this.loss = loss;
        }

        /** Whether dropping such a duty loses nothing unless records are waiting for it. */
        public boolean onlyWithBacklog() {
            return onlyWithBacklog;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static Duty stage(String table, String stage) {
        return new Duty(Kind.STAGE, table + "." + stage);
    }

    public static Duty field(String source, String field) {
        return new Duty(Kind.FIELD, source + "." + field);
    }

    /** @throws IllegalArgumentException unless the text is {@code KIND:NAME} */
    public static Duty parse(String text) {
        for (Kind kind : Kind.values()) {
            String prefix = kind + ":";
            if (text.startsWith(prefix) && text.length() > prefix.length())
                return new Duty(kind, text.substring(prefix.length()));
        }
        throw new IllegalArgumentException(
                "'" + text + "' is not KIND:NAME, where KIND is one of " + Arrays.toString(Kind.values()));
    }

    /** For a {@link Kind#STAGE}: the table in which its records wait. */
    public String heldTable() {
        return name.replace(".", Catalog.HELD_INFIX);
    }

    /** What dropping it would do, as a clause. */
    public String loss() {
        return kind.loss.replace("%s", name);
    }

    @Override
    public String toString() {
        return kind + ":" + name;
    }
}
