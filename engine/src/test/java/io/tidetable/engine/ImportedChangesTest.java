package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Changes;
import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Table;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.catalog.Deadlines;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A job adds up a table's field from its changes, and the table is imported. */
class ImportedChangesTest {
    private static final byte[] ANN = Packing.pack("ann", 7L);

    private static void summing(JobBuilder job) {
        Table members = job.table("members").expireAfter(Duration.ofSeconds(5));
        IntegerField visits = members.integer("visits");
        Table totals = job.table("totals");
        IntegerField sum = totals.integer("sum");
        IntegerField updates = totals.integer("updates");
        Changes changes = members.changes();
        IntegerField before = changes.before(visits);
        IntegerField after = changes.after(visits);
        changes.keyBy(changes.key()).fold("sum", totals, (change, row, _) -> {
            row.add(sum, change.get(after) - change.get(before));
            if (change.get(changes.cause()) == Changes.Cause.UPDATE) row.add(updates, 1);
        });
    }

    @Test
    void eachRowThatAnImportAltersIsOneChange() {
        try (Rig rig = new Rig(ImportedChangesTest::summing, 4, 2)) {
            rig.send("import:members", Packing.pack("ann", 3L), ANN).commit();
            rig.send("import:members", ANN).commit();
            assertThat(rig.read("totals", "ann")).containsExactly(7L, 2L);

            rig.recoverAll();
            rig.commit();
            assertThat(rig.read("totals", "ann")).containsExactly(7L, 2L);
        }
    }

    @Test
    void aRowThatIsImportedWithoutChangesHasItsWholeTtl() {
        try (Rig rig = new Rig(ImportedChangesTest::summing, 4, 2)) {
            rig.opened += 100;
            rig.send("import:members", BatchKind.DATED_ROWS, Deadlines.renewed(ANN, 0, ANN.length))
                    .commit();
            rig.recoverAll();
            for (int epoch = 0; epoch < 4; epoch++) rig.commit();
            assertThat(rig.read("members", "ann")).containsExactly(7L);
            assertThat(rig.read("totals", "ann")).isNull();

            rig.commit();
            assertThat(rig.read("members", "ann")).isNull();
        }
    }

    @Test
    void aRowThatKeepsItsDeadlineCanBeAChange() {
        try (Rig rig = new Rig(ImportedChangesTest::summing, 4, 2)) {
            rig.send(
                            "import:members",
                            BatchKind.DATED_ROWS,
                            Packing.pack("ann", Deadlines.asChange(Deadlines.NEVER), 7L),
                            Packing.pack("bob", Deadlines.asChange(Deadlines.RENEWED), 1L))
                    .commit();
            assertThat(rig.read("totals", "bob")).containsExactly(1L, 1L);
            rig.recoverAll();
            for (int epoch = 0; epoch < 7; epoch++) rig.commit();
            assertThat(rig.read("totals", "ann")).containsExactly(7L, 1L);
            assertThat(rig.read("totals", "bob")).containsExactly(0L, 1L);
        }
    }

    /** With {@code --restart-lifetimes}, a restore sends its rows as an import does. */
    @Test
    void aRestoreMakesNoChange() {
        try (Rig rig = new Rig(ImportedChangesTest::summing, 4, 2)) {
            rig.deploy(new JobSpec(new byte[0], List.of(new Restoring("id", 0, 0).toParameter())));
            rig.send("import:members", ANN).commit();
            rig.deploy(ImportedChangesTest::summing);
            rig.commit();

            assertThat(rig.read("members", "ann")).containsExactly(7L);
            assertThat(rig.read("totals", "ann")).isNull();
        }
    }
}
