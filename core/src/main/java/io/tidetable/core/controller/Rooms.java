package io.tidetable.core.controller;

import io.tidetable.core.message.RowRoom;
import java.util.HashMap;
import java.util.Map;

/** A working count of the members' room for rows, as it will be after the moves that are under way or planned. */
final class Rooms {
    private final Map<String, RowRoom> reported;
    private final Map<String, Long> gained = new HashMap<>();

    Rooms(Map<String, RowRoom> reported) {
        this.reported = reported;
    }

    /** Whether one of the owner's partitions would fit the heir. */
    boolean fits(String owner, String heir) {
        return left(heir) >= of(owner).partitionBytes();
    }

    boolean isOver(String node) {
        return left(node) < 0;
    }

    void move(String owner, String heir) {
        gained.merge(owner, -of(owner).partitionBytes(), Long::sum);
        gained.merge(heir, of(owner).partitionBytes(), Long::sum);
    }

    private long left(String node) {
        return of(node).bytes() - gained.getOrDefault(node, 0L);
    }

    private RowRoom of(String node) {
        return reported.getOrDefault(node, RowRoom.NONE);
    }
}
