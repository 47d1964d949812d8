package io.tidetable.node.port;

import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Request;
import io.tidetable.wire.backup.BackupTask;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.upgrade.Release;
import java.util.Optional;

/** Backups and erasures run in the client, and go by the catalog. An earlier release's client sees only the part that its format has. */
final class EarlierTools {
    private EarlierTools() {}

    /** Each backup saves the idempotency keys, by itself or through the nodes. Each erasure asks for the key fields before it deletes. */
    static boolean needsWholeCatalog(Request request) {
        return switch (request) {
            case Request.ScanKeys _, AdminRequest.GetKeyFields _ -> true;
            case Request.RunBackupTask run -> run.task() instanceof BackupTask.Save;
            case Request.Ticketed ticketed -> needsWholeCatalog(ticketed.request());
            default -> false;
        };
    }

    /** Why a client of that format may neither back up that job nor erase in it, if it may not. */
    static Optional<String> objection(Format client, Catalog catalog) {
        if (!oldestFormatFor(catalog).isAfter(client)) return Optional.empty();
        return Optional.of(
                "a client of %s does not know this job's windows, joins, histories, indexes or derived tables, so its backup or erasure would be incomplete: use the command or client of %s"
                        .formatted(client.release(), Release.CURRENT));
    }

    /** The tables decide, since a history or a window that a deploy has dropped keeps its rows. */
    private static Format oldestFormatFor(Catalog catalog) {
        boolean hasNewKinds = !catalog.declarations().joinTables().isEmpty()
                || catalog.tables().stream()
                        .map(Catalog.Table::kind)
                        .anyMatch(kind -> kind instanceof TableKind.Derived || kind instanceof TableKind.Panes);
        return hasNewKinds ? Format.V8 : Format.OLDEST;
    }
}
