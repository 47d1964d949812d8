package io.tidetable.engine.window;

/**
 * One pass that joins a row's packed panes and its log into the scratch's panes. Each field's steps are visited from the newest. So a
 * cell that does not affect the total so far never will, because the newer steps stay in the window for longer, and it is dropped.
 */
final class Packing {
    static final long NO_STEP = Long.MIN_VALUE;

    /** The newest step of which the row had a pane, also one that has now left. */
    long newestStep = NO_STEP;

    /** Whether a pane has entered the window since the row was last packed. */
    boolean anyEntered;

    /** When the next of the written panes enters or leaves the window. */
    long next = PaneRow.NEVER;

    private final Scratch scratch;
    private final Steps steps;
    private final long firstStep;
    private final long lastStep;
    private final long lastStepBefore;
    private final PaneReader packed;
    /** How many of the log's panes are still to come. */
    private int logged;

    Packing(Scratch scratch, Steps steps, long before, long now, PaneReader packed, int logged) {
        this.scratch = scratch;
        this.steps = steps;
        this.packed = packed;
        this.logged = logged;
        firstStep = steps.first(now);
        lastStep = steps.last(now);
        lastStepBefore = steps.last(before);
        scratch.panes.clear();
    }

    /** Call for each column in turn. Returns the total of its panes that the window covers. */
    Aggregate pack(Column column) {
        PaneWriter out = scratch.panes;
        Aggregate total = scratch.ofWindow(column);
        for (long pane; (pane = Math.max(packed.pane(), loggedPane())) >= Cells.pane(column.tag(), 0); ) {
            long step = Cells.stepOf(pane);
            if (Cells.tagOf(pane) == column.tag()) note(step);
            if (Cells.tagOf(pane) != column.tag() || step < firstStep) {
                if (pane == packed.pane()) packed.skip();
                if (pane == loggedPane()) logged--;
                continue;
            }
            out.start(pane);
            PaneReader cells = pane == loggedPane() ? withLog(pane, scratch.ofPane(column)) : packed;
            if (step <= lastStep) {
                total.absorb(cells, out);
            } else {
                cells.skip();
                cells.copyLast(out);
            }
            if (out.end()) next = Math.min(next, step <= lastStep ? steps.leaves(step) : steps.enters(step));
        }
        return total;
    }

    private void note(long step) {
        anyEntered |= step > lastStepBefore && step <= lastStep;
        newestStep = Math.max(newestStep, step);
    }

    private long loggedPane() {
        return logged == 0 ? PaneReader.END : scratch.cells.pane(logged - 1);
    }

    /** The log's cells of that pane, merged with the packed ones. */
    private PaneReader withLog(long pane, Aggregate spare) {
        logged--;
        PaneWriter joined = scratch.joined;
        joined.clear();
        joined.start(pane);
        if (pane == packed.pane()) {
            spare.clear();
            packed.feed(spare);
            scratch.cells.feed(pane, spare);
            spare.drain(joined);
        } else {
            scratch.cells.feedMerged(pane, spare, joined);
        }
        joined.end();
        return new PaneReader(joined.toArray());
    }
}
