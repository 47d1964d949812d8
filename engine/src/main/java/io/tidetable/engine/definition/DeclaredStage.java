package io.tidetable.engine.definition;

import io.tidetable.api.BinaryField;
import io.tidetable.api.KeyedFlow;
import org.jspecify.annotations.Nullable;

/** A stage as the job declared it. */
record DeclaredStage(
        String name,
        int round,
        DeclaredFlow from,
        BinaryField key,
        KeyedFlow.@Nullable Merge merge,
        DeclaredTable table,
        KeyedFlow.Fold fold,
        DeclaredFlow output) {
    DeclaredSchema input() {
        return from.schema;
    }
}
