package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.BooleanField;
import io.tidetable.api.BytesField;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.FloatsField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.RowUpdate;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

/** Deltas that hold only the changed pieces of wide rows. */
class DeltaChainTest {
    private static final int BLOB_BYTES = 6000;

    private enum Action {
        COUNT,
        FLOAT,
        NAME,
        BYTE,
        BLOB,
        ADDED,
        LOOK,
        DELETE
    }

    private record Shape(int floats, boolean vectorFirst, long expiryMillis, int deploys) {}

    private record Chunk(long epoch, byte[] bytes) {}

    private final List<Chunk> chain = new ArrayList<>();
    private SplittableRandom random;
    private Shape shape;
    private Rig rig;
    private long checkpointed;

    /** Epochs, aborts, spills and deploys go on while a checkpoint is being read, as they do on an owner. */
    @Property(tries = 300)
    void aChainLoadsToTheSameRowsAndReplaysToTheSameDigests(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 1500) int floats,
            @ForAll @IntRange(max = 8) int ttlEpochs,
            @ForAll boolean spills) {
        random = new SplittableRandom(seed);
        shape = new Shape(floats, random.nextBoolean(), Rig.time(ttlEpochs > 5 ? 0 : ttlEpochs), 0);
        chain.clear();
        checkpointed = 0;
        try (Rig opened = new Rig(job(shape), 1, 1)) {
            rig = opened;
            rig.spills = spills;
            if (spills && random.nextBoolean()) rig.engine.coldRows().follow(_ -> random.nextInt(4) > 0);
            rig.commit();
            for (int checkpoints = 0; checkpoints < 12; checkpoints++) {
                for (int epochs = random.nextInt(4); epochs > 0; epochs--) runEpoch();
                checkpoint();
                load();
            }
        }
    }

    @Test
    void aDeltaCostsWhatHasChangedSinceTheLastOne() {
        for (boolean spills : new boolean[] {false, true}) {
            try (Rig wide = filled()) {
                wide.spills = spills;
                long base = bytes(wide.rows[0].checkpoint(0, wide.committed));
                for (int round = 0; round < 20; round++) {
                    long since = wide.committed;
                    changeEveryRow(wide, round * 50L);
                    assertThat(bytes(wide.rows[0].checkpoint(since, wide.committed)))
                            .isLessThan(base / 30);
                }
            }
        }
    }

    @Test
    void changesToARowThatIsMissingAreRefused() {
        try (Rig wide = filled()) {
            long since = wide.committed;
            changeEveryRow(wide, 0);
            byte[] delta = wide.rows[0].checkpoint(since, wide.committed).next(1 << 20);
            assertThatThrownBy(() -> wide.engine.create(0).restore(wide.catalog, wide.committed, delta))
                    .hasMessageContaining("changes a row that no earlier checkpoint has");
        }
    }

    /** Fetching a cold row makes it a version of that epoch, although the fold then finds it expired. */
    @Test
    void aDeltaLoadsOverABaseThatHasLeftOutExpiredRows() {
        try (Rig wide = new Rig(job(new Shape(1024, false, Rig.time(2), 0)), 1, 1)) {
            changeEveryRow(wide, 1);
            wide.spill(Long.MAX_VALUE, 0);
            wide.commit();
            long since = wide.commit();
            List<byte[]> base = Rig.drain(wide.rows[0].checkpoint(0, since), 1 << 20);
            sendToEveryRow(wide, Action.LOOK, 0);

            Rows loaded = wide.engine.create(0);
            for (byte[] chunk : base) loaded.restore(wide.catalog, since, chunk);
            for (byte[] chunk : Rig.drain(wide.rows[0].checkpoint(since, wide.committed), 1 << 20))
                loaded.restore(wide.catalog, wide.committed, chunk);

            wide.rows[0] = loaded;
            assertThat(wide.scan("rows", wide.committed)).isEmpty();
        }
    }

    private static Rig filled() {
        Rig wide = new Rig(job(new Shape(1024, false, 0, 0)), 1, 1);
        changeEveryRow(wide, 1);
        return wide;
    }

    private static void changeEveryRow(Rig wide, long element) {
        sendToEveryRow(wide, Action.FLOAT, element);
    }

    private static void sendToEveryRow(Rig wide, Action action, long number) {
        wide.send(
                        "events",
                        IntStream.range(0, 300)
                                .mapToObj(key -> Packing.pack("key-" + key, action.ordinal(), number, false))
                                .toArray(byte[][]::new))
                .commit();
    }

    private static long bytes(Rows.Cursor cursor) {
        return Rig.drain(cursor, 1 << 20).stream()
                .mapToLong(chunk -> chunk.length)
                .sum();
    }

    private void runEpoch(long... pins) {
        if (random.nextInt(15) == 0) {
            shape = new Shape(shape.floats, shape.vectorFirst, shape.expiryMillis, shape.deploys + 1);
            rig.deploy(job(shape));
        }
        if (random.nextInt(5) == 0) rig.update("rows", key(), new RowUpdate.Edit(1, true, Packing.pack(7L)));
        for (int events = random.nextInt(14); events > 0; events--) {
            Action action = Action.values()[random.nextInt(Action.values().length - (random.nextInt(3) == 0 ? 0 : 1))];
            rig.send(
                    "events",
                    Packing.pack(key(), action.ordinal(), (long) random.nextInt(BLOB_BYTES), random.nextInt(6) == 0));
        }
        if (random.nextInt(5) == 0) rig.abortAfter(1);
        else rig.commit();
        rig.retain(rig.committed, checkpointed, pins);
        if (random.nextBoolean()) rig.tidy();
    }

    private void checkpoint() {
        long epoch = rig.committed;
        long since = random.nextInt(5) == 0 ? 0 : checkpointed;
        if (since == 0) chain.clear();
        if (random.nextInt(4) == 0) runEpoch(epoch);
        for (Rows.Cursor cursor = rig.rows[0].checkpoint(since, epoch); !cursor.done(); ) {
            if (random.nextInt(6) == 0) runEpoch(epoch);
            chain.add(new Chunk(epoch, cursor.next(1 + random.nextInt(10_000))));
        }
        checkpointed = epoch;
    }

    /** Now and then the loaded rows take over, and so write the next delta. */
    private void load() {
        Rows loaded = rig.engine.create(0);
        for (Chunk chunk : chain) {
            loaded.restore(rig.catalog, chunk.epoch, chunk.bytes);
            if (rig.spills && random.nextInt(3) == 0) rig.spill(Long.MAX_VALUE, 0);
        }
        rig.replay(loaded, checkpointed);
        assertThat(rowsAndDeadlines(loaded)).isEqualTo(rowsAndDeadlines(rig.rows[0]));
        if (random.nextInt(8) == 0) {
            rig.rows[0].close();
            rig.rows[0] = loaded;
        } else loaded.close();
    }

    private List<String> rowsAndDeadlines(Rows rows) {
        Rows.Cursor scan = rows.scan(rig.catalog.tableIndex("rows"), rig.committed, Rig.time(rig.committed), true);
        return Rig.drain(scan, 1).stream()
                .filter(row -> row.length > 0)
                .map(HexFormat.of()::formatHex)
                .toList();
    }

    /** Behind a long key, the note of a row's changes lies beyond what each write saves anyway. */
    private String key() {
        int id = random.nextInt(7);
        return id < 2 ? "k".repeat(460 + 400 * id) : "key-" + id;
    }

    private static Job job(Shape shape) {
        return job -> {
            Source events = job.source("events");
            StringField key = events.key("key");
            ChoiceField<Action> action = events.choice("action", Action.class);
            IntegerField number = events.integer("number");
            BooleanField fails = events.bool("fails");

            Table rows = job.table("rows");
            if (shape.expiryMillis > 0) rows.expireAfter(Duration.ofMillis(shape.expiryMillis));
            FloatsField first = rows.floats("first", shape.vectorFirst ? shape.floats : 1);
            IntegerField count = rows.integer("count");
            FloatsField second = rows.floats("second", shape.vectorFirst ? 1 : shape.floats);
            FloatsField vector = shape.vectorFirst ? first : second;
            BytesField blob = rows.bytes("blob", BLOB_BYTES);
            StringField last = rows.string("name", 100);
            StringField name = last;
            for (int deploy = 0; deploy < shape.deploys; deploy++) last = rows.string("added_" + deploy, 100);
            StringField added = last;

            events.keyBy(key).fold("change", rows, (event, row, _) -> {
                int n = (int) event.get(number);
                String text = Character.toString('a' + n % 26).repeat(n % 100);
                switch (event.get(action)) {
                    case COUNT -> row.add(count, n + row.length(blob));
                    case FLOAT -> row.set(vector, n % shape.floats, row.get(vector, n % shape.floats) + n + 1);
                    case NAME -> row.set(name, text);
                    case BYTE -> row.setByte(blob, n % (row.length(blob) % 3000 + 1500), (byte) n);
                    case BLOB -> row.set(blob, text.repeat(n % 30).getBytes(StandardCharsets.UTF_8));
                    case ADDED -> row.set(added, text);
                    case LOOK -> {}
                    case DELETE -> row.delete();
                }
                if (n % 4 == 3 && row.exists()) row.add(count, 1);
                if (event.get(fails)) throw new IllegalStateException("told to fail");
            });
        };
    }
}
