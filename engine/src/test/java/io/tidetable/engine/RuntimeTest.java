package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.BytesField;
import io.tidetable.api.Context;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.RowUpdate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RuntimeTest {
    private enum Level {
        LOW,
        HIGH
    }

    private static final Job ALL_TYPES = job -> {
        Table rows = job.table("rows");
        rows.integer("integer");
        rows.real("real");
        rows.bool("flag");
        rows.choice("level", Level.class);
        rows.string("text");
        rows.floats("vector", 2);
    };

    @Property(tries = 200)
    void anImportReplacesTheRowWithEveryValueIntact(@ForAll long integer, @ForAll double real, @ForAll float element) {
        try (Rig rig = new Rig(ALL_TYPES, 2, 1)) {
            List<Object> row = List.of(integer, real, true, 1, "text", List.of(1f, element));
            byte[] whole =
                    Packing.pack(Stream.concat(Stream.of("a"), row.stream()).toArray());
            long first = rig.send("import:rows", whole).commit();
            rig.send("import:rows", Packing.pack("a", integer)).commit();
            assertThat(rig.read("rows", "a", first)).isEqualTo(row);
            assertThat(rig.read("rows", "a")).containsExactly(integer, 0.0, false, 0, "", List.of(0f, 0f));
        }
    }

    @Test
    void updatesMakeRowsSetEveryTypeAndAdd() {
        try (Rig rig = new Rig(ALL_TYPES, 2, 1)) {
            Object[] values = {Long.MAX_VALUE - 1, 0.5, true, 1, "text", List.of(1f, 2f)};
            rig.update(
                    "rows",
                    "a",
                    IntStream.range(0, 6)
                            .mapToObj(i -> new RowUpdate.Edit(i, false, Packing.pack(values[i])))
                            .toArray(RowUpdate.Edit[]::new));
            rig.update(
                    "rows",
                    "a",
                    new RowUpdate.Edit(0, true, Packing.pack(1L)),
                    new RowUpdate.Edit(1, true, Packing.pack(2.0)));
            for (int i = 0; i < 2; i++)
                rig.update("rows", "b", new RowUpdate.Edit(0, true, Packing.pack(Long.MIN_VALUE)));
            rig.commit();
            rig.recoverAll();
            assertThat(rig.read("rows", "a")).containsExactly(Long.MAX_VALUE, 2.5, true, 1, "text", List.of(1f, 2f));
            assertThat(rig.read("rows", "b")).startsWith(Long.MIN_VALUE);
        }
    }

    @Test
    void aLookUpFeedsLaterStagesAndMakesNoRow() {
        Job rollUp = job -> {
            Source views = job.source("views");
            StringField video = views.key("video");
            Table videos = job.table("videos");
            StringField owner = videos.string("owner");
            Schema credits = job.schema("credits");
            StringField creator = credits.string("creator");
            BytesField seen = credits.bytes("seen", 16);
            Table creators = job.table("creators");
            BytesField sketch = creators.bytes("sketch", 16);
            views.keyBy(video)
                    .lookUp("find", videos, credits, (view, row, context) -> {
                        if (!row.exists()) return;
                        MutableTuple credit = context.blank();
                        credit.set(creator, row, owner);
                        credit.setByte(seen, view.length(video), (byte) 1);
                        context.emit(credit);
                    })
                    .keyBy(creator)
                    .combine((into, from) -> {
                        for (int i = 0; i < from.length(seen); i++)
                            into.setByte(seen, i, (byte) (into.byteAt(seen, i) + from.byteAt(seen, i)));
                    })
                    .fold("credit", creators, (credit, row, _) -> row.set(sketch, credit.get(seen)));
        };
        try (Rig rig = new Rig(rollUp, 8, 3)) {
            rig.send("import:videos", Packing.pack("v", "ann"), Packing.pack("vvv", "ann"));
            rig.send("views", Packing.pack("v"), Packing.pack("unknown"), Packing.pack("vvv"), Packing.pack("v"))
                    .commit();
            assertThat(rig.scan("creators", rig.committed)).isEqualTo(Map.of("ann", List.of("\0\2\0\1")));
            assertThat(rig.rowCount()).isEqualTo(3);
        }
    }

    @Test
    void timeAndRandomNumbersRepeatOnReplay() {
        try (Rig rig = new Rig(writing(context -> context.random().nextLong() + context.timeMillis()), 2, 1)) {
            rig.send("events", Packing.pack("a"), Packing.pack("b")).commit();
            Map<String, List<Object>> rows = rig.scan("rows", rig.committed);
            rig.recoverAll();
            assertThat(rig.scan("rows", rig.committed)).isEqualTo(rows);
            assertThat(rows.get("a")).isNotEqualTo(rows.get("b"));
            assertThat(rig.engine.problems()).isEmpty();
        }
    }

    @Test
    void codeThatIsNotDeterministicIsReportedUntilADeployAndFailsItsReplay() {
        AtomicLong counter = new AtomicLong();
        try (Rig rig = new Rig(writing(_ -> counter.incrementAndGet()), 1, 1)) {
            rig.send("events", Packing.pack("a")).commit();
            assertThat(rig.engine.problems())
                    .singleElement()
                    .asString()
                    .contains("not deterministic: stage 'write' on key 'a'");
            assertThatThrownBy(rig::recoverAll).hasMessageContaining("digests of epoch 1");
            rig.deploy(writing(Context::epoch));
            rig.commit();
            assertThat(rig.engine.problems()).isEmpty();
        }
    }

    @Test
    void keysThatShareTheirIndexHashStayApart() {
        Map<Integer, String> byHash = new HashMap<>();
        String first = null;
        String second = null;
        for (int i = 0; first == null; i++) {
            second = "key-" + i;
            first = byHash.put((int) Partitioning.hash(Packing.utf8(second), 0, second.length()), second);
        }
        try (Rig rig = new Rig(writing(Context::epoch), 1, 1)) {
            rig.send("events", Packing.pack(first)).commit();
            rig.send("events", Packing.pack(second), Packing.pack(first)).abortAfter(1);
            assertThat(rig.read("rows", second)).isNull();
            rig.send("events", Packing.pack(second)).commit();
            Map<String, List<Object>> scanned = new HashMap<>();
            for (byte[] page : Rig.drain(rig.rows[0].scan(1, 3, 0), 1)) rig.addPage("rows", page, scanned);
            assertThat(scanned).isEqualTo(Map.of(first, List.of(1L), second, List.of(3L)));
            rig.update("rows", first).commit();
            assertThat(rig.scan("rows", rig.committed)).containsOnlyKeys(second);
        }
    }

    @Test
    void aCheckpointOfAnotherFormatIsRefused() {
        try (Rig rig = new Rig(ALL_TYPES, 1, 1)) {
            assertThatThrownBy(() -> rig.rows[0].restore(rig.catalog, 1, new byte[] {3}))
                    .hasMessageContaining("has format 3");
        }
    }

    private static Job writing(Function<Context, Long> value) {
        return job -> {
            Source events = job.source("events");
            Table rows = job.table("rows");
            IntegerField field = rows.integer("value");
            events.keyBy(events.key("key"))
                    .fold("write", rows, (_, row, context) -> row.set(field, value.apply(context)));
        };
    }
}
