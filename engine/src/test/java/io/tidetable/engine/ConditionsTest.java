package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.api.Source;
import io.tidetable.api.Table;
import io.tidetable.wire.RowUpdate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ConditionsTest {
    private enum Colour {
        RED,
        GREEN
    }

    private static final Job JOB = job -> {
        Source events = job.source("events");
        Table table = job.table("rows");
        table.integer("integer");
        table.real("double");
        table.bool("flag");
        table.choice("choice", Colour.class);
        table.string("text");
        table.floats("floats", 2);
        events.keyBy(events.key("key")).fold("nothing", table, (_, _, _) -> {});
    };

    static Stream<Arguments> fields() {
        return Stream.of(
                Arguments.of(0, 0L, -7L),
                Arguments.of(1, -0.0, Double.NaN),
                Arguments.of(2, false, true),
                Arguments.of(3, 0, 1),
                Arguments.of(4, "", "a text that is longer than two words"),
                Arguments.of(5, List.of(0f, 0f), List.of(0f, 2.5f)));
    }

    @ParameterizedTest
    @MethodSource("fields")
    void areJudgedInLogOrderAndAMissingRowHasItsDefaults(int field, Object blank, Object other) {
        var ifBlank = RowUpdate.Edit.condition(field, Packing.pack(blank));
        var ifOther = RowUpdate.Edit.condition(field, Packing.pack(other));
        var toOther = new RowUpdate.Edit(field, false, Packing.pack(other));
        try (Rig rig = new Rig(JOB, 1, 1)) {
            rig.update("rows", "never", ifOther, toOther)
                    .update("rows", "a", ifBlank, toOther)
                    .update("rows", "a", ifBlank, toOther)
                    .update("rows", "a", ifOther, toOther)
                    .commit();

            assertThat(rig.lineage.getFirst().outcome().unapplied()).containsExactly(0, 2);
            rig.recoverAll();
            assertThat(rig.read("rows", "never")).isNull();
            assertThat(rig.read("rows", "a").get(field)).isEqualTo(other);
        }
    }
}
