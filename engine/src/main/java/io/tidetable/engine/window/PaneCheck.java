package io.tidetable.engine.window;

import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.codec.MalformedException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Checks one imported {@link PaneRow}: its panes must be whole, and must be of this window's measures and span. */
final class PaneCheck {
    private final String window;
    private final Columns columns;
    private final Steps steps;

    PaneCheck(String window, Columns columns, Steps steps) {
        this.window = window;
        this.columns = columns;
        this.steps = steps;
    }

    /**
     * @param first the position in the record of the row's first field
     * @throws MalformedException if the window could not use the row, or would show wrong figures
     */
    void check(Slots record, int first) {
        long changesAt = record.number(record.shape().slot(first + PaneRow.CHANGES_AT));
        try {
            checkMarks(bytes(record, first + PaneRow.SUMMARIES));
            boolean inPanes = checkPanes(bytes(record, first + PaneRow.PANES), changesAt);
            boolean inLog = checkLog(record, record.shape().slot(first + PaneRow.LOG), changesAt);
            // A row without marks shows its span only by this.
            if (changesAt != 0 && !inPanes && !inLog) throw refusal("they are of another span");
        } catch (IndexOutOfBoundsException _) {
            throw refusal("they are damaged");
        }
    }

    private static byte[] bytes(Slots record, int position) {
        int slot = record.shape().slot(position);
        return Memory.read(record.address(slot), record.length(slot));
    }

    private void checkMarks(byte[] summaries) {
        ByteBuffer in = ByteBuffer.wrap(summaries).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = 0; at < summaries.length; ) {
            int tag = in.getInt(at);
            int start = at + Summary.HEADER_BYTES;
            at = start + in.getInt(at + Integer.BYTES);
            if (at < start || at > summaries.length) throw refusal("they are damaged");
            for (int place = start; tag == Summary.MARKS && place < at; place += Integer.BYTES) {
                int mark = in.getInt(place);
                Column column = columns.withTag(Column.tagOf(mark));
                if (column != null && column.mark(steps) != mark) throw foreign(column);
            }
        }
    }

    /** Returns whether a pane enters or leaves at that time. */
    private boolean checkPanes(byte[] panes, long time) {
        boolean changes = false;
        var in = new PaneReader(panes);
        for (long above = PaneWriter.TOP; in.pane() != PaneReader.END; ) {
            long pane = in.pane();
            if (pane < 0 || pane >= above) throw refusal("they are damaged");
            above = pane;
            changes |= changesAt(pane, time);
            while (in.next()) checkCell(pane, in.slot(), in.value());
        }
        return changes;
    }

    private boolean checkLog(Slots record, int slot, long time) {
        if (record.length(slot) % Cells.BYTES != 0) throw refusal("they are damaged");
        boolean changes = false;
        for (long at = record.address(slot), end = at + record.length(slot); at < end; at += Cells.BYTES) {
            if (Cells.paneAt(at) >= PaneWriter.TOP) throw refusal("they are damaged");
            changes |= changesAt(Cells.paneAt(at), time);
            checkCell(Cells.paneAt(at), Cells.slotAt(at), Cells.valueAt(at));
        }
        return changes;
    }

    private boolean changesAt(long pane, long time) {
        return steps.enters(Cells.stepOf(pane)) == time || steps.leaves(Cells.stepOf(pane)) == time;
    }

    private void checkCell(long pane, int slot, long value) {
        Column column = columns.withTag(Cells.tagOf(pane));
        if (column != null && !column.measure().hasCell(slot, value)) throw foreign(column);
    }

    private MalformedException foreign(Column column) {
        return refusal("their field '" + column.shown().name() + "' computes something else, or has another span");
    }

    private MalformedException refusal(String why) {
        return new MalformedException("window '" + window + "' cannot take these panes: " + why);
    }
}
