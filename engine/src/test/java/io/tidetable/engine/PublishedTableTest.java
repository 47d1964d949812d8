package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.core.spi.engine.CopyNews;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.catalog.Deadlines;
import io.tidetable.wire.catalog.OutputFields;
import io.tidetable.wire.catalog.Outputs;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A published table's output must tell a copy of every change, in the epoch of that change. */
class PublishedTableTest {
    private static final RowUpdate.Edit BAN = new RowUpdate.Edit(0, false, new byte[] {1});

    private enum Old {
        OK
    }

    private enum New {
        OK,
        BANNED
    }

    @AutoClose
    private final Rig rig = new Rig(job -> job.table("viewers").choice("state", New.class), 2, 1);

    private static <E extends Enum<E>> Job upstream(Class<E> states, int lifeSeconds, boolean readsChanges) {
        return job -> {
            var views = job.source("views");
            var viewers = job.table("viewers").expireAfter(Duration.ofSeconds(lifeSeconds));
            var state = viewers.choice("state", states);
            var count = viewers.integer("views");
            views.keyBy(views.key("viewer")).fold("count", viewers, (_, row, _) -> row.add(count, 1));
            viewers.publish(Duration.ofHours(1), state);
            if (!readsChanges) return;
            var after = viewers.changes().after(state);
            viewers.changes()
                    .filter(change -> change.get(after).name().isEmpty())
                    .keyBy(viewers.changes().key())
                    .fold("note", job.table("notes"), (_, _, _) -> {});
        };
    }

    private static <E extends Enum<E>> Job follower(Class<E> states) {
        return job -> {
            var copy = job.copyOf("theirs", "viewers");
            copy.publish(Duration.ofHours(1), copy.choice("state", states));
        };
    }

    @Test
    void aChoiceThatTheRunningJobLacksIsPublishedEvenIfTheJobFailsOnIt() {
        rig.deploy(upstream(Old.class, 60, true));
        rig.update("viewers", "ann", BAN).commit();

        assertThat(records()).singleElement().extracting(Object::toString).isEqualTo("[ann, true, 1]");
        assertThat(rig.scan("dead_letters", rig.committed)).hasSize(1);
    }

    @Test
    void aCopyTakesAChoiceThatItsRolledBackJobLacks() {
        rig.deploy(follower(New.class));
        rig.deploy(follower(Old.class));
        rig.send("feed:viewers", new byte[] {1, 'a', 1, 1}).commit();

        assertThat(rig.read("viewers", "a")).hasToString("[1]");
        rig.recoverAll();
    }

    @Test
    void afterEachFinishedEpochTheOutputGivesJustTheRowsThatAreLive() {
        rig.deploy(upstream(New.class, 12, false));
        var random = new Random(1);
        int finished = 0;
        for (int step = 0; step < 70; step++) {
            if (step == 25) rig.deploy(upstream(New.class, 3, false));
            if (step == 40) rig.recoverAll();
            rig.spills = step > 50;
            random.ints(random.nextInt(400), 0, 3000).forEach(viewer -> rig.send("views", Packing.pack("v" + viewer)));
            if (random.nextInt(6) == 0) rig.abortAfter(1);
            rig.commit();
            if (isUnfinished()) continue;
            finished++;
            assertThat(copy())
                    .as("step %d", step)
                    .isEqualTo(rig.scan("viewers", rig.committed).keySet());
        }
        assertThat(finished).isGreaterThan(60);
    }

    @Test
    void expiriesThatAnEpochLeavesOutMakeItUnfinished() {
        rig.deploy(upstream(New.class, 30, false));
        for (int epoch = 0; epoch < 20; epoch++)
            rig.send(
                            "views",
                            IntStream.range(100 * epoch, 100 * epoch + 100)
                                    .mapToObj(viewer -> Packing.pack("v" + viewer))
                                    .toArray(byte[][]::new))
                    .commit();
        rig.opened += 60;
        rig.commit();
        assertThat(isUnfinished()).isTrue();
        assertThat(copy()).isNotEmpty();

        for (int left = 10; left > 0 && isUnfinished(); left--) rig.commit();
        assertThat(isUnfinished()).isFalse();
        assertThat(copy()).isEmpty();
        assertThat(records())
                .as("a write and an expiry for each row, and no marks")
                .hasSize(4000);
        rig.recoverAll();
    }

