package io.tidetable.engine.plan;

import io.tidetable.api.Context;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Row;
import io.tidetable.api.Tuple;
import io.tidetable.engine.store.RowEditor;

/** The fold of a stage that only looks a row up. */
public record LookUpFold(KeyedFlow.LookUp lookUp) implements KeyedFlow.Fold {
    @Override
    public void apply(Tuple record, Row row, Context context) {
        RowEditor editor = (RowEditor) row;
        editor.lookingUp(true);
        try {
            lookUp.apply(record, row, context);
        } finally {
            editor.lookingUp(false);
        }
    }
}
