package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.examples.tidewater.Tidewater;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class TidewaterTest {
    private static final int VIEW = 0, WATCH = 1, REPORT = 3;

    @Test
    void foldsByViewerThenByVideoAndHonoursBans() {
        try (Rig rig = new Rig(new Tidewater(), 8, 3)) {
            rig.update("viewers", "troll", new RowUpdate.Edit(8, false, Packing.pack(true)));
            rig.update("videos", "leak", new RowUpdate.Edit(8, false, Packing.pack(true)));
            rig.send("events", event("ann", "cats", WATCH, 800, 1), event("troll", "cats", VIEW, 0, 2));
            rig.send("events", event("ann", "leak", REPORT, 0, 3), event("bob", "cats", VIEW, 0, 4));
            rig.commit();
            rig.recoverAll();

            List<Float> model = new ArrayList<>(Collections.nCopies(32, 0f));
            CRC32C crc = new CRC32C();
            crc.update(Packing.utf8("cats"));
            model.set((int) (crc.getValue() % 32), 100f);
            assertThat(rig.read("viewers", "ann"))
                    .containsExactly(0L, 1L, 0L, 1L, 800L, 0L, 0L, 0L, false, 100L, 110L, 3L, "leak", model);
            assertThat(rig.read("viewers", "troll")).startsWith(0L, 0L, 0L, 0L, 0L, 1L);
            assertThat(rig.read("videos", "cats")).containsExactly(1L, 1L, 0L, 0L, 800L, 0L, 0L, 0L, false);
            assertThat(rig.read("videos", "leak")).containsExactly(0L, 0L, 0L, 0L, 0L, 1L, 0L, 0L, true);
        }
    }

    @Test
    void namesTheHotViewerAndTheViralVideo() {
        try (Rig rig = new Rig(new Tidewater(), 16, 1)) {
            rig.send(
                    "events",
                    IntStream.range(0, 10_000)
                            .mapToObj(i -> event(
                                    i % 10 < 3 ? "bot" : "viewer-" + i,
                                    i % 5 == 0 ? "viral" : "video-" + i,
                                    VIEW,
                                    0,
                                    i))
                            .toArray(byte[][]::new));
            rig.commit();
            List<Status.HotKey> hot = rig.results.getFirst().hotKeys();
            assertThat(hot)
                    .extracting(key -> key.table() + ":" + key.key())
                    .containsExactly("viewers:bot", "videos:viral");
            assertThat(hot.get(0).share()).isBetween(0.27, 0.3);
            assertThat(hot.get(1).records()).isEqualTo(2000);
        }
    }

    @Test
    void aHotViewersSliceGetsATaskOfItsOwnAndEveryEventCountsOnce() {
        try (Rig rig = new Rig(new Tidewater(), 16, 1)) {
            byte[][] events = IntStream.range(0, 120_000)
                    .mapToObj(i -> event(i % 2 == 0 ? "bot" : "viewer-" + i, "cats", VIEW, 0, i))
                    .toArray(byte[][]::new);
            rig.send("events", events).commit();
            assertThat(rig.workers.longestTasks).isZero();
            rig.send("events", events).commit();
            assertThat(rig.workers.longestTasks).isPositive();
            assertThat(rig.read("viewers", "bot")).startsWith(120_000L);
            assertThat(rig.read("videos", "cats")).startsWith(240_000L);
        }
    }

    @Test
    void loadsFromAJarWithItsParameters() throws IOException {
        byte[] jar = Jars.of(Tidewater.class, Tidewater.class.getName());
        try (OffHeapEngine engine = new OffHeapEngine()) {
            JobSpec spec = new JobSpec(
                    jar, List.of(new JobSpec.Parameter("N", "7"), new JobSpec.Parameter("kafka.topic", "t")));
            Catalog catalog = engine.describe(spec, null);
            assertThat(catalog.tables()
                            .get(catalog.tableIndex("viewers"))
                            .fields()
                            .getLast()
                            .size())
                    .isEqualTo(7);
            assertThat(engine.load(spec, catalog, 4).rounds()).isEqualTo(2);

            assertThatThrownBy(() -> engine.describe(new JobSpec(jar, List.of()), catalog))
                    .hasMessage("field 'model' of table 'viewers' cannot change from 7 to 32 floats");
            assertThatThrownBy(() -> engine.describe(new JobSpec(jar, List.of(new JobSpec.Parameter("n", "7"))), null))
                    .hasMessage("the job has no parameter 'n'; it has [N, activity_percent, output_seconds]");
            assertThatThrownBy(() -> engine.describe(new JobSpec(Packing.utf8("text"), List.of()), null))
                    .hasMessageContaining("not a jar");
            assertThatThrownBy(() -> engine.describe(new JobSpec(Jars.of(Tidewater.class, "no.Such"), List.of()), null))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining("no.Such");
        }
    }

    private static byte[] event(String viewer, String video, int type, long watchMs, long ts) {
        return Packing.pack(viewer, video, type, watchMs, ts);
    }
}
