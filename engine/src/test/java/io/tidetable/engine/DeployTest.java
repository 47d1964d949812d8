package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.wire.RowUpdate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeployTest {
    private enum Colour {
        RED,
        GREEN
    }

    private enum Swapped {
        GREEN,
        RED
    }

    private static final Job FIRST = job -> {
        Source events = job.source("events");
        StringField key = events.key("key");
        Table rows = job.table("rows");
        StringField name = rows.string("name");
        IntegerField count = rows.integer("count");
        events.keyBy(key).fold("count", rows, (event, row, _) -> {
            row.add(count, 1);
            row.set(name, event, key);
        });
    };

    /** Declares its fields in another order, drops one, and adds two and a table. */
    private static final Job SECOND = job -> {
        Source events = job.source("events");
        IntegerField amount = events.integer("amount");
        StringField key = events.key("key");
        job.table("extra").real("score");
        Table rows = job.table("rows");
        StringField note = rows.string("note");
        IntegerField total = rows.integer("total");
        IntegerField count = rows.integer("count");
        events.keyBy(key).fold("count", rows, (event, row, _) -> {
            row.set(note, row.get(note) + row.get(count));
            row.add(total, event.get(amount));
        });
    };

    @Test
    void rowsOutliveADeployAndARollbackAndEachEpochReplaysWithItsOwnCode() {
        try (Rig rig = new Rig(FIRST, 1, 1)) {
            long checkpointed =
                    rig.send("events", Packing.pack("a"), Packing.pack("old")).commit();
            List<byte[]> chunks = Rig.drain(rig.rows[0].checkpoint(0, checkpointed), 1000);
            rig.send("events", Packing.pack("a")).commit();
            rig.deploy(SECOND);
            rig.send("events", Packing.pack("a", 7L), Packing.pack("a")).commit();
            rig.deploy(FIRST);
            rig.update("rows", "a", new RowUpdate.Edit(3, true, Packing.pack(100L)));
            rig.send("events", Packing.pack("a", 9L)).commit();

            Map<String, List<Object>> expected =
                    Map.of("a", List.of("a", 3L, "22", 107L), "old", List.of("old", 1L, "", 0L));
            assertThat(rig.scan("rows", rig.committed)).isEqualTo(expected);
            byte[] old = rig.rows[0].read(1, Packing.utf8("old"), rig.committed, 0);
            rig.rows[0] = rig.engine.create(0);
            for (byte[] chunk : chunks) rig.rows[0].restore(rig.catalog, checkpointed, chunk);
            rig.replay(rig.rows[0], checkpointed);
            assertThat(rig.scan("rows", rig.committed)).isEqualTo(expected);
            assertThat(rig.rows[0].read(1, Packing.utf8("old"), rig.committed, 0))
                    .isEqualTo(old);
        }
    }

    @Test
    void anUpdateMayNameFieldsAndTablesOfALaterJob() {
        try (Rig rig = new Rig(FIRST, 1, 1)) {
            Program first = rig.program;
            rig.deploy(SECOND);
            rig.program = first;
            rig.update("rows", "a", new RowUpdate.Edit(2, false, Packing.pack("early")));
            rig.update("extra", "a", new RowUpdate.Edit(0, true, Packing.pack(1.5)));
            rig.send("events", Packing.pack("a")).commit();
            rig.recoverAll();
            assertThat(rig.read("rows", "a")).containsExactly("a", 1L, "early", 0L);
            assertThat(rig.read("extra", "a")).containsExactly(1.5);
        }
    }

    /** By that, the controller runs idle epochs and keeps batch time from jumping. */
    @Test
    void theCatalogKeepsTheShortestTtlThatRowsMayHaveBeenWrittenWith() {
        for (Job next :
                List.<Job>of(job -> job.table("t"), job -> job.table("t").expireAfter(Duration.ofDays(1)))) {
            try (Rig rig = new Rig(job -> job.table("t").expireAfter(Duration.ofSeconds(30)), 1, 1)) {
                rig.deploy(next);
                rig.deploy(job -> job.table("t"));
                assertThat(rig.catalog.times().formerLifetimeMillis()).isEqualTo(30_000L);
                assertThat(rig.catalog.rowsMayExpire()).isTrue();
            }
        }
    }

    @Test
    void anIncompatibleChangeIsRefused() {
        Job before = job -> {
            job.table("t").integer("n");
            job.table("u").choice("colour", Colour.class);
        };
        assertRefused(
                before, job -> job.table("t").real("n"), "field 'n' of table 't' cannot change from INTEGER to DOUBLE");
        assertRefused(
                before,
                job -> job.table("u").choice("colour", Swapped.class),
                "may only gain choices after [red, green]");
    }

    @Test
    void aWronglyWiredJobIsRefused() {
        assertRefused(FIRST, _ -> {}, "declares no table");
        assertRefused(FIRST, job -> job.table("dead_letters"), "built in");
        assertRefused(FIRST, job -> job.table("a b"), "table 'a b' needs a name");
        assertRefused(FIRST, job -> job.table("t").string("a.b"), "field 'a.b' needs a name");
        assertRefused(FIRST, job -> job.source("s").string("a..b"), "field 'a..b' needs a name");
        assertRefused(FIRST, job -> Stream.of("a.b", "a_b").forEach(job.source("s")::string), "declared twice");
        assertRefused(FIRST, job -> job.table("t").string("key"), "kept for the row's key");
        assertRefused(FIRST, job -> job.table("t").floats("v", 0), "size above 0");
        assertRefused(FIRST, job -> job.table("t").bytes("b", 2_000_000), "the limit is 1000000");
        assertRefused(FIRST, job -> job.table("t" + List.of().getFirst()), "NoSuchElementException");
        assertRefused(FIRST, job -> Stream.of("t", "t").forEach(job::table), "table 't' is declared twice");
        assertRefused(
                FIRST,
                job -> job.source("s").keyBy(job.table("t").string("k")),
                "that field was not declared by source 's'");
        assertRefused(
                FIRST,
                job -> job.source("s").map(job.table("t"), (_, _) -> {}),
                "a map after source 's' leads to no stage: send its records to a fold or an output");
    }

    private static void assertRefused(Job before, Job next, String cause) {
        try (Rig rig = new Rig(before, 1, 1)) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> rig.deploy(next))
                    .withMessageContaining(cause);
        }
    }
}
