package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * R4: an epoch's order of events holds within each round, but a later event with a shorter path through the job can reach a row first.
 * The catalog records for which sources that can happen. Events of those take effect in order only if they are in different epochs.
 */
public final class Overtaking {
    private Overtaking() {}

    /** Whether an event of source {@code later} may reach a row before an earlier event of its epoch does. True if nobody knows. */
    public static boolean isPossible(Catalog catalog, int earlier, int later) {
        List<Catalog.Source> sources = catalog.sources();
        if (Math.max(earlier, later) >= sources.size()) return true;
        Map<String, List<String>> overtakers = catalog.declarations().overtakers();
        List<String> ofEarlier = overtakers.get(sources.get(earlier).name());
        String name = sources.get(later).name();
        return ofEarlier == null || !overtakers.containsKey(name) || ofEarlier.contains(name);
    }

    /** What the catalog records about those sources alone. */
    public static Map<String, List<String>> among(Catalog catalog, Set<String> sources) {
        return catalog.declarations().overtakers().entrySet().stream()
                .filter(each -> sources.contains(each.getKey()))
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        each -> each.getValue().stream()
                                .filter(sources::contains)
                                .toList()));
    }

    /** @param overtakers as in {@link io.tidetable.wire.Declarations} */
    public static Catalog noted(Catalog catalog, Map<String, List<String>> overtakers) {
        return catalog.declaring(draft -> {
            draft.overtakers.clear();
            draft.overtakers.putAll(overtakers);
        });
    }
}
