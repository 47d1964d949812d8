package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.core.spi.engine.Origins;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.KafkaEntry;
import io.tidetable.wire.catalog.Deadlines;
import io.tidetable.wire.frame.Rejected;
import io.tidetable.wire.frame.Resent;
import io.tidetable.wire.upgrade.ReleasedBatch;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A batch's kind alone says what its entries are. The prefixes of 0.6.0 count only in what that release stored. */
class BatchKindsTest {
    private static final int REJECTED = 0xff, BUNDLE = 0xfe, DATED_ROW = 0xfd, RESENT = 0xfc;
    private static final byte[] EVENT = Packing.pack(1.0, 2.0, "a");
    private static final byte[] TWO_EVENTS = Packing.batch(List.of(EVENT, EVENT));

    private final Rig rig = new Rig(BatchKindsTest::job, 2, 1);

    private static void job(JobBuilder job) {
        Source events = job.source("events");
        events.real("x");
        events.real("y");
        StringField key = events.key("key");
        Table counts = job.table("counts");
        IntegerField count = counts.integer("count");
        events.keyBy(key).fold("count", counts, (_, row, _) -> row.add(count, 1));
    }

    @AfterEach
    void close() {
        rig.recoverAll();
        rig.close();
    }

    @Test
    void anEventWhoseDoublesLookLikeAPrefixIsAnEvent() {
        for (int last : List.of(REJECTED, BUNDLE, DATED_ROW, RESENT)) {
            byte[] event = prefixed(last, new byte[] {-1, -1, -1, -1}, Packing.pack("a"));
            rig.send("events", event).send("events", BatchKind.KAFKA_RECORDS, KafkaEntry.EVENT.of(event));
            rig.commit();
            rig.commitLarge("events", BatchKind.EVENTS, event);
        }
        assertThat(rig.read("counts", "a")).containsExactly(12L);
        assertThat(letters()).isEmpty();
    }

    @Test
    void aLargeBatchKeepsItsKind() {
        rig.commitLarge(
                "events",
                BatchKind.KAFKA_RECORDS,
                KafkaEntry.EVENT.of(EVENT),
                KafkaEntry.BUNDLE.of(TWO_EVENTS),
                new Rejected("why", Packing.utf8("input")).toEntry());
        assertThreeEventsAndOneRejected();
    }

    @Test
    void kafkaRecordsThatAReleaseStoredAreFinished() {
        byte[] rejected = prefixed(REJECTED, Packing.pack("why"), Packing.utf8("input"));
        rig.finishReleased("events", "kafka:t:0", EVENT, prefixed(BUNDLE, TWO_EVENTS), rejected);
        assertThreeEventsAndOneRejected();
    }

    @Test
    void rowsThatAReleaseStoredAreFinishedWithOrWithoutDeadlines() {
        rig.finishReleased(
                "import:counts",
                "s",
                Packing.pack("plain", 1L),
                prefixed(DATED_ROW, Packing.pack("lasting", Deadlines.NEVER, 2L)),
                Packing.pack("last", 3L));
        assertThat(rig.scan("counts", rig.committed).values())
                .containsExactlyInAnyOrder(List.of(1L), List.of(2L), List.of(3L));
        assertThat(letters()).isEmpty();
    }

    @Test
    void resentLettersThatAReleaseStoredAreFinishedAndRemoved() {
        rig.send("events", new byte[] {1}, new byte[] {2}, new byte[] {3}).commit();
        List<String> keys =
                List.copyOf(rig.scan(Catalog.DEAD_LETTERS, rig.committed).keySet());
        byte[] bundle = prefixed(BUNDLE, TWO_EVENTS);
        rig.finishReleased(
                Catalog.LETTER_SOURCE,
                "resend-again",
                prefixed(RESENT, Packing.pack(keys.get(0), "(read)", "events"), Packing.batch(List.of(EVENT))),
                prefixed(RESENT, Packing.pack(keys.get(1), "(read)", "events"), Packing.batch(List.of(bundle))),
                prefixed(RESENT, Packing.pack(keys.get(2), "(decode)", "events"), Packing.batch(List.of(bundle))));
        assertThat(rig.read("counts", "a")).containsExactly(5L);
        assertThat(letters()).isEmpty();
    }

    @Test
    void kafkaRecordsThatWereGivenUpCanBeSentAgain() {
        rig.shuffleBudget =
                new ShuffleBudget(ShuffleBudget.Work.LARGE_BATCH, 1 << 20, 0, Origins.allBut(List.of(0L, 1L)));
        rig.commitLarge(
                "events", BatchKind.KAFKA_RECORDS, KafkaEntry.EVENT.of(EVENT), KafkaEntry.BUNDLE.of(TWO_EVENTS));
        assertThat(letters()).extracting(letter -> letter.get(1)).containsExactlyInAnyOrder("(read)", "(read array)");

        DeadLetterTest.resend(rig).commit();
        assertThat(rig.read("counts", "a")).containsExactly(3L);
        assertThat(letters()).isEmpty();
    }

    @Test
    void aReleasesLettersCanBeSentAgainWhateverTheyHold() {
        resendReleased("events", "kafka:t:0", prefixed(BUNDLE, TWO_EVENTS));
        resendReleased("events", "producer", prefixed(BUNDLE, new byte[4], Packing.pack("a")));
        resendReleased("import:counts", "s", prefixed(DATED_ROW, Packing.pack("b", Deadlines.NEVER, 7L)));
        assertThat(rig.read("counts", "a")).containsExactly(3L);
        assertThat(rig.read("counts", "b")).containsExactly(7L);
        assertThat(letters()).isEmpty();
    }

    @Test
    void malformedEntriesAreDeadLettersThatNoSourceTakes() {
        rig.send("events", BatchKind.KAFKA_RECORDS, new byte[] {9, 1}, new byte[] {2, 50}, KafkaEntry.EVENT.of(EVENT));
        rig.send(Catalog.LETTER_SOURCE, BatchKind.RESENT_LETTERS, Packing.pack("key", "(read)", "events"));
        rig.commit();
        assertThat(rig.read("counts", "a")).containsExactly(1L);
        assertThat(letters()).extracting(letter -> letter.get(2)).containsExactly("", "", "");
    }

    private void resendReleased(String source, String stream, byte[] record) {
        ReleasedBatch.Letter letter = ReleasedBatch.letter(Resent.READING, source, stream, record);
        byte[] entry =
                Resent.entryOf("0-1-0".getBytes(StandardCharsets.UTF_8), letter.stage(), source, letter.record());
        rig.send(Catalog.LETTER_SOURCE, BatchKind.RESENT_LETTERS, entry).commit();
    }

    private void assertThreeEventsAndOneRejected() {
        assertThat(rig.read("counts", "a")).containsExactly(3L);
        assertThat(letters())
                .singleElement()
                .satisfies(letter ->
                        assertThat(letter).startsWith("why", "(decode)", Catalog.UNDECODED_PREFIX + "events", "input"));
    }

    private List<List<Object>> letters() {
        return List.copyOf(rig.scan(Catalog.DEAD_LETTERS, rig.committed).values());
    }

    private static byte[] prefixed(int last, byte[]... parts) {
        var entry = new ByteArrayOutputStream();
        byte[] ones = new byte[11];
        Arrays.fill(ones, (byte) -1);
        entry.writeBytes(ones);
        entry.write(last);
        for (byte[] part : parts) entry.writeBytes(part);
        return entry.toByteArray();
    }
}