    @Test
    void theRowsOfOneEpochExpireTogetherAfterADeployToo() {
        rig.deploy(upstream(New.class, 2, false));
        rig.send(
                        "views",
                        IntStream.range(0, 3000)
                                .mapToObj(viewer -> Packing.pack("v" + viewer))
                                .toArray(byte[][]::new))
                .commit();
        rig.deploy(upstream(New.class, 2, false));
        rig.commit();
        rig.commit();

        assertThat(copy()).isEmpty();
    }

    @Test
    void aPublishedCopyIsUnfinishedWhileItsOwnJobWaitsForAFeed() {
        rig.deploy(follower(New.class));
        rig.shuffleBudget = ShuffleBudget.USUAL.withoutDueWork();
        rig.commit();
        assertThat(isUnfinished()).isTrue();

        rig.shuffleBudget = ShuffleBudget.USUAL;
        rig.commit();
        assertThat(isUnfinished()).isFalse();
    }

    @Test
    void theJobAndTheCopiesEachGetOnlyTheChangesOfTheirOwnFields() {
        rig.deploy(job -> {
            var viewers = job.table("viewers");
            viewers.changes().after(viewers.choice("state", New.class));
            viewers.publish(Duration.ofHours(1), viewers.integer("views"));
            var notes = job.table("notes");
            var count = notes.integer("count");
            viewers.changes().keyBy(viewers.changes().key()).fold("note", notes, (_, row, _) -> row.add(count, 1));
        });
        var view = new RowUpdate.Edit(1, true, new byte[] {2});
        for (RowUpdate.Edit edit : List.of(view, BAN, view, view)) rig.update("viewers", "ann", edit);
        rig.commit();

        assertThat(rig.read("notes", "ann")).containsExactly(2L);
        assertThat(records()).hasSize(3);
    }

    @Test
    void anImportWithoutChangesReachesTheCopiesAlone() {
        rig.deploy(job -> {
            var viewers = job.table("viewers");
            viewers.publish(Duration.ofHours(1), viewers.choice("state", New.class));
            var notes = job.table("notes");
            var count = notes.integer("count");
            viewers.changes().keyBy(viewers.changes().key()).fold("note", notes, (_, row, _) -> row.add(count, 1));
        });
        rig.send("import:viewers", BatchKind.DATED_ROWS, Packing.pack("bob", Deadlines.NEVER))
                .commit();
        assertThat(rig.read("viewers", "bob")).isNotNull();

        assertThat(copy()).contains("bob");
        assertThat(rig.read("notes", "bob")).isNull();
    }

    @Test
    void anUpdateThatADeployHasOvertakenMakesADeadLetterAndNoLookUp() {
        rig.deploy(job -> {
            var viewers = job.table("viewers");
            viewers.choice("state", New.class);
            var staff = job.copyOf("theirs", "staff");
            staff.integer("level");
            var key = viewers.changes().key();
            viewers.changes()
                    .keyBy(key)
                    .lookUp("check", staff, (_, _, _) -> {})
                    .keyBy(key)
                    .fold("note", job.table("notes"), (_, _, _) -> {});
        });
        rig.copies = new CopyNews(Map.of(), true);
        rig.update("viewers", "ann", BAN).commit();

        assertThat(rig.read("viewers", "ann")).isNotNull();
        assertThat(rig.scan("dead_letters", rig.committed)).hasSize(1);
        rig.recoverAll();
    }

    private boolean isUnfinished() {
        List<Object> head = rig.read("output:viewers_feed", Integer.toString(Outputs.MARKED_SHARD));
        return head != null && head.get(1).equals(rig.committed);
    }

    private Set<Object> copy() {
        Set<Object> keys = new HashSet<>();
        for (List<Object> record : records()) {
            if (record.get(1).equals(true)) keys.add(record.getFirst());
            else keys.remove(record.getFirst());
        }
        return keys;
    }

    /** Each row of an output's log is an {@code Outputs.Chunk}. */
    private List<List<Object>> records() {
        var fields = OutputFields.all(rig.catalog, "viewers_feed");
        List<List<Object>> records = new ArrayList<>();
        rig.scan("output:viewers_feed", rig.committed).values().stream()
                .sorted(Comparator.comparingLong(chunk -> (long) chunk.getFirst()))
                .map(chunk -> ((String) chunk.get(5)).getBytes(StandardCharsets.ISO_8859_1))
                .forEach(batch -> {
                    for (var in = new PackedReader(batch, 0, batch.length); in.hasMore(); )
                        records.add(Packing.unpack(fields, Packing.sized(batch, in)));
                });
        return records;
    }
}
