package io.tidetable.cli.data;

import io.tidetable.client.RefusedException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * What reading an input leaves out. Everything is said, once, on standard error. Any thread may say something, but
 * lines are left out by the one that reads them in order.
 */
final class Remarks {
    private static final int MOST_NAMES = 100;

    private final Consumer<String> say;
    private final boolean skipBadLines;
    private final Set<String> unknownNames = ConcurrentHashMap.newKeySet();
    private final Set<String> topics = ConcurrentHashMap.newKeySet();
    private long skipped;
    private long heldBackFrom;

    Remarks(Consumer<String> say, boolean skipBadLines) {
        this.say = say;
        this.skipBadLines = skipBadLines;
    }

    void say(String remark) {
        say.accept(remark);
    }

    void sayOnce(String topic, String remark) {
        if (topics.add(topic)) say(remark);
    }

    void unknownField(String name) {
        if (unknownNames.size() >= MOST_NAMES || !unknownNames.add(name)) return;
        say("ignoring the unknown field '" + name + "'");
        if (unknownNames.size() == MOST_NAMES) say("further unknown fields are ignored without being named");
    }

    /** Beside an unknown field, one that never came is how a misnamed field looks. */
    void absentFields(List<String> names) {
        if (!unknownNames.isEmpty())
            for (String name : names) say("no line has the field '" + name + "', so it has its default");
    }

    /** Throws it, unless bad lines are to be skipped. */
    void badLine(RefusedException refusal) {
        if (!skipBadLines) throw refusal;
        skipped++;
        say("skipping " + refusal.getMessage());
    }

    void heldBack(long line) {
        heldBackFrom = line;
        say("holding back line " + line + ", which has no end yet. A later run sends it; if the input is complete,"
                + " run this again with --finished.");
    }

    long skipped() {
        return skipped;
    }

    boolean skipsBadLines() {
        return skipBadLines;
    }

    /** The first line that was held back, or 0. */
    long heldBackFrom() {
        return heldBackFrom;
    }
}
