package io.tidetable.simulator.time;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What happened in a run: always as a hash, which shows that a seed repeats, and on request as lines to read. */
public final class Trace {
    private final Timeline timeline;
    private final @Nullable Consumer<String> lines;
    private final Map<String, Long> tally = new TreeMap<>();
    private long hash;

    public Trace(Timeline timeline, @Nullable Consumer<String> lines) {
        this.timeline = timeline;
        this.lines = lines;
    }

    /** @param essence stands for the text in the hash, since making the text would cost more than the run */
    public void note(long essence, Supplier<String> text) {
        hash = Long.rotateLeft((hash ^ essence ^ (timeline.now() << 20)) * 0x9E3779B97F4A7C15L, 29);
        if (lines != null) lines.accept(String.format(Locale.ROOT, "%10.6f %s", timeline.now() / 1e9, text.get()));
    }

    public void note(String text) {
        note(text.hashCode(), () -> text);
    }

    /** Counts something that a sweep should be seen to reach. */
    public void count(String what, long times) {
        tally.merge(what, times, Long::sum);
    }

    public Map<String, Long> tally() {
        return tally;
    }

    public long hash() {
        return hash;
    }
}
