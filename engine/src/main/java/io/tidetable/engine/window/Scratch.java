package io.tidetable.engine.window;

import io.tidetable.engine.memory.Buffer;
import java.util.Arrays;

/** One thread's working memory, for all windows. Nothing in it outlasts a call. */
final class Scratch {
    private static final ThreadLocal<Scratch> OWN = ThreadLocal.withInitial(Scratch::new);

    final Cells cells = new Cells();
    final CellWriter loose = new CellWriter();
    final PaneWriter panes = new PaneWriter();
    final PaneWriter joined = new PaneWriter();
    final Buffer summaries = new Buffer();
    final Summary summary = new Summary();

    private final Aggregate[] ofPane = aggregates();
    private final Aggregate[] ofWindow = aggregates();

    static Scratch get() {
        return OWN.get();
    }

    /** For merging one pane. It is not cleared. */
    Aggregate ofPane(Column column) {
        return ofPane[column.measure().ordinal()];
    }

    /** A cleared one, for merging all panes that a window covers. */
    Aggregate ofWindow(Column column) {
        Aggregate aggregate = ofWindow[column.measure().ordinal()];
        aggregate.clear();
        return aggregate;
    }

    private static Aggregate[] aggregates() {
        return Arrays.stream(Measure.values()).map(Measure::newAggregate).toArray(Aggregate[]::new);
    }
}
