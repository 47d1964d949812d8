package io.tidetable.core.controller;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Keeps nodes out of something for a while, and twice as long each time that they soon need it again. */
final class Probation {
    private static final int MOST_DOUBLINGS = 5;

    private record Sentence(long untilNanos, int doublings) {}

    private final long firstNanos;
    private final Map<String, Sentence> sentences = new HashMap<>();

    Probation(Duration first) {
        firstNanos = first.toNanos();
    }

    void begin(String node, long now) {
        Sentence last = sentences.get(node);
        boolean again = last != null && now - last.untilNanos < firstNanos << MOST_DOUBLINGS;
        int doublings = last != null && again ? Math.min(last.doublings + 1, MOST_DOUBLINGS) : 0;
        sentences.put(node, new Sentence(now + (firstNanos << doublings), doublings));
    }

    boolean holds(String node, long now) {
        Sentence sentence = sentences.get(node);
        return sentence != null && now < sentence.untilNanos;
    }
}
