package io.tidetable.engine.definition;

import io.tidetable.wire.Catalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The round in which each table's stages in event time run. They must share one, or the earlier would take a key's records
 * up to the clock before the later had got any.
 *
 * @param version 1 for a job that an earlier release deployed, whose lineage replays only by the plan that it had then:
 *     each stage runs in the round in which its records arrive, and a look-up does not wait at all
 * @param byStage the round that each stage shares with the others on its table, if their records arrive in different ones
 */
record EventRounds(int version, Map<String, Integer> byStage) {
    static final EventRounds VERSION_1 = new EventRounds(1, Map.of());

    /** The first round works out the clock. */
    private static final int EARLIEST = 1;

    /**
     * A stage's round is fixed as it is declared, before the later stages on its table are known. So the job declares
     * itself again, with what the last try has shown, until they agree. They never do if one of them feeds another.
     * A job that an earlier release accepted may be such, so the folds alone then try to agree: their timers depend on it.
     */
    static Definition settle(Function<EventRounds, Definition> declare) {
        Definition first = declare.apply(new EventRounds(2, Map.of()));
        return settle(first, _ -> true, declare)
                .or(() -> settle(first, stage -> stage.folds, declare))
                .orElse(first);
    }

    private static Optional<Definition> settle(
            Definition first, Predicate<DeclaredSequence> sharing, Function<EventRounds, Definition> declare) {
        Definition job = first;
        for (int tries = 0; ; tries++) {
            List<DeclaredSequence> stages =
                    job.timing.sequences.stream().filter(sharing).toList();
            if (apart(stages).isEmpty()) return Optional.of(job);
            if (tries == first.timing.sequences.size()) return Optional.empty();
            Map<String, Integer> latest = new HashMap<>();
            for (DeclaredSequence stage : stages) latest.merge(stage.table.name, stage.round, Math::max);
            Map<String, Integer> byStage = new HashMap<>();
            for (DeclaredSequence stage : stages) byStage.put(stage.name, latest.get(stage.table.name));
            job = declare.apply(new EventRounds(2, byStage));
        }
    }

    static boolean isMarked(Catalog catalog) {
        return catalog.declarations().sharedRoundsFrom() > 0;
    }

    /** Refuses stages that cannot share a round, unless the cluster has them already, as after the restore of an old backup. */
    static void check(Definition job, @Nullable Catalog previous) {
        List<DeclaredSequence> apart = apart(job.timing.sequences);
        Definition.require(
                apart.stream().allMatch(stage -> previous != null && isKnown(stage, previous)),
                "stages " + apart.stream().map(stage -> stage.name).toList()
                        + " are in event time and share a table, but one gets its records through another, or through a stage on a"
                        + " table that another feeds, so a row cannot have them in the order of their times: give the later stage a table of its own");
    }

    /** A look-up of version 1 has no table of waiting records. It shows by its source, which is older than the first shared rounds. */
    static boolean isKnown(DeclaredSequence stage, Catalog previous) {
        int source = previous.sourceIndex(Catalog.RETRY_PREFIX + stage.name);
        return previous.tableIndex(stage.held.table.name) >= 0
                || (source >= 0
                        && (!isMarked(previous)
                                || source < previous.declarations().sharedRoundsFrom()));
    }

    /** The stages whose table has one in another round. */
    private static List<DeclaredSequence> apart(List<DeclaredSequence> all) {
        return all.stream()
                .filter(stage ->
                        all.stream().anyMatch(other -> other.table == stage.table && other.round != stage.round))
                .toList();
    }

    int earliestFor(String stage) {
        return byStage.getOrDefault(stage, EARLIEST);
    }

    boolean isVersion1() {
        return version == 1;
    }
}
