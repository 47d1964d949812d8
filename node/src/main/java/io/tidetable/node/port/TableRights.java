package io.tidetable.node.port;

import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Right;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdateReader;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.catalog.Overtaking;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.jobs.Feeds;
import io.tidetable.wire.kind.SourceKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Judges the requests of an account whose rights are limited to some tables. */
final class TableRights {
    private TableRights() {}

    /** Whether the request touches only a table on which the account has that right. */
    static boolean allow(Account account, Right right, Request request, Catalog catalog) {
        IntPredicate mayOn = table -> table >= 0
                && table < catalog.tables().size()
                && account.mayOn(right, catalog.tables().get(table).name());
        return switch (request) {
            case Request.Read read -> mayOn.test(read.table());
            case Request.Query query -> mayOn.test(query.rows().table());
            case Request.ReadRows listed ->
                !listed.targets().isEmpty() && listed.targets().stream().allMatch(target -> mayOn.test(target.table()));
            case Request.ReadOutput read -> mayOn.test(read.table());
            case Request.Update update -> mayOn.test(tableOf(update));
            case Request.Detour detour -> mayOn.test(tableOf(detour.update()));
            case Request.Produce batch -> mayOn.test(importedBy(batch.source(), catalog));
            case Request.ProgressReport report -> mayOn.test(importedBy(report.source(), catalog));
            // These tell and change nothing, and a scan or an import needs them.
            case Request.Pin _, Request.Leave _ ->
                IntStream.range(0, catalog.tables().size()).anyMatch(mayOn);
            default -> false;
        };
    }

    /** The map without the fields of the tables and sources on which the account has no right. A right for the whole job shows all. */
    static Reply.ClusterMap shownTo(Account account, Reply.ClusterMap map) {
        if (!account.rights().isEmpty()) return map;
        Predicate<String> shown = table -> Arrays.stream(Right.values()).anyMatch(right -> account.mayOn(right, table));
        Catalog catalog = map.catalog();
        var withheld = new Reply.Withheld(new ArrayList<>(), new ArrayList<>());
        List<Catalog.Table> tables = new ArrayList<>();
        for (Catalog.Table table : catalog.tables()) {
            boolean isShown = shown.test(table.name());
            tables.add(isShown ? table : new Catalog.Table(table.name(), List.of(), 0));
            if (!isShown) withheld.tables().add(table.name());
        }
        List<Catalog.Source> sources = new ArrayList<>();
        Map<String, Integer> firstWidths = new HashMap<>();
        for (Catalog.Source source : catalog.sources()) {
            String name = source.name();
            boolean isShown = source.kind() instanceof SourceKind.Import(String table)
                    ? shown.test(table)
                    : Outputs.isLog(name) && shown.test(name);
            sources.add(isShown ? source : new Catalog.Source(name, List.of(), source.live()));
            if (isShown) firstWidths.put(name, catalog.firstWidth(name));
            else withheld.sources().add(name);
        }
        Feeds feeds = catalog.feeds();
        return map.withholding(
                new Catalog(catalog.version(), tables, sources)
                        .withTimes(catalog.times())
                        .declaring(draft -> {
                            draft.firstWidths.putAll(firstWidths);
                            draft.derivations = catalog.derivations().ofTables(shown);
                            draft.revisedRules = catalog.declarations().revisedRules();
                            draft.overtakers.putAll(Overtaking.among(catalog, firstWidths.keySet()));

                            draft.feeds = new Feeds(
                                    feeds.published().stream()
                                            .filter(feed -> shown.test(feed.table()))
                                            .toList(),
                                    feeds.followed().stream()
                                            .filter(feed -> shown.test(feed.copy()))
                                            .toList(),
                                    feeds.lapses().stream()
                                            .filter(lapse -> shown.test(Outputs.PREFIX + lapse.output()))
                                            .toList(),
                                    List.of(),
                                    feeds.resumption());
                        }),
                withheld);
    }

    private static int tableOf(Request.Update update) {
        try {
            return new RowUpdateReader().open(update.body()).table();
        } catch (MalformedException _) {
            return -1;
        }
    }

    private static int importedBy(int source, Catalog catalog) {
        String name = source >= 0 && source < catalog.sources().size()
                ? catalog.sources().get(source).name()
                : "";
        return SourceKind.of(name) instanceof SourceKind.Import(String table) ? catalog.tableIndex(table) : -1;
    }
}
