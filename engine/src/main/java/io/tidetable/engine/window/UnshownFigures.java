package io.tidetable.engine.window;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts, in one task, each key's figures that are on their way from its panes to its row. While any is, the panes are ahead of the
 * row, and a row that is made must not get their values. It follows from the task's records alone, so a replay counts alike.
 */
public final class UnshownFigures {
    private record Key(int paneTable, ByteBuffer key) {}

    private final Map<Key, Integer> counts = new HashMap<>(0);

    public void sent(int paneTable, byte[] key) {
        counts.merge(new Key(paneTable, ByteBuffer.wrap(key)), 1, Integer::sum);
    }

    public void shown(int paneTable, byte[] key) {
        counts.computeIfPresent(new Key(paneTable, ByteBuffer.wrap(key)), (_, count) -> count == 1 ? null : count - 1);
    }

    boolean any(int paneTable, byte[] key) {
        return !counts.isEmpty() && counts.containsKey(new Key(paneTable, ByteBuffer.wrap(key)));
    }
}
