package io.tidetable.tools.input;

import io.tidetable.client.RefusedException;
import io.tidetable.client.json.Lines;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * What reading an input leaves out. Everything is said, once, on standard error. Any thread may say something, but
 * lines are left out by the one that reads them in order.
 */
public final class Remarks {
    private static final int MAX_NAMES = 100;

    private final Consumer<String> say;
    private final boolean skipBadLines;
    private final Set<String> unknownNames = ConcurrentHashMap.newKeySet();
    private final Set<String> topics = ConcurrentHashMap.newKeySet();
    private final long takenLines;
    private final boolean silent;
    private long skipped;
    private long lastSkipped;
    private long heldBackFrom;

    public Remarks(Consumer<String> say, boolean skipBadLines) {
        this(say, skipBadLines, 0, false);
    }

    private Remarks(Consumer<String> say, boolean skipBadLines, long takenLines, boolean silent) {
        this.silent = silent;
        this.say = say;
        this.skipBadLines = skipBadLines;
        this.takenLines = takenLines;
    }

    /** For a reading that says nothing, and skips every bad line. */
    public static Remarks silent(long takenLines) {
        return new Remarks(_ -> {}, true, takenLines, true);
    }

    /** For a reading that neither checks nor packs that many lines, because an earlier run has dealt with them. */
    public Remarks after(long lines) {
        return new Remarks(say, skipBadLines, lines, silent);
    }

    /** Whether this reading is the one that checks the input, and checks it from its first line. */
    public boolean judgesAll() {
        return !silent && takenLines == 0;
    }

    /** Whether this reading is the one that checks the input's new lines. */
    public boolean judges() {
        return !silent;
    }

    public long takenLines() {
        return takenLines;
    }

    public void say(String remark) {
        say.accept(remark);
    }

    public void sayOnce(String topic, String remark) {
        if (topics.add(topic)) say(remark);
    }

    void unknownField(String name) {
        if (unknownNames.size() >= MAX_NAMES || !unknownNames.add(name)) return;
        say("ignoring the unknown field '" + name + "'");
        if (unknownNames.size() == MAX_NAMES) say("further unknown fields are ignored without being named");
    }

    public void unknownColumn(int number, String name) {
        if (!name.isBlank()) unknownNames.add(name.strip());
        say("ignoring column " + number + ", '" + name + "', which is not a field");
    }

    /** The names in the input that are no fields. */
    public Set<String> unknownNames() {
        return Set.copyOf(unknownNames);
    }

    /** Whether the input may have had values for that field, if the job had had the field. */
    public boolean mayHaveIgnored(String field) {
        String folded = ColumnNames.folded(field);
        return unknownNames.size() >= MAX_NAMES
                || unknownNames.stream()
                        .map(ColumnNames::folded)
                        .anyMatch(name -> folded.equals(name) || folded.startsWith(name + "."));
    }

    /** Throws, unless bad lines are to be skipped. */
    public void badLine(long line, RefusedException cause) {
        if (line <= takenLines) return;
        RefusedException refusal = Lines.atLine(line, cause);
        if (!skipBadLines) throw refusal;
        skipped++;
        lastSkipped = line;
        say("skipping " + refusal.getMessage());
    }

    public void heldBack(long line) {
        if (line <= takenLines) return;
        heldBackFrom = line;
        say("holding back line " + line + ", which has no end yet. A later run sends it; if the input is complete,"
                + " run this again with --finished.");
    }

    public long skipped() {
        return skipped;
    }

    /** The last bad line that was left out, or 0. */
    public long lastSkipped() {
        return lastSkipped;
    }

    public boolean skipsBadLines() {
        return skipBadLines;
    }

    /** The first line that was held back, or 0. */
    public long heldBackFrom() {
        return heldBackFrom;
    }
}
