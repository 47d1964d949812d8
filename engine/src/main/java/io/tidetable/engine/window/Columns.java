package io.tidetable.engine.window;

import io.tidetable.api.Tuple;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A window's fields. They are added while the job declares itself, and only read after that. */
final class Columns {
    static final int MOST = 16, MOST_QUANTILES = 4;

    /** By descending tag, as their panes are stored. */
    Column[] all = new Column[0];

    void add(Column column) {
        all = Stream.concat(Arrays.stream(all), Stream.of(column))
                .sorted(Comparator.comparingInt(Column::tag).reversed())
                .toArray(Column[]::new);
    }

    /** Null for the cells of a field that a deploy has dropped. */
    @Nullable
    Column withTag(int tag) {
        for (Column column : all) if (column.tag() == tag) return column;
        return null;
    }

    boolean cover(Tuple record) {
        for (Column column : all) if (column.covers(record)) return true;
        return false;
    }

    /** Writes the scratch's cells of those steps as its loose ones, pane by pane, and merged where that pays. */
    CellWriter merge(Scratch scratch, long firstStep, long lastStep) {
        CellWriter out = scratch.loose.clear();
        Cells cells = scratch.cells;
        for (int i = 0; i < cells.paneCount(); i++) {
            long pane = cells.pane(i);
            Column column = withTag(Cells.tagOf(pane));
            if (column == null || Cells.stepOf(pane) < firstStep || Cells.stepOf(pane) > lastStep) continue;
            if (cells.size() < column.measure().cellsWorthMerging()) cells.feed(pane, out.in(pane));
            else cells.feedMerged(pane, scratch.ofPane(column), out.in(pane));
        }
        return out;
    }
}
