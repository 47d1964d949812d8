package io.tidetable.engine.window;

/** Takes the cells of one pane. See {@link Cells}. */
@FunctionalInterface
interface CellSink {
    void add(int slot, long value);
}
