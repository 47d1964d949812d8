package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Changes;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Table;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.RowUpdate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An update is saved before its row's deadline, and its epoch comes after that. */
class LateUpdateTest {
    private static final RowUpdate.Edit ONE_MORE = new RowUpdate.Edit(0, true, Packing.pack(1L));

    /** Carts last 10 s. If they are watched, each expiry leaves a row. */
    private static Job carts(boolean watched) {
        return job -> {
            Table carts = job.table("carts").expireAfter(Duration.ofSeconds(10));
            carts.integer("items");
            Table gone = job.table("gone");
            IntegerField times = gone.integer("times");
            if (!watched) return;
            Changes changes = carts.changes();
            changes.filter(change -> !change.get(changes.exists()))
                    .keyBy(changes.key())
                    .fold("note", gone, (_, row, _) -> row.add(times, 1));
        };
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itFindsTheRowThatItsSenderCouldReadOnEveryCopy(boolean watched) {
        try (Rig rig = new Rig(carts(watched), 1, 1)) {
            rig.send("import:carts", Packing.pack("old", 5L)).commit();
            rig.opened += 8;
            rig.send("import:carts", Packing.pack("updated", 5L), Packing.pack("idle", 5L))
                    .commit();
            rig.commit();
            rig.opened += 60;
            rig.abortAfter(1);
            rig.update("carts", "updated", ONE_MORE)
                    .update("carts", "old", ONE_MORE)
                    .commit();

            Map<String, List<Object>> expected = Map.of("updated", List.of(6L), "old", List.of(1L));
            assertThat(rig.scan("carts", rig.committed)).isEqualTo(expected);
            rig.recoverAll();
            assertThat(rig.scan("carts", rig.committed)).isEqualTo(expected);
            Rows standby = rig.engine.create(0);
            for (Rig.Lineage entry : rig.lineage)
                assertThat(entry.program()
                                .follow(
                                        entry.epoch(),
                                        Rig.time(entry.epoch()),
                                        new Program.Task(standby, entry.updates()),
                                        entry.outcome().inputs()))
                        .isEqualTo(entry.outcome().digests());
            for (int epoch = 0; epoch < 3; epoch++) rig.commit();
            assertThat(rig.scan("carts", rig.committed)).isEqualTo(expected);
            if (watched) assertThat(rig.scan("gone", rig.committed)).containsOnlyKeys("old", "idle");
        }
    }
}
