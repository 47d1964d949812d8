package io.tidetable.wire.upgrade;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Declarations;
import io.tidetable.wire.DeployTimes;
import io.tidetable.wire.TimerDates;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Up to 0.6.0 a catalog could not gain a field, so it kept its {@link Declarations} and {@link DeployTimes} as sources that take
 * nothing, and one of them as a table without rows. This moves each fact to its typed place. Such a source leaves an empty one
 * behind, because the sources after it must keep their numbers.
 */
public final class ReleasedCatalog {
    /** Its fields name the sources that have gained fields, and their sizes are the first widths. */
    private static final String FIRST_WIDTHS = "declared:widths";

    private static final String FORMER_LIFETIMES = "former:lifetimes";
    private static final String SHARED_ROUNDS_MARK = "replaced:event-time-1";
    private static final String DECLARED = "declared:";
    private static final String WAITING_ORDER = "order:";
    private static final String EMPTIED = Catalog.REPLACED_PREFIX + "0:";

    private ReleasedCatalog() {}

    /** A catalog that has none of those sources comes back the same. */
    public static Catalog converted(Catalog released) {
        Catalog catalog = released;
        List<Catalog.Source> sources = new ArrayList<>(released.sources());
        for (int number = 0; number < sources.size(); number++) {
            Catalog.Source source = sources.get(number);
            String name = source.name();
            if (!name.startsWith(DECLARED) && !name.startsWith(WAITING_ORDER) && !name.equals(SHARED_ROUNDS_MARK))
                continue;
            catalog = withFact(catalog, source, number);
            sources.set(number, new Catalog.Source(EMPTIED + name, List.of(), false));
        }
        List<Catalog.Table> tables = new ArrayList<>(released.tables());
        int former = released.tableIndex(FORMER_LIFETIMES);
        if (former >= 0 && tables.get(former).expiryMillis() > 0) {
            catalog = catalog.withTimes(
                    catalog.times().withFormerLifetime(tables.get(former).expiryMillis()));
            tables.set(former, new Catalog.Table(FORMER_LIFETIMES, List.of(), 0));
        }
        return catalog.withSchemas(tables, sources);
    }

    private static Catalog withFact(Catalog catalog, Catalog.Source source, int number) {
        DeployTimes times = catalog.times();
        return switch (source.name()) {
            case "declared:timers" -> catalog.withTimes(times.withTimers(timerDates(lowerBounds(source))));
            case "declared:watches" -> catalog.withTimes(times.withWatches(lowerBounds(source)));
            case "declared:floors" -> catalog.withTimes(times.withOutputFloors(lowerBounds(source)));
            default -> catalog.declaring(draft -> declare(draft, source, number));
        };
    }

    private static void declare(Declarations.Draft draft, Catalog.Source source, int number) {
        List<String> names = source.fields().stream().map(Catalog.Field::name).toList();
        String name = source.name();
        int prefixLength = name.indexOf(':', name.startsWith(DECLARED) ? DECLARED.length() : 0) + 1;
        String subject = name.substring(prefixLength);
        switch (prefixLength == 0 ? name : name.substring(0, prefixLength)) {
            case "declared:order" -> draft.order = names;
            case FIRST_WIDTHS -> source.fields().forEach(entry -> draft.firstWidths.put(entry.name(), entry.size()));
            case "declared:unnamed-changes" -> draft.unnamedChanges.putAll(lowerBounds(source));
            case "declared:dropped:" -> draft.everDropped.put(subject, names);
            case "declared:absent:" -> draft.undeclared.put(subject, names);
            case "declared:waiting:" -> draft.waitingFields.put(subject, names);
            case WAITING_ORDER -> draft.waitingOrder.put(subject, source.fields());
            case Catalog.REPLACED_PREFIX -> draft.sharedRoundsFrom = number;
            default -> throw new IllegalArgumentException("no release has written a source named " + name);
        }
    }

    private static TimerDates timerDates(Map<String, Long> dates) {
        Long all = dates.remove(":all");
        long deployed = take(dates, ":deployed");
        var gap = new TimerDates.Gap(take(dates, ":backed-up"), take(dates, ":restored"));
        return all == null
                ? new TimerDates(TimerDates.Kind.NAMED, dates, 0, deployed, gap)
                : new TimerDates(TimerDates.Kind.UNNAMED, dates, all, deployed, gap);
    }

    private static long take(Map<String, Long> dates, String name) {
        return Objects.requireNonNullElse(dates.remove(name), 0L);
    }

    private static Map<String, Long> lowerBounds(Catalog.Source source) {
        Map<String, Long> bounds = new TreeMap<>();
        source.fields().forEach(entry -> bounds.put(entry.name(), entry.least()));
        return bounds;
    }
}
