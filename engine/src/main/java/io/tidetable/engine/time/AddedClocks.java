package io.tidetable.engine.time;

import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Timing;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.names.AwaitedClock;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A table's time never goes back. So a clock that a deploy adds to a running table must start where the table stands, or its old
 * records would be folded after newer ones. This notes such clocks in the catalog, and the {@link TimerService} moves them.
 */
public final class AddedClocks {
    private AddedClocks() {}

    /** A table that has no stage in event time any more keeps its entry, since its stage may come back with another source. */
    public static Catalog noted(Catalog catalog, Plan plan) {
        Map<String, Set<String>> awaited = new TreeMap<>();
        for (Timing.Sequence sequence : plan.timing().sequences())
            sequence.clocks()
                    .forEach(clock -> awaited.computeIfAbsent(
                                    catalog.tables().get(sequence.table()).name(), _ -> new TreeSet<>())
                            .add(plan.timing().clocks().get(clock).source()));
        return catalog.declaring(draft -> {
            draft.awaitedClocks.keySet().removeIf(table -> catalog.tableIndex(table) < 0);
            awaited.forEach((table, sources) -> {
                List<AwaitedClock> known = draft.awaitedClocks.getOrDefault(table, List.of());
                draft.awaitedClocks.put(
                        table,
                        sources.stream().map(source -> entryOf(source, known)).toList());
            });
        });
    }

    private static AwaitedClock entryOf(String source, List<AwaitedClock> known) {
        return known.stream()
                .filter(clock -> clock.source().equals(source))
                .findAny()
                .orElseGet(() -> new AwaitedClock(
                        source, known.stream().map(AwaitedClock::source).toList(), TimerDates.UNDATED));
    }
}
