package io.tidetable.node;

import io.tidetable.core.port.*;
import io.tidetable.wire.*;
import java.util.List;

/** Holds the place of the engine, which cannot run yet. */
final class OffHeapEngine implements Engine, AutoCloseable {
    @Override
    public Catalog describe(JobSpec j, @org.jspecify.annotations.Nullable Catalog p) {
        throw new UnsupportedOperationException("the engine cannot run yet");
    }

    @Override
    public Program load(JobSpec j, Catalog c, int n) {
        throw new UnsupportedOperationException("the engine cannot run yet");
    }

    @Override
    public Rows create(int p) {
        throw new UnsupportedOperationException("the engine cannot run yet");
    }

    @Override
    public long memoryBytes() {
        return 0;
    }

    @Override
    public List<String> problems() {
        return List.of();
    }

    @Override
    public void close() {}
}
