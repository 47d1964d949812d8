package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Duty;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.WindowField;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a deploy makes of the running job's duties.
 *
 * @param named the duties that the deploy may drop. One that the running job lacks is ignored, so that a deploy can be run again.
 */
public record DutyChange(List<Duty> running, List<Duty> next, List<Duty> named) {
    private static final Pattern FLAGS = Pattern.compile("( --drop \\S+)+$");

    /** The flags at the end of a {@link #problem}, each with a space before it. Any other text has none. */
    public static Optional<String> flagsAskedBy(String refusal) {
        return FLAGS.matcher(refusal).results().map(MatchResult::group).findFirst();
    }

    /**
     * Also counts as dropped the rows of each table that turns into a copy between those catalogs, the feed of each that stops being
     * one, and the past of each watched copy that comes back after its table was dropped.
     */
    public DutyChange withCopies(Catalog before, Catalog after) {
        Stream<Duty> rows = before.tables().stream()
                .map(Catalog.Table::name)
                .filter(table -> before.feeds().filling(table).isEmpty()
                        && after.feeds().filling(table).isPresent())
                .map(table -> new Duty(Duty.Kind.ROWS, table));
        Stream<Duty> feeds = before.feeds().followed().stream()
                .filter(feed ->
                        feed.fillsCopy() && after.feeds().filling(feed.copy()).isEmpty())
                .map(feed -> new Duty(Duty.Kind.WRITERS, feed.copy()));
        // A copy's source outlasts its table.
        Stream<Duty> pasts = after.feeds().followed().stream()
                .filter(feed -> feed.fillsCopy() && after.isWatched(after.tableIndex(feed.copy())))
                .filter(feed -> before.sourceIndex(feed.source()) >= 0 && before.tableIndex(feed.copy()) < 0)
                .map(feed -> new Duty(Duty.Kind.COPY, feed.copy()));
        return new DutyChange(
                Stream.of(running.stream(), rows, feeds, pasts)
                        .flatMap(each -> each)
                        .toList(),
                next,
                named);
    }

    /** Also counts as dropped each source's field of which nobody has said what becomes of it. */
    public DutyChange withFields(Catalog before, Catalog after) {
        return new DutyChange(
                Stream.concat(running.stream(), FieldAnswers.open(before, after).stream())
                        .toList(),
                next,
                named);
    }

    /** Also counts the windows and histories of both jobs, each new flow of existing rows into a table that is not new, and the order of each table that gains a running feeder. */
    public DutyChange withDerived(Catalog before, Catalog after) {
        Stream<Duty> repeats = after.derivations()
                .walksSince(before.derivations())
                .filter(fill -> before.tableIndex(fill.table()) >= 0)
                .filter(fill -> fill.reaches().stream()
                        .anyMatch(table ->
                                TableKind.of(table) instanceof TableKind.Declared && before.tableIndex(table) >= 0))
                .map(fill -> new Duty(Duty.Kind.EXISTING, fill.table() + "." + fill.name()));
        return new DutyChange(
                Stream.of(running.stream(), windows(before), histories(before), repeats, brokenOrders(before, after))
                        .flatMap(each -> each)
                        .toList(),
                Stream.of(next.stream(), windows(after), histories(after))
                        .flatMap(each -> each)
                        .toList(),
                named);
    }

    /** A feeder that has run may hold records which are older than the time that the table has reached. A new one holds none. */
    private static Stream<Duty> brokenOrders(Catalog before, Catalog after) {
        Set<String> running = before.declarations().awaitedClocks().keySet();
        return after.declarations().awaitedClocks().keySet().stream()
                .filter(running::contains)
                .filter(table -> feedersOf(table, after)
                        .filter(running::contains)
                        .anyMatch(feeder -> feedersOf(table, before).noneMatch(feeder::equals)))
                .map(table -> new Duty(Duty.Kind.ORDER, table));
    }

    private static Stream<String> feedersOf(String table, Catalog catalog) {
        return catalog.declarations().awaitedClocks().getOrDefault(table, List.of()).stream()
                .flatMap(clock -> clock.feeders().stream());
    }

    private static Stream<Duty> histories(Catalog catalog) {
        return catalog.derivations().histories().entrySet().stream()
                .flatMap(table -> table.getValue().since().keySet().stream()
                        .map(field -> new Duty(Duty.Kind.HISTORY, table.getKey() + "." + field)));
    }

    /** They are not among a catalog's duties, since clients get those, and older ones know no such kind. */
    private static Stream<Duty> windows(Catalog catalog) {
        return catalog.declarations().windowFields().entrySet().stream()
                .flatMap(table -> table.getValue().stream()
                        .filter(WindowField::declared)
                        .map(field -> new Duty(Duty.Kind.WINDOW, table.getKey() + "." + field.window())))
                .distinct();
    }

    /** The stage in which a window's cells wait comes and goes with that window. */
    private boolean isPartOfWindow(Duty duty) {
        return running.stream()
                .filter(window -> window.kind() == Duty.Kind.WINDOW)
                .map(window -> window.name().split("\\.", 2))
                .map(names -> new TableKind.Panes(names[0], names[1]).ahead())
                .anyMatch(ahead -> duty.equals(Duty.stage(ahead.table(), ahead.stage())));
    }

    /** Whether the new job has duties, and none of the running job's. */
    public boolean isAnotherJob() {
        return !next.isEmpty() && Collections.disjoint(running, next);
    }

    /**
     * Why the deploy must be refused, if it must.
     *
     * @param command what the operator is to do again with flags, such as "deploy"
     * @param hasBacklog asked of the duties that matter {@linkplain Duty.Kind#onlyWithBacklog only with a backlog}
     */
    public Optional<String> problem(String command, Predicate<Duty> hasBacklog) {
        List<Duty> kept = named.stream().filter(next::contains).toList();
        if (!kept.isEmpty())
            return Optional.of(
                    "the new job still has " + kept + ". --drop only lets a deploy go without what it names");
        List<Duty> lost = running.stream()
                .filter(duty -> !next.contains(duty) && !named.contains(duty))
                .filter(duty -> !isPartOfWindow(duty))
                .filter(duty -> !duty.kind().onlyWithBacklog() || hasBacklog.test(duty))
                .toList();
        if (lost.isEmpty()) return Optional.empty();
        return Optional.of("under the new job, "
                + lost.stream().map(Duty::loss).collect(Collectors.joining("; "))
                + ". Nothing has changed. To accept that, " + command + " with"
                + lost.stream().map(duty -> " --drop " + duty).collect(Collectors.joining()));
    }
}
