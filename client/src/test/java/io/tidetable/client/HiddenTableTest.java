package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.jobs.JobResources;
import io.tidetable.wire.jobs.NamedJob;
import java.io.IOException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Releases up to 0.7.0 let a named job have a table with the name of a watermark of main. */
class HiddenTableTest {
    private static final String TABLE = "watch_time";
    private static final RowKey ANN = RowKey.of(TABLE, "ann");
    private static final RowKey WATERMARK = RowKey.of(TABLE, Catalog.CLOCK_KEY);

    private final FakeCluster cluster = new FakeCluster();

    @BeforeEach
    void giveMainAWatermark() {
        cluster.catalog = new Catalog(
                1,
                List.of(
                        new Catalog.Table(Catalog.DEAD_LETTERS, List.of(), 0),
                        new Catalog.Table(TABLE, FakeCluster.ROW_FIELDS, 0)),
                List.of(new Catalog.Source(Catalog.TIMER_PREFIX + "watch" + Catalog.TICK_SUFFIX, List.of(), true)));
        cluster.script = got -> got.reply(id -> new Reply.Row(id, 10, false, 1, false, new byte[0]));
        var names = new JobNames(1, true, List.of(TABLE), List.of(), List.of(), List.of());
        cluster.jobs = new JobDirectory(1, 1, List.of(new NamedJob(1, "plays", 0, JobResources.DEFAULTS, names)));
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aKeyThatOnlyTheHiddenTableCanHaveIsRefused() {
        Session session = cluster.connect().session();

        assertNamesTheJob(() -> session.get(ANN));
        assertNamesTheJob(() -> session.getAll(List.of(WATERMARK, ANN)));
        assertNamesTheJob(() -> session.update(Update.of(ANN).delete()));
    }

    @Test
    void theWatermarkCanStillBeRead() {
        assertThat(cluster.connect().session().get(WATERMARK).epoch()).isEqualTo(10);
    }

    private static void assertNamesTheJob(ThrowingCallable call) {
        assertThatThrownBy(call).isInstanceOf(RefusedException.class).hasMessageContaining("in job 'plays'");
    }
}
