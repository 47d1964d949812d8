package io.tidetable.core.deputy;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Passes numbered messages on once each and in order, by whichever ways and however often they come. */
final class Inbox<T> {
    private final Map<Long, T> early = new HashMap<>(0);
    private long taken;

    long taken() {
        return taken;
    }

    /** R16: a lease must not overtake the decisions before it, so a message waits for all earlier ones. */
    void add(long number, T message, Consumer<T> receiver) {
        if (number < taken) return;
        early.put(number, message);
        for (T next; (next = early.remove(taken)) != null; taken++) receiver.accept(next);
    }
}
