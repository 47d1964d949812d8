package io.tidetable.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Schema;
import io.tidetable.client.json.JsonText;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.jobs.Lapse;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Whether a stored letter is resent, and with which fields. An epoch's batch time is its number in seconds. */
class LetterCauseTest {
    private static final Schema BANS = new Schema(
            "bans",
            0,
            List.of(
                    new Catalog.Field("key", FieldType.STRING, 8, List.of(), 0, false),
                    new Catalog.Field("banned", FieldType.BOOLEAN, 0, List.of(), 0, false)));
    private static final byte[] PACKED = {1, 'a', 0};
    private static final Lapse TEN_TO_NINETEEN = new Lapse("bans", List.of("banned"), 10, 20, 9000, 19_000);

    @Test
    void aRecordHasTheFieldsOfItsOwnTimeWheneverItWasRefusedAlsoAfterARestore() {
        for (Lapse lapse : List.of(TEN_TO_NINETEEN, TEN_TO_NINETEEN.withoutEpochs())) {
            assertThat(hasBanned(causeOf(9), 15_000, lapse)).isTrue();
            assertThat(hasBanned(causeOf(10), 25_000, lapse)).isFalse();
            assertThat(hasBanned(causeOf(19), 25_000, lapse)).isFalse();
            assertThat(hasBanned(causeOf(20), 25_000, lapse)).isTrue();
        }
    }

    @Test
    void aFieldThatTheRestoredClusterDropsInAnEpochOfTheSameNumberStays() {
        var later = new Lapse("bans", List.of("banned"), 10, Lapse.NO_END, 90_000, Lapse.NO_END);

        assertThat(hasBanned(causeOf(15), 95_000, later)).isTrue();
        assertThat(hasBanned(withoutPlace(15), 16_000, later)).isTrue();
    }

    @Test
    void aCauseWithoutBatchTimeGoesByItsEpochInItsOwnCluster() {
        assertThat(hasBanned(withoutPlace(9), 15_000, TEN_TO_NINETEEN)).isTrue();
        assertThat(hasBanned(withoutPlace(15), 25_000, TEN_TO_NINETEEN)).isFalse();
    }

    @Test
    void onlyALetterOfThisClusterAndThisVeryTopicProvesThatTheTopicLacksItsRecord() {
        assertThat(causeOf(9).provesLack("bans", "id", 1)).isTrue();
        assertThat(causeOf(9).provesLack("bans", "id", 2)).as("restored").isFalse();
        assertThat(causeOf(9).provesLack("bans", "remade", 1)).isFalse();
        assertThat(causeOf(9).provesLack("ban", "id", 1)).isFalse();
        assertThat(withoutPlace(9).provesLack("bans", "id", 1)).isFalse();
    }

    private static LetterCause causeOf(long epoch) {
        return new LetterCause("topic bans (id id) refused a record of epoch %d (place 1s3n1 at %dms): too large"
                .formatted(epoch, 1000 * epoch));
    }

    private static LetterCause withoutPlace(long epoch) {
        return new LetterCause("topic bans refused a record of epoch " + epoch + ": too large");
    }

    private static boolean hasBanned(LetterCause cause, long letterMillis, Lapse lapse) {
        Schema output = BANS.with(new Schema.Dropped(Set.of(), List.of(), List.of(lapse)));
        return new JsonText(64)
                .record(cause.record(output, PACKED, letterMillis))
                .toString()
                .contains("banned");
    }
}
