package io.tidetable.wire;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.jobs.Feeds;
import io.tidetable.wire.names.AwaitedClock;
import io.tidetable.wire.names.Derivations;
import io.tidetable.wire.names.SourceNames;
import io.tidetable.wire.names.WindowField;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the deploys so far have declared beside their schemas. Each deploy starts from its predecessor's.
 *
 * @param order the current job's stages, and the fields of the records between stages, in the order that gives them their ids on
 *     every node. It is empty for a job that a release before 0.6.0 deployed.
 * @param sharedRoundsFrom how many sources the catalog had when a job's stages in event time first shared their rounds, or 0 if
 *     none has yet
 * @param firstWidths the {@link Catalog#firstWidth} of each source that has gained fields
 * @param everDropped by source: the fields that some job of a release up to 0.8.0 has dropped, even if a later one brought them back
 * @param undeclared by source: the fields that the current job does not declare
 * @param waitingFields by stage in event time: the fields that the last job with that stage gave its records
 * @param waitingOrder by table of waiting records: the key and the time under which the records wait
 * @param unnamedChanges by table: the first epoch of its {@code UnnamedChanges}
 * @param ranked by table: the fields by which the current job ranks it
 * @param everyCallWrites whether a fold's call to change a row renews the row even if it changes no byte. Up to 0.7.0 some such
 *     calls did not, and the lineage of those releases replays only by their rule.
 * @param sourceNames by source. One that only releases up to 0.8.0 have deployed has no entry.
 * @param joinTables the tables in which a join of any job has kept its records
 * @param windowFields by table: the fields that a window of any job has written
 * @param revisedRules whether the built-in folds follow the {@link io.tidetable.wire.upgrade.RevisedRules}
 * @param awaitedClocks by table in event time. Only the revised rules record them.
 * @param guardedStages the stages in event time that may not read their table's windows. Only the revised rules record them.
 * @param overtakers by source: the sources that {@linkplain io.tidetable.wire.catalog.Overtaking may overtake} it. Only the revised rules
 *     record them.
 */
public record Declarations(
        List<String> order,
        int sharedRoundsFrom,
        Map<String, Integer> firstWidths,
        Map<String, List<String>> everDropped,
        Map<String, List<String>> undeclared,
        Map<String, List<String>> waitingFields,
        Map<String, List<Catalog.Field>> waitingOrder,
        Map<String, Long> unnamedChanges,
        Map<String, List<String>> ranked,
        Feeds feeds,
        @Since(Format.V7) boolean everyCallWrites,
        @Since(Format.V8) Map<String, SourceNames> sourceNames,
        @Since(Format.V8) List<String> joinTables,
        @Since(Format.V8) Map<String, List<WindowField>> windowFields,
        @Since(Format.V8) Derivations derivations,
        @Since(Format.V9) boolean revisedRules,
        @Since(Format.V9) Map<String, List<AwaitedClock>> awaitedClocks,
        @Since(Format.V9) List<String> guardedStages,
        @Since(Format.V9) Map<String, List<String>> overtakers) {
    public static final Declarations NONE = new Declarations(
            List.of(),
            0,
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Feeds.NONE,
            false,
            Map.of(),
            List.of(),
            Map.of(),
            Derivations.NONE,
            false,
            Map.of(),
            List.of(),
            Map.of());

    /** A backup has these as JSON, and one of an earlier release lacks these members. */
    public Declarations {
        sourceNames = Objects.requireNonNullElse(sourceNames, Map.of());
        joinTables = Objects.requireNonNullElse(joinTables, List.of());
        windowFields = Objects.requireNonNullElse(windowFields, Map.of());
        guardedStages = Objects.requireNonNullElse(guardedStages, List.of());
        awaitedClocks = Objects.requireNonNullElse(awaitedClocks, Map.of());
        overtakers = Objects.requireNonNullElse(overtakers, Map.of());
        derivations = Objects.requireNonNullElse(derivations, Derivations.NONE);
    }

    /** A copy that may be changed; see {@link Catalog#declaring}. */
    public static final class Draft {
        public List<String> order;
        public int sharedRoundsFrom;
        public Feeds feeds;
        public Derivations derivations;
        public boolean everyCallWrites;
        public boolean revisedRules;
        public List<String> guardedStages;
        public final Map<String, Integer> firstWidths;
        public final Map<String, List<String>> everDropped;
        public final Map<String, List<String>> undeclared;
        public final Map<String, List<String>> waitingFields;
        public final Map<String, List<Catalog.Field>> waitingOrder;
        public final Map<String, Long> unnamedChanges;
        public final Map<String, List<String>> ranked;
        public final Map<String, SourceNames> sourceNames;
        public final Set<String> joinTables;
        public final Map<String, List<WindowField>> windowFields;
        public final Map<String, List<AwaitedClock>> awaitedClocks;
        public final Map<String, List<String>> overtakers;

        Draft(Declarations from) {
            order = from.order;
            feeds = from.feeds;
            derivations = from.derivations;
            everyCallWrites = from.everyCallWrites;
            revisedRules = from.revisedRules;
            guardedStages = from.guardedStages;
            sharedRoundsFrom = from.sharedRoundsFrom;
            firstWidths = new TreeMap<>(from.firstWidths);
            everDropped = new TreeMap<>(from.everDropped);
            undeclared = new TreeMap<>(from.undeclared);
            waitingFields = new TreeMap<>(from.waitingFields);
            waitingOrder = new TreeMap<>(from.waitingOrder);
            unnamedChanges = new TreeMap<>(from.unnamedChanges);
            ranked = new TreeMap<>(from.ranked);
            sourceNames = new TreeMap<>(from.sourceNames);
            joinTables = new TreeSet<>(from.joinTables);
            windowFields = new TreeMap<>(from.windowFields);
            awaitedClocks = new TreeMap<>(from.awaitedClocks);
            overtakers = new TreeMap<>(from.overtakers);
        }

        Declarations finish() {
            return new Declarations(
                    order,
                    sharedRoundsFrom,
                    firstWidths,
                    everDropped,
                    undeclared,
                    waitingFields,
                    waitingOrder,
                    unnamedChanges,
                    ranked,
                    feeds,
                    everyCallWrites,
                    sourceNames,
                    List.copyOf(joinTables),
                    windowFields,
                    derivations,
                    revisedRules,
                    awaitedClocks,
                    guardedStages,
                    overtakers);
        }
    }
}
