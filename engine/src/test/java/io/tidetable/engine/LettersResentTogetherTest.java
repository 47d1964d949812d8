package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Flow;
import io.tidetable.api.Job;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.frame.Resent;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Letters of one row that are resent in one epoch. Each source has a stage that copies the event's state into the row. That of
 * "slow" lies a round after the others. Until the job is mended, they fail at every state but "live".
 */
class LettersResentTogetherTest {
    private static final String KEPT = Resent.OVERTAKEN + "overwrite its 'state'";

    private boolean mended;
    private final Job job = job -> {
        var items = job.table("items");
        var last = items.string("state");
        var features = items.floats("features", 2);
        for (String name : List.of("quick", "other", "slow", "vector")) {
            var source = job.source(name);
            var item = source.key("item");
            var state = source.string("state");
            Flow flow = name.equals("slow")
                    ? source.keyBy(item).lookUp("pass", job.table("passed"), (event, _, context) -> context.emit(event))
                    : source;
            flow.keyBy(item).fold("set_" + name, items, (event, row, _) -> {
                if (!mended && !event.get(state).equals("live")) throw new IllegalStateException();
                if (name.equals("vector")) {
                    row.set(features, 0, row.get(features, 0) + 1);
                    row.set(features, 1, (float) event.get(state).length());
                } else if (event.get(state).equals("purged")) row.delete();
                else row.set(last, event.get(state));
            });
        }
    };
    private final Rig rig = new Rig(job, 4, 2);

    @BeforeEach
    void deploy() {
        rig.deploy(job);
        send("quick", "live").commit();
    }

    @AfterEach
    void replayAndClose() {
        rig.recoverAll();
        rig.close();
    }

    @Test
    void anOlderLetterOfALaterRoundDoesNotUndoANewerOne() {
        send("slow", "older").commit();
        send("quick", "newer").commit();
        mended = true;
        resend("set_slow", "set_quick").commit();

        assertState("newer", KEPT);
    }

    @Test
    void aNewerLetterOfALaterRoundGoesThrough() {
        send("quick", "older").commit();
        send("slow", "newer").commit();
        mended = true;
        resend("set_quick", "set_slow").commit();

        assertState("newer");
    }

    @Test
    void aLetterThatFailedAgainDoesNotUndoANewerOneThatIsSentFirst() {
        send("quick", "older").commit();
        send("other", "newer").commit();
        resend("set_quick").commit();
        mended = true;
        resend("set_other", "set_quick").commit();

        assertState("newer", KEPT);
    }

    @Test
    void theOrderOfTwoStagesLettersOfOneEpochIsNotKnown() {
        send("quick", "one");
        send("other", "another").commit();
        mended = true;
        resend("set_other", "set_quick").commit();

        assertState("another", KEPT);
    }

    @Test
    void oneStagesLettersOfOneEpochGoThroughEvenAfterFailingAgain() {
        send("quick", "a", "b", "c").commit();
        mended = true;
        resend("set_quick").commit();
        assertState("c");

        mended = false;
        send("quick", "first", "second", "third").commit();
        resend("set_quick").commit();
        mended = true;
        resend("set_quick").commit();

        assertState("third");
    }

    @Test
    void theOrderOfTwoStreamsLettersOfOneEpochIsNotKnown() {
        mended = true;
        rig.send(
                        Catalog.LETTER_SOURCE,
                        BatchKind.RESENT_LETTERS,
                        readLetter(0, "support", "live"),
                        readLetter(1, "warehouse", "packed"))
                .commit();

        assertState("live", KEPT);
    }

    @Test
    void oneStreamsLettersOfOneEpochGoThrough() {
        mended = true;
        rig.send(
                        Catalog.LETTER_SOURCE,
                        BatchKind.RESENT_LETTERS,
                        readLetter(0, "warehouse", "live"),
                        readLetter(1, "warehouse", "packed"))
                .commit();

        assertState("packed");
    }

    @Test
    void aLiveEventBetweenTwoLettersIsNotUndone() {
        send("quick", "older").commit();
        send("slow", "newer").commit();
        mended = true;
        resend("set_quick", "set_slow");
        send("other", "live").commit();

        assertThat(rig.read("items", "i")).startsWith("live");
        assertThat(causes()).contains(KEPT);
    }

    @Test
    void anOlderLetterDoesNotBringBackARowThatANewerOneHasDeleted() {
        send("slow", "older").commit();
        send("quick", "purged").commit();
        mended = true;
        resend("set_slow", "set_quick").commit();

        assertThat(rig.scan("items", rig.committed)).isEmpty();
        assertThat(causes()).containsExactly(Resent.OVERTAKEN + "undo its deletion");
    }

    @Test
    void eachElementOfAVectorIsJudgedByItself() {
        send("vector", "older").commit();
        send("vector", "live").commit();
        mended = true;
        resend("set_vector").commit();

        assertThat(causes()).containsExactly(Resent.OVERTAKEN + "overwrite its 'features'");
    }

    private Rig send(String source, String... states) {
        return rig.send(
                source, Stream.of(states).map(state -> Packing.pack("i", state)).toArray(byte[][]::new));
    }

    /** An event that failed before the first shuffle, after the row's last write. */
    private byte[] readLetter(int partition, String stream, String state) {
        byte[] key = Packing.utf8(partition + "-" + (rig.committed + 1) + "-0");
        return Resent.entryOf(key, Resent.READING, "quick", Packing.pack("i", state), false, false, stream);
    }

    /** Stage by stage, and each stage's letters in the order of their keys. */
    private Rig resend(String... stages) {
        List<String> order = List.of(stages);
        return rig.send(
                Catalog.LETTER_SOURCE,
                BatchKind.RESENT_LETTERS,
                rig.scan(Catalog.DEAD_LETTERS, rig.committed).entrySet().stream()
                        .filter(letter ->
                                order.contains((String) letter.getValue().get(1)))
                        .sorted(Comparator.comparingInt((Map.Entry<String, List<Object>> letter) ->
                                        order.indexOf((String) letter.getValue().get(1)))
                                .thenComparing(Map.Entry::getKey))
                        .map(letter -> Resent.entryOf(
                                Packing.utf8(letter.getKey()),
                                (String) letter.getValue().get(1),
                                (String) letter.getValue().get(2),
                                ((String) letter.getValue().get(3)).getBytes(StandardCharsets.ISO_8859_1)))
                        .toArray(byte[][]::new));
    }

    private void assertState(String state, Object... causes) {
        assertThat(rig.read("items", "i")).startsWith(state);
        assertThat(causes()).containsExactly(causes);
    }

    private List<Object> causes() {
        return rig.scan(Catalog.DEAD_LETTERS, rig.committed).values().stream()
                .map(List::getFirst)
                .toList();
    }
}
