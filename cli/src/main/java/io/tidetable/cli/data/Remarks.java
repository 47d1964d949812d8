package io.tidetable.cli.data;

import io.tidetable.client.RefusedException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** What reading an input leaves out. Everything is said, once, on standard error. Any thread. */
final class Remarks {
    private static final int MOST_NAMES = 100;

    private final Consumer<String> say;
    private final boolean skipBadLines;
    private final Set<String> unknownNames = ConcurrentHashMap.newKeySet();
    private final AtomicLong skipped = new AtomicLong();

    Remarks(Consumer<String> say, boolean skipBadLines) {
        this.say = say;
        this.skipBadLines = skipBadLines;
    }

    void say(String remark) {
        say.accept(remark);
    }

    void unknownField(String name) {
        if (unknownNames.size() >= MOST_NAMES || !unknownNames.add(name)) return;
        say("ignoring the unknown field '" + name + "'");
        if (unknownNames.size() == MOST_NAMES) say("further unknown fields are ignored without being named");
    }

    /** Throws it, unless bad lines are to be skipped. */
    void badLine(RefusedException refusal) {
        if (!skipBadLines) throw refusal;
        skipped.incrementAndGet();
        say("skipping " + refusal.getMessage());
    }

    long skipped() {
        return skipped.get();
    }
}
