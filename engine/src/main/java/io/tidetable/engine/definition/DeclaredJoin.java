package io.tidetable.engine.definition;

import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Schema;
import io.tidetable.api.Table;
import io.tidetable.api.Within;
import io.tidetable.engine.join.JoinFolds;
import io.tidetable.wire.Catalog;
import java.util.List;

/** Wires the table and the stages of one join into its job. */
final class DeclaredJoin {
    /** One side's records, keyed and in event time. */
    record Input(KeyedFlow flow, DeclaredSchema schema, IntegerField time) {}

    final Flow output;

    private final String name;
    private final Input left;
    private final Input right;
    private final Within within;
    private final JoinFolds folds;

    DeclaredJoin(
            String name,
            Input left,
            Input right,
            Within within,
            Schema emits,
            KeyedFlow.Joiner joiner,
            boolean emitsUnmatched) {
        Definition job = left.schema.job;
        this.name = name;
        this.left = left;
        this.right = right;
        this.within = within;
        Table table = job.table(name);
        folds = new JoinFolds(table, left.time, right.time, within, joiner, emitsUnmatched);
        output = left.flow
                .fold(name + "_left", table, emits, folds::takeLeft)
                .union(
                        right.flow.fold(name + "_right", table, emits, folds.new TakeRight()),
                        folds.expires.onFire(name + "_expire", emits, folds::expire));
        job.timing.joins.add(this);
    }

    /** Records which tables hold a join's records. That of a dropped join still does, until a job declares it as its own. */
    static Catalog declareAll(Definition job, Catalog catalog) {
        return catalog.declaring(draft -> {
            for (DeclaredTable table : job.all(DeclaredTable.class)) draft.joinTables.remove(table.name);
            for (DeclaredJoin join : job.timing.joins) draft.joinTables.add(join.name);
        });
    }

    /** A joined record may carry the time of either partner, and a lone one is emitted a millisecond after its distance. 0 for any other table. */
    static long lagMillis(List<DeclaredJoin> joins, String table) {
        return joins.stream()
                .filter(join -> join.name.equals(table))
                .mapToLong(join -> 1
                        + Math.max(
                                join.within.before().toMillis(),
                                join.within.after().toMillis()))
                .sum();
    }

    void place(Planner planner, boolean revisedRules) {
        folds.place(planner.shape(left.schema), planner.shape(right.schema), revisedRules);
    }
}
