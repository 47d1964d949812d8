package io.tidetable.cli.command;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Status;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.view.JobView;
import java.util.List;

/** Says what the cluster's own tables and stages are for, in the names that the job has declared. JSON keeps the stored names. */
public final class PlainNames {
    private PlainNames() {}

    /** A dropped table keeps its stored name, since {@code table drop} takes that. */
    public static String table(String name) {
        return switch (TableKind.of(name)) {
            case TableKind.Log log -> log.output() + " (output)";
            case TableKind.Held held -> held.table() + " (waiting for " + held.stage() + ")";
            case TableKind.Panes panes -> panes.table() + " (window " + panes.window() + ")";
            case TableKind.History history -> history.table() + " (history)";
            case TableKind.Index index -> index.table() + " (index by " + index.field() + ")";
            case TableKind.Fill fill -> fill.table() + " (progress of " + fill.flow() + ")";
            case TableKind.Declared _, TableKind.DeadLetters _, TableKind.Replaced _, TableKind.Unknown _ -> name;
        };
    }

    /** A job's own stage may end like one of the engine's, so the job's tables and watermarks decide. */
    public static String stage(String name, JobView view, List<Status.TableSize> tables) {
        for (Status.TableSize table : tables) {
            TableKind kind = TableKind.of(table.name());
            if (kind instanceof TableKind.Held held) {
                if (name.equals(held.stage() + "_wait")) return held.stage() + " (holding records)";
                if (name.equals(held.stage() + "_release")) return held.stage() + " (releasing records)";
            } else if (kind instanceof TableKind.Panes panes) {
                if (name.equals(panes.window() + "_slide")) return panes.window() + " (moving the window)";
                if (name.equals(panes.window() + "_show")) return panes.window() + " (writing its fields)";
            }
        }
        for (JobView.Watermark watermark : view.watermarks()) {
            String source = watermark.source();
            if (name.equals(source + "_time")) return source + " (reporting times)";
            if (name.equals(source + Catalog.TICK_SUFFIX)) return source + " (moving the watermark)";
        }
        return name;
    }
}
