package io.tidetable.core.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds this node's uncommitted updates by request id. They lie in one map for each stamp, so a commit forgets them whole. */
final class PendingIds {
    private record Id(int partition, long high, long low) {}

    private record Stamped(long stamp, Map<Id, PendingUpdate> updates) {}

    private final List<Stamped> stamps = new ArrayList<>();

    void add(PendingUpdate update) {
        stamped(update.stamp).put(idOf(update), update);
    }

    void remove(PendingUpdate update) {
        stamped(update.stamp).remove(idOf(update));
    }

    @Nullable
    PendingUpdate find(int partition, long high, long low) {
        Id id = new Id(partition, high, low);
        for (Stamped stamped : stamps) {
            PendingUpdate update = stamped.updates.get(id);
            if (update != null) return update;
        }
        return null;
    }

    void forgetUpTo(long committed) {
        stamps.removeIf(stamped -> stamped.stamp <= committed);
    }

    private Map<Id, PendingUpdate> stamped(long stamp) {
        for (Stamped stamped : stamps) {
            if (stamped.stamp == stamp) return stamped.updates;
        }
        int likelySize = stamps.isEmpty() ? 0 : stamps.getLast().updates.size();
        stamps.add(new Stamped(stamp, HashMap.newHashMap(likelySize)));
        return stamps.getLast().updates;
    }

    private static Id idOf(PendingUpdate update) {
        return new Id(update.entry.partition(), update.entry.requestHigh(), update.entry.requestLow());
    }
}
