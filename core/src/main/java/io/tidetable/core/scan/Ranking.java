package io.tidetable.core.scan;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Condition;
import io.tidetable.wire.Selection;
import io.tidetable.wire.names.Derivations;
import java.util.List;

/** Which hints the job lets an ordered query use. */
sealed interface Ranking {
    /** How many rows a partition's hints keep beyond twice its even share of the answer, or 0 if there are no hints. */
    int spareHints();

    record None() implements Ranking {
        @Override
        public int spareHints() {
            return 0;
        }
    }

    record Whole() implements Ranking {
        @Override
        public int spareHints() {
            return 16;
        }
    }

    /** Each value of the field of that number has hints in each partition, so they are few. */
    record Within(int group) implements Ranking {
        @Override
        public int spareHints() {
            return 3;
        }
    }

    static Ranking of(Catalog catalog, Selection rows, int orderedBy) {
        if (rows.deadlines()) return new None();
        Catalog.Table table = catalog.tables().get(rows.table());
        String field = table.fields().get(orderedBy).name();
        List<Derivations.GroupRank> groups =
                catalog.derivations().rankedWithin().getOrDefault(table.name(), List.of());
        for (Condition test : rows.where())
            if (test.comparison() == Condition.Comparison.EQUAL
                    && groups.contains(new Derivations.GroupRank(
                            field, table.fields().get(test.field()).name()))) return new Within(test.field());
        return catalog.declarations()
                        .ranked()
                        .getOrDefault(table.name(), List.of())
                        .contains(field)
                ? new Whole()
                : new None();
    }
}
