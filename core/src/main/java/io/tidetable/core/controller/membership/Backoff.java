package io.tidetable.core.controller.membership;

import java.util.HashMap;
import java.util.Map;

/** Keeps a fenced node out for a while, and twice as long each time that it is soon fenced again. */
final class Backoff {
    private static final int MAX_DOUBLINGS = 5;

    private record Sentence(long fromNanos, long untilNanos, int doublings) {}

    private final Map<String, Sentence> sentences = new HashMap<>();

    /** @param firstNanos how long a first sentence lasts */
    void begin(String node, long firstNanos, long now) {
        Sentence last = sentences.get(node);
        boolean again = last != null && now - last.untilNanos < firstNanos << MAX_DOUBLINGS;
        int doublings = last != null && again ? Math.min(last.doublings + 1, MAX_DOUBLINGS) : 0;
        sentences.put(node, new Sentence(now, now + (firstNanos << doublings), doublings));
    }

    boolean holds(String node, long now) {
        Sentence sentence = sentences.get(node);
        return sentence != null && now < sentence.untilNanos;
    }

    long servedNanos(String node, long now) {
        Sentence sentence = sentences.get(node);
        return sentence == null ? 0 : now - sentence.fromNanos;
    }
}
