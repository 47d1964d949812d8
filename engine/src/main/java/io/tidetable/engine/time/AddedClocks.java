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
 * It also notes each table's feeders. One that is running cannot be moved, so a deploy that adds it to a running table is refused.
 */
public final class AddedClocks {
    private AddedClocks() {}

    /** A table that has no stage in event time any more keeps its entry, since its stage may come back with another source. */
    public static Catalog noted(Catalog catalog, Plan plan) {
        // By table and source, the feeders by way of which the table waits for that source.
        Map<String, Map<String, Set<String>>> awaited = new TreeMap<>();
        List<Timing.Sequence> sequences = plan.timing().sequences();
        for (Timing.Sequence sequence : sequences)
            for (int clock : sequence.clocks().toArray()) {
                Set<String> feeders = awaited.computeIfAbsent(
                                catalog.tables().get(sequence.table()).name(), _ -> new TreeMap<>())
                        .computeIfAbsent(plan.timing().clocks().get(clock).source(), _ -> new TreeSet<>());
                sequence.feeders().stream()
                        .map(sequences::get)
                        .filter(feeder -> feeder.clocks().anyMatch(each -> each == clock))
                        .forEach(feeder ->
                                feeders.add(catalog.tables().get(feeder.table()).name()));
            }
        return catalog.declaring(draft -> {
            draft.awaitedClocks.keySet().removeIf(table -> catalog.tableIndex(table) < 0);
            awaited.forEach((table, sources) -> {
                List<AwaitedClock> known = draft.awaitedClocks.getOrDefault(table, List.of());
                draft.awaitedClocks.put(
                        table,
                        sources.entrySet().stream()
                                .map(source -> entryOf(source.getKey(), known).through(List.copyOf(source.getValue())))
                                .toList());
            });
        });
    }

    private static AwaitedClock entryOf(String source, List<AwaitedClock> known) {
        return known.stream()
                .filter(clock -> clock.source().equals(source))
                .findAny()
                .orElseGet(() -> new AwaitedClock(
                        source, known.stream().map(AwaitedClock::source).toList(), TimerDates.UNDATED, List.of()));
    }
}
