package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Emitter;
import io.tidetable.api.Flow;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.MutableTuple;
import io.tidetable.core.spi.engine.Origins;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.engine.memory.Memory;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.batch.BatchKind;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** One record of which the job makes very many. */
class LargeRecordTest {
    private static final int WIDE = 100_000;
    private static final long MIB = 1 << 20;
    private static final long COPIES_AT_LIMIT = ShuffleBudget.ORIGIN_BYTES / WIDE;

    /** So many copies are emitted, and then the job throws. */
    private static final long FAILING = 301;

    enum Emitting {
        FOLD,
        FLAT_MAP,
        TIMER
    }

    @AutoClose
    private Rig rig;

    private long emitted;

    @ParameterizedTest
    @EnumSource
    void aLoopEndsAtTheLimitAlthoughItCatchesExceptions(Emitting emitting) {
        start(emitting, false).send("posts", post("wild", 3 * COPIES_AT_LIMIT)).commit();
        rig.send("posts", post("tame", 2)).commit();

        assertThat(rig.read("inboxes", "all")).startsWith(2L);
        assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed).values())
                .singleElement()
                .asString()
                .contains("at most 256 MiB");
        assertThat(emitted).isBetween(COPIES_AT_LIMIT - 2, COPIES_AT_LIMIT + 2);
    }

    @ParameterizedTest
    @EnumSource(names = {"FOLD", "FLAT_MAP"})
    void aLoopEndsAlthoughAFilterDropsAllItsRecords(Emitting emitting) {
        rig = new Rig(
                job -> {
                    var posts = job.source("posts");
                    var author = posts.key("author");
                    var copies = posts.integer("copies");
                    var notes = job.schema("notes");
                    var reader = notes.string("reader");
                    Flow.FlatMapper loop = (post, out) -> {
                        var note = out.blank();
                        for (long left = post.get(copies); left > 0; left--) out.emit(note);
                    };
                    Flow sent = emitting == Emitting.FLAT_MAP
                            ? posts.flatMap(notes, loop)
                            : posts.keyBy(author)
                                    .fold("send", job.table("authors"), notes, (post, _, out) -> loop.map(post, out));
                    sent.filter(_ -> false).keyBy(reader).fold("deliver", job.table("inboxes"), (_, _, _) -> {});
                },
                2,
                1);

        rig.send("posts", post("wild", 300_000_000), post("tame", 2)).commit();

        assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed).values())
                .singleElement()
                .asString()
                .contains("may emit at most");
    }

    @Test
    void aLoopEndsInARoundThatHasOverflowed() {
        start(Emitting.FOLD, false).shuffleBudget = saved(Origins.ALL);
        rig.send("posts", post("wild", 3 * COPIES_AT_LIMIT)).abortAfter(1);
        assertThat(emitted).isBetween(1L, COPIES_AT_LIMIT + 2);
    }

    @Test
    void aLoopEndsInATrialThatDropsItsRecords() {
        start(Emitting.TIMER, false).shuffleBudget = saved(Origins.CENSUS);
        rig.send("posts", post("wild", 3 * COPIES_AT_LIMIT)).abortAfter(1);
        assertThat(emitted).isBetween(1L, COPIES_AT_LIMIT + 2);
    }

    @ParameterizedTest
    @CsvSource({"FOLD, false", "FOLD, true", "FLAT_MAP, false", "FLAT_MAP, true", "TIMER, false"})
    void whatOneRecordMakesSpillsInOrderAndIsDroppedIfTheRecordFails(Emitting emitting, boolean combining) {
        start(emitting, combining).memoryBytes = 2 * MIB;

        long before = Memory.allocatedByThread();
        rig.commitLarge("posts", BatchKind.EVENTS, post("a", 3), post("b", 1000), post("c", FAILING), post("d", 50));

        assertThat(Memory.allocatedByThread() - before).isLessThan(1000L * WIDE / 3);
        assertThat(rig.read("inboxes", "all")).startsWith(1053L, combining ? 0L : 1050L);
        assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).hasSize(1);
        rig.recoverAll();
    }

    @Test
    void aReadTaskGivesUpInsideAnEvent() {
        start(Emitting.FLAT_MAP, false);
        var input = new Program.Input(
                rig.catalog.sourceIndex("posts"), "s", 0, List.of(Packing.batch(List.of(post("a", 1000)))));
        var room = new Program.Budget() {
            boolean refused;

            @Override
            public long stepBytes() {
                return WIDE;
            }

            @Override
            public boolean allowsMore(long[] bytesByNode) {
                refused = bytesByNode[0] > 2 * MIB;
                return !refused;
            }
        };

        long before = Memory.allocatedByThread();
        rig.program.route(input, rig.routing, room);

        assertThat(room.refused).isTrue();
        assertThat(Memory.allocatedByThread() - before).isLessThan(1000L * WIDE / 3);
        rig.send("posts", post("b", 20)).commit();
        assertThat(rig.read("inboxes", "all")).startsWith(20L);
    }

    private Rig start(Emitting emitting, boolean combining) {
        rig = new Rig(job -> define(job, emitting, combining), 2, 1);
        return rig;
    }

    /** A post sends numbered copies to one inbox, which counts them, and those that follow their predecessor. */
    private void define(JobBuilder job, Emitting emitting, boolean combining) {
        var posts = job.source("posts");
        var author = posts.key("author");
        var copies = posts.integer("copies");
        var authors = job.table("authors");
        var notes = job.schema("notes");
        var reader = notes.string("reader");
        var serial = notes.integer("serial");
        var weight = notes.integer("weight");
        var body = notes.string("body", WIDE);
        var inboxes = job.table("inboxes");
        var count = inboxes.integer("count");
        var inTurn = inboxes.integer("in_turn");
        var last = inboxes.integer("last");
        String wide = "x".repeat(WIDE);

        ObjLongConsumer<Emitter> send = (out, times) -> {
            for (long i = 0; i < times; i++) {
                emitted = Math.max(emitted, i);
                MutableTuple note = out.blank();
                note.set(reader, "all");
                note.set(serial, i);
                note.set(weight, 1);
                note.set(body, wide);
                try {
                    out.emit(note);
                } catch (RuntimeException _) {
                    // A job may try to go on with its next record.
                }
            }
            if (times == FAILING) throw new IllegalStateException("too late");
        };
        Flow sent = switch (emitting) {
            case FOLD ->
                posts.keyBy(author).fold("send", authors, notes, (post, _, out) -> send.accept(out, post.get(copies)));
            case FLAT_MAP -> posts.flatMap(notes, (post, out) -> send.accept(out, post.get(copies)));
            case TIMER -> {
                var planned = authors.integer("planned");
                var due = authors.timer("due");
                posts.keyBy(author).fold("plan", authors, (post, row, context) -> {
                    row.set(planned, post.get(copies));
                    row.setTimer(due, context.timeMillis());
                });
                yield due.onFire("send", notes, (_, row, out) -> send.accept(out, row.get(planned)));
            }
        };
        if (combining) {
            sent.keyBy(reader)
                    .combine((sum, note) -> sum.add(weight, note.get(weight)))
                    .fold("receive", inboxes, (note, row, _) -> row.add(count, note.get(weight)));
            return;
        }
        sent.keyBy(reader).fold("receive", inboxes, (note, row, _) -> {
            row.add(count, 1);
            if (note.get(serial) == row.get(last) + 1) row.add(inTurn, 1);
            row.set(last, note.get(serial));
        });
    }

    private static byte[] post(String author, long copies) {
        return Packing.pack(author, copies);
    }

    private static ShuffleBudget saved(Origins origins) {
        return new ShuffleBudget(ShuffleBudget.Work.SAVED, 4 * MIB, ShuffleBudget.ALL_ROUNDS, origins);
    }
}
