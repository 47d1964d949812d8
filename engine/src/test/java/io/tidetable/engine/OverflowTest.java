package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.core.spi.engine.Engine;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.engine.input.ReleasedLineage;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.RowUpdate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A sum past 64 bits changes nothing and becomes a dead letter, wherever it is made. */
class OverflowTest {
    enum Adding {
        TO_THE_ROW,
        AND_CATCHING,
        IN_A_MERGE,
        TO_AN_EMITTED_RECORD,
        WRAPPING
    }

    @ParameterizedTest
    @EnumSource(names = "WRAPPING", mode = EnumSource.Mode.EXCLUDE)
    void aRecordBecomesADeadLetter(Adding adding) {
        try (Rig rig = new Rig(summing(adding), 1, 1)) {
            rig.send("events", Packing.pack("a", Long.MAX_VALUE), Packing.pack("a", 1L), Packing.pack("a", -5L))
                    .commit();
            rig.recoverAll();
            assertThat(rig.read("sums", "a")).containsExactly(0L, Long.MAX_VALUE - 5);
            assertThat(rig.scan("dead_letters", rig.committed).values())
                    .singleElement()
                    .matches(letter -> letter.getFirst().toString().contains("does not fit in 64 bits"));
        }
    }

    @Test
    void anUpdateBecomesADeadLetterAndNoneOfItIsApplied() {
        try (Rig rig = new Rig(summing(Adding.TO_THE_ROW), 1, 1)) {
            rig.update("sums", "a", add(1, Long.MIN_VALUE + 1))
                    .update("sums", "a", add(0, 7), add(1, -2))
                    .update("sums", "a", add(1, 2))
                    .send("events", Packing.pack("a", 10L))
                    .commit();
            assertThat(rig.results.getFirst().deadLetters()).isEqualTo(1);
            rig.recoverAll();
            assertThat(rig.read("sums", "a")).containsExactly(0L, Long.MIN_VALUE + 13);
            assertThat(rig.scan("dead_letters", rig.committed).values())
                    .singleElement()
                    .matches(letter -> letter.get(1).equals("(update)"))
                    .matches(letter -> letter.getFirst().toString().matches("adding -2 .*'sum'.*'sums', key 'a'"));
        }
    }

    /** Earlier releases wrote the lineage that a job which wraps and an update which sets the limit write today. */
    @ParameterizedTest
    @EnumSource(names = {"TO_THE_ROW", "AND_CATCHING", "TO_AN_EMITTED_RECORD"})
    void lineageOfEarlierReleasesStillWrapsAndSaturates(Adding adding) {
        try (Rig earlier = new Rig(summing(Adding.WRAPPING), 1, 1);
                Rig today = new Rig(summing(adding), 1, 1)) {
            earlier.update("sums", "a", add(1, Long.MAX_VALUE - 1))
                    .update("sums", "a", add(1, 1))
                    .send("events", Packing.pack("a", 1L))
                    .commit();
            Rig.Lineage lineage = earlier.lineage.getFirst();
            byte[] overflowing = RowUpdate.CODEC.encode(new RowUpdate(1, Packing.utf8("a"), false, List.of(add(1, 9))));
            Rows rows = today.rows[0];
            var task = new Program.Task(rows, List.of(lineage.updates().getFirst(), overflowing));
            assertThat(today.program.replay(
                            1,
                            Rig.time(1),
                            task,
                            ReleasedLineage.of(
                                    earlier.program, lineage.outcome().inputs())))
                    .isEqualTo(lineage.outcome().digests());
            assertThat(today.read("sums", "a", 1)).containsExactly(0L, Long.MIN_VALUE);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aFoldMarksTheFieldThatItMakesLarge(Adding adding) {
        try (Rig rig = new Rig(summing(adding), 1, 1)) {
            rig.send("events", Packing.pack("a", Engine.LARGE_INTEGER - 1), Packing.pack("b", -Engine.LARGE_INTEGER))
                    .commit();
            assertThat(rig.engine.largeIntegerFields(1)).isZero();
            rig.send("events", Packing.pack("a", 1L)).commit();
            assertThat(rig.engine.largeIntegerFields(1)).isEqualTo(0b10);
        }
    }

    @Test
    void updatesImportsReplaysAndCheckpointsMarkLargeFields() {
        try (Rig rig = new Rig(summing(Adding.TO_THE_ROW), 1, 1);
                Rig replayed = new Rig(summing(Adding.TO_THE_ROW), 1, 1);
                Rig loaded = new Rig(summing(Adding.TO_THE_ROW), 1, 1)) {
            rig.update("sums", "a", add(0, Long.MIN_VALUE)).commit();
            assertThat(rig.engine.largeIntegerFields(1)).isEqualTo(0b01);
            rig.send(Catalog.IMPORT_PREFIX + "sums", Packing.pack("b", 0L, Long.MAX_VALUE))
                    .commit();
            assertThat(rig.engine.largeIntegerFields(1)).isEqualTo(0b11);

            for (Rig.Lineage lineage : rig.lineage) {
                var task = new Program.Task(replayed.rows[0], lineage.updates());
                var _ = replayed.program.replay(
                        lineage.epoch(),
                        Rig.time(lineage.epoch()),
                        task,
                        lineage.outcome().inputs());
            }
            assertThat(replayed.engine.largeIntegerFields(1)).isEqualTo(0b11);

            for (byte[] chunk : Rig.drain(rig.rows[0].checkpoint(0, rig.committed), 1000))
                loaded.rows[0].restore(rig.catalog, rig.committed, chunk);
            assertThat(loaded.engine.largeIntegerFields(1)).isEqualTo(0b11);
        }
    }

    private static RowUpdate.Edit add(int field, long amount) {
        return new RowUpdate.Edit(field, true, Packing.pack(amount));
    }

    private static Job summing(Adding adding) {
        return job -> {
            Source events = job.source("events");
            StringField key = events.key("key");
            IntegerField amount = events.integer("amount");
            Table sums = job.table("sums");
            var _ = sums.integer("other");
            IntegerField sum = sums.integer("sum");
            KeyedFlow.Fold fold = (event, row, context) -> {
                switch (adding) {
                    case TO_THE_ROW, IN_A_MERGE -> row.add(sum, event.get(amount));
                    case WRAPPING -> row.set(sum, row.get(sum) + event.get(amount));
                    case AND_CATCHING -> {
                        try {
                            row.add(sum, event.get(amount));
                        } catch (ArithmeticException _) {
                            row.set(sum, 0);
                        }
                    }
                    case TO_AN_EMITTED_RECORD -> {
                        var total = context.blank();
                        total.set(amount, row.get(sum));
                        total.add(amount, event.get(amount));
                        row.set(sum, total.get(amount));
                    }
                }
            };
            KeyedFlow keyed = events.keyBy(key);
            Flow _ = adding == Adding.IN_A_MERGE
                    ? keyed.combine((into, from) -> into.add(amount, from.get(amount)))
                            .fold("sum", sums, fold)
                    : keyed.fold("sum", sums, fold);
        };
    }
}
