package io.tidetable.node.port;

import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Right;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdateReader;
import io.tidetable.wire.codec.MalformedException;
import java.util.function.IntPredicate;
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
            case Request.Scan scan -> mayOn.test(scan.table());
            case Request.ScanFrom scan -> mayOn.test(scan.table());
            case Request.ReadOutput read -> mayOn.test(read.table());
            case Request.Update update -> mayOn.test(tableOf(update));
            case Request.Produce batch -> mayOn.test(importedBy(batch.source(), catalog));
            case Request.ProgressReport report -> mayOn.test(importedBy(report.source(), catalog));
            // These tell and change nothing, and a scan or an import needs them.
            case Request.Pin _, Request.Leave _ ->
                IntStream.range(0, catalog.tables().size()).anyMatch(mayOn);
            default -> false;
        };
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
        return name.startsWith(Catalog.IMPORT_PREFIX)
                ? catalog.tableIndex(name.substring(Catalog.IMPORT_PREFIX.length()))
                : -1;
    }
}
