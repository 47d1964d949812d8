package io.tidetable.core.controller.placement;

import io.tidetable.core.message.RowBudget;
import java.util.HashMap;
import java.util.Map;

/** A working count of the members' room for rows, as it will be after the moves that are under way or planned. */
final class RowBudgets {
    private final Map<String, RowBudget> reported;
    private final Map<String, Long> gained = new HashMap<>();

    RowBudgets(Map<String, RowBudget> reported) {
        this.reported = reported;
    }

    /** Whether one of the owner's partitions would fit the follower. */
    boolean fits(String owner, String follower) {
        return left(follower) >= of(owner).partitionBytes();
    }

    boolean isOver(String node) {
        return left(node) < 0;
    }

    void move(String owner, String follower) {
        gained.merge(owner, -of(owner).partitionBytes(), Long::sum);
        gained.merge(follower, of(owner).partitionBytes(), Long::sum);
    }

    private long left(String node) {
        return of(node).bytes() - gained.getOrDefault(node, 0L);
    }

    private RowBudget of(String node) {
        return reported.getOrDefault(node, RowBudget.NONE);
    }
}
