package io.tidetable.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Counts what was wrong, and keeps the first few in words. Any thread may add to it. */
public final class Findings {
    private static final int EXAMPLES = 20;

    public record Summary(long count, List<String> examples) {}

    private final List<String> examples = new ArrayList<>();
    private long count;

    public synchronized void add(Supplier<String> description) {
        count++;
        if (examples.size() < EXAMPLES) examples.add(description.get());
    }

    public synchronized void addAll(Summary other) {
        count += other.count;
        other.examples.stream().limit((long) EXAMPLES - examples.size()).forEach(examples::add);
    }

    public synchronized Summary summary() {
        return new Summary(count, List.copyOf(examples));
    }
}
