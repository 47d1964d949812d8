package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.wire.Catalog;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record in lineage has succeeded once. */
class FailedReplayTest {
    /** Frames that no worker's stack holds. */
    private static final int DEEP = 300_000;

    /** What the machine does to a fold that has begun to write. */
    private volatile Runnable machine = () -> {};

    private final Job job = builder -> {
        var events = builder.source("events");
        var counts = builder.table("counts");
        var count = counts.integer("count");
        events.keyBy(events.key("key")).fold("count", counts, (_, row, context) -> {
            row.add(count, 1 + (context.random().nextLong() & 0xff00));
            machine.run();
        });
    };

    private static int recurse(int depth) {
        return depth == 0 ? 0 : 1 + recurse(depth - 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFoldThatNeedsMoreStackInAReplayGivesTheSameRows(boolean wrapped) {
        try (Rig rig = committed()) {
            var before = rig.scan("counts", rig.committed);
            machine = () -> {
                try {
                    assertThat(recurse(DEEP)).isEqualTo(DEEP);
                } catch (StackOverflowError e) {
                    if (wrapped) throw new IllegalArgumentException("nested too deeply");
                    throw e;
                }
            };

            assertThat(follow(rig)).isEqualTo(rig.lineage.getFirst().outcome().digests());
            rig.recoverAll();

            assertThat(rig.scan("counts", rig.committed)).isEqualTo(before);
            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).isEmpty();
        }
    }

    @Test
    void oneThatFailsAllTheSameDiffersInItsOwnTableAndMakesNoLetter() {
        try (Rig rig = committed()) {
            machine = () -> {
                throw new IllegalStateException("only the second time");
            };

            List<Long> digests = follow(rig);

            List<Long> first = rig.lineage.getFirst().outcome().digests();
            assertThat(digests.getFirst()).as("dead letters").isEqualTo(first.getFirst());
            assertThat(digests.getLast()).isNotEqualTo(first.getLast());
            assertThat(rig.engine.problems()).singleElement().asString().contains("stage 'count'");
        }
    }

    @Test
    void runningOutOfMemoryFailsTheNode() {
        try (Rig rig = committed()) {
            machine = () -> {
                throw new OutOfMemoryError("as told");
            };

            assertThatThrownBy(() -> follow(rig)).isInstanceOf(OutOfMemoryError.class);
        }
    }

    private Rig committed() {
        Rig rig = new Rig(job, 1, 1);
        rig.send("events", Packing.pack("ann"), Packing.pack("bob"), Packing.pack("ann"))
                .commit();
        return rig;
    }

    private static List<Long> follow(Rig rig) {
        Rig.Lineage epoch = rig.lineage.getFirst();
        return rig.program.follow(
                epoch.epoch(),
                Rig.time(epoch.epoch()),
                new Program.Task(rig.engine.create(0), List.of()),
                epoch.outcome().inputs());
    }
}
