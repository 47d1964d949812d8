package io.tidetable.engine.window;

import io.tidetable.api.BytesField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Row;
import io.tidetable.api.Table;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.store.RowEditor;
import org.jspecify.annotations.Nullable;

/**
 * The row in which a window keeps one key's panes. A new cell goes to the end of a log, and into its field's {@link Summary} if the
 * window covers it. Neither costs more for a large row. The row is packed anew only when a pane enters or leaves, or room is used up.
 */
final class PaneRow {
    static final int MAX_PANE_BYTES = 480_000;
    static final long NEVER = Long.MAX_VALUE;

    /** The positions of the row's fields, of which the timer is the first. */
    static final int NEXT = 0, PACKED_AT = 1, CHANGES_AT = 2, SUMMARIES = 4, PANES = 5, LOG = 6;

    /** Enough for the largest summaries of {@link Columns#MOST} fields, of which {@link Columns#MOST_QUANTILES} are quantiles. */
    private static final int SUMMARIES_BYTES = 255_000;

    private static final int SMALL_LOG_BYTES = 1024;
    private static final byte[] NO_BYTES = {};

    /** The time of the clock when the row was last packed, for which its summaries were made. */
    private final IntegerField packedAt;
    /** When the next pane enters or leaves, or 0 if the row must be packed before it is read. */
    private final IntegerField changesAt;

    /** The most that its summaries and panes have taken since the row was made. */
    private final IntegerField mostBytes;

    private final BytesField summaries;
    private final BytesField panes;
    private final BytesField log;
    private final Columns columns;
    private final Steps steps;
    private byte[] marks = NO_BYTES;

    PaneRow(Table table, Columns columns, Steps steps) {
        this.columns = columns;
        this.steps = steps;
        packedAt = table.integer("packed_at");
        changesAt = table.integer("changes_at");
        mostBytes = table.integer("most_bytes");
        summaries = table.bytes("summaries", SUMMARIES_BYTES);
        panes = table.bytes("panes", MAX_PANE_BYTES);
        log = table.bytes("log", Partials.MAX_BYTES);
    }

    /** Has the rows say what their cells mean. Call it once all columns are known. */
    void markRows() {
        marks = Summary.marks(columns, steps);
    }

    /** The clock has reached at least this. */
    long clock(Row row) {
        return row.get(packedAt);
    }

    long changesAt(Row row) {
        return row.get(changesAt);
    }

    /**
     * No step from this one on has left the window, as far as the key has been shown. The timer has yet to fire, so it is either ahead
     * of the clock, or was set for a step that is not late. The time at which the panes change is ahead of the clock in the same way.
     *
     * @param due the row's timer. Without one, nothing is known.
     */
    long firstTimelyStep(Row row, long due) {
        if (due == 0) return Cells.LAST_STEP + 1;
        long last = steps.last(clock(row));
        boolean changesInTime = changesAt(row) != 0 && changesAt(row) <= steps.leaves(last);
        return changesInTime ? last : Math.max(last, steps.last(due));
    }

    /** Whether the panes would stay within a limit with that many more bytes of cells. Packing adds under a quarter to a cell, and mostly shrinks it. */
    boolean hasRoom(Row row, int bytes, int limit) {
        int logged = row.length(log) + bytes;
        return logged <= Partials.MAX_BYTES && row.length(panes) + logged + logged / 4 <= limit;
    }

    boolean isPacked(Row row) {
        return row.length(log) == 0;
    }

    /** @param cells of the window's present fields and of steps that have not left it, pane by pane */
    void add(Row row, Buffer cells) {
        if (!row.exists() && marks.length > 0) row.set(summaries, marks);
        ((RowEditor) row).append(log, cells.start(), cells.size());
        long had = row.get(changesAt);
        if (had == 0) return;
        long changes = row.length(log) > SMALL_LOG_BYTES + 2 * row.length(panes)
                ? 0
                : Math.min(had, summarize((RowEditor) row, cells));
        if (changes != had) row.set(changesAt, changes);
    }

    /** Returns when the first of those cells enters or leaves, or 0 if a summary has no room. */
    private long summarize(RowEditor row, Buffer cells) {
        Scratch scratch = Scratch.get();
        long last = steps.last(clock(row));
        long changes = NEVER;
        for (long at = cells.start(); at < cells.end(); ) {
            long pane = Cells.paneAt(at);
            long step = Cells.stepOf(pane);
            changes = Math.min(changes, step <= last ? steps.leaves(step) : steps.enters(step));
            Column column = columns.withTag(Cells.tagOf(pane));
            if (column == null || !scratch.summary.open(row, summaries, column)) return 0;
            Aggregate aggregate = scratch.ofPane(column);
            for (; at < cells.end() && Cells.paneAt(at) == pane; at += Cells.BYTES)
                if (step <= last && !aggregate.update(scratch.summary, Cells.slotAt(at), Cells.valueAt(at))) return 0;
        }
        return changes;
    }

    /**
     * Makes the summaries right for that time of the clock, or deletes the row if the window has no more use for it. Returns null if
     * they were right already.
     */
    @Nullable
    Packing moveTo(Row row, long now) {
        long time = Math.max(now, clock(row));
        return time >= changesAt(row) ? pack(row, time) : null;
    }

    long value(Row row, Column column) {
        Scratch scratch = Scratch.get();
        if (!scratch.summary.open((RowEditor) row, summaries, column)) return 0;
        return scratch.ofPane(column).result(scratch.summary, column.share());
    }

    /** Moves the log into the panes, drops what the window will not need again, and makes new summaries. */
    Packing pack(Row row, long now) {
        Scratch scratch = Scratch.get();
        scratch.cells.clear();
        Packing packing = packInScratch(scratch, row, now);
        store(scratch, row, now, packing);
        return packing;
    }

    /** Packs the row with those cells. Returns false, having written nothing, if the packed panes would pass the limit. */
    boolean packIn(Row row, Buffer cells, long now, int limit) {
        Scratch scratch = Scratch.get();
        scratch.cells.clear();
        scratch.cells.add(cells.start(), cells.size(), 0);
        Packing packing = packInScratch(scratch, row, now);
        if (scratch.panes.size() > limit) return false;
        store(scratch, row, now, packing);
        return true;
    }

    /** Joins the row's panes and log with the cells that the scratch has already. */
    private Packing packInScratch(Scratch scratch, Row row, long now) {
        scratch.cells.add(((RowEditor) row).address(log), row.length(log), 0);
        var packing =
                new Packing(scratch, steps, clock(row), now, new PaneReader(row.get(panes)), scratch.cells.sort());
        scratch.summaries.truncate(0);
        for (Column column : columns.all) Summary.write(scratch.summaries, column, packing.pack(column));
        scratch.summaries.add(marks, 0, marks.length);
        return packing;
    }

    private void store(Scratch scratch, Row row, long now, Packing packing) {
        long bytes = (long) scratch.summaries.size() + scratch.panes.size();
        // A row keeps its room, unless it is deleted and made again.
        if (packing.next == NEVER || bytes < row.get(mostBytes) / 2) row.delete();
        if (packing.next == NEVER) return;
        if (bytes > row.get(mostBytes)) row.set(mostBytes, bytes);
        row.set(log, NO_BYTES);
        row.set(panes, NO_BYTES);
        row.set(packedAt, now);
        row.set(changesAt, packing.next);
        ((RowEditor) row).setBytes(summaries, scratch.summaries.start(), scratch.summaries.size());
        row.set(panes, scratch.panes.toArray());
    }
}
