package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.batch.BatchKind;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rows that go from one engine to another with their deadlines, as through a backup. */
class DeadlinesTest {
    @Test
    void aRestoredRowExpiresWhenItWouldHave() {
        try (Rig first = new Rig(new ScriptedJob(0), 3, 1);
                Rig second = new Rig(new ScriptedJob(Rig.time(5)), 2, 2)) {
            write(first, "lasting");
            first.deploy(new ScriptedJob(Rig.time(5)));
            for (String key : List.of("until 7", "until 8", "until 9")) write(first, key);

            while (second.committed < 6) second.commit();
            second.send(
                    "import:items", BatchKind.DATED_ROWS, withDeadlines(first).toArray(byte[][]::new));
            write(second, "until 12");
            assertThat(keys(second)).containsExactlyInAnyOrder("lasting", "until 8", "until 9", "until 12");
            assertThat(second.read("items", "until 8")).isEqualTo(first.read("items", "until 8"));

            second.recoverAll();
            second.commit();
            assertThat(keys(second)).containsExactlyInAnyOrder("lasting", "until 9", "until 12");
            while (second.committed < 12) second.commit();
            assertThat(keys(second)).containsExactly("lasting");
        }
    }

    private static void write(Rig rig, String key) {
        rig.send("events", ScriptedJob.event(key, ScriptedJob.Action.TEXT, 0, "of " + key, "next", false))
                .commit();
    }

    private static Iterable<String> keys(Rig rig) {
        return rig.scan("items", rig.committed).keySet();
    }

    private static List<byte[]> withDeadlines(Rig rig) {
        List<byte[]> events = new ArrayList<>();
        for (Rows rows : rig.rows) {
            for (byte[] page : Rig.drain(rows.scan(1, rig.committed, Rig.time(rig.committed), true), 1000)) {
                for (PackedReader in = new PackedReader(page, 0, page.length); in.hasMore(); ) {
                    var event = new ByteArrayOutputStream();
                    int start = in.position();
                    in.skip(in.length());
                    event.write(page, start, in.position() - start);
                    event.writeBytes(Packing.sized(page, in));
                    events.add(event.toByteArray());
                }
            }
        }
        return events;
    }
}
