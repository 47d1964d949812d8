package io.tidetable.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.EventBatch;
import io.tidetable.client.OutputPage;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SinkLettersTest {
    private final OutputPage alone = aPageOfOne();
    private long nextOffset;
    private StreamState state = StreamState.NONE;
    private int letters;
    private boolean answersAreLost;

    /** Has one stream, which takes the first batch that is sent at each offset. */
    private final Tidetable cluster = (Tidetable) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Tidetable.class},
            (_, method, args) -> switch (method.getName()) {
                case "source" -> new Schema(Catalog.LETTER_SOURCE, 0, List.of());
                case "stream" ->
                    CompletableFuture.completedFuture(new Reply.StreamOffset(0, (String) args[1], nextOffset, state));
                case "send" -> send((long) args[1], (EventBatch) args[3], (StreamState) args[4]);
                default -> throw new UnsupportedOperationException(method.getName());
            });

    @Test
    void aWriterMakesNoLetterOnceItsSuccessorHasBegun() {
        var paused = new SinkLetters(cluster, "out");
        var successor = new SinkLetters(cluster, "out");

        assertThatThrownBy(() -> paused.keep(alone, "id", "too large")).hasMessageContaining("another writer");

        assertThat(letters).isZero();
        assertThat(successor.newest()).isEmpty();
    }

    @Test
    void aLetterThatIsSentAgainCommitsOnceAndTheSuccessorLearnsItsPlace() {
        var writer = new SinkLetters(cluster, "out");
        answersAreLost = true;
        assertThatThrownBy(() -> writer.keep(alone, "id", "too large")).hasMessageContaining("no answer");
        answersAreLost = false;

        writer.keep(alone, "id", "too large");

        assertThat(letters).isOne();
        assertThat(new SinkLetters(cluster, "out").newest())
                .hasValue(RecordPlace.of(alone).getFirst());
    }

    @Test
    void aWriterKnowsAnEpochByWhichAllLettersHadCommitted() {
        var writer = new SinkLetters(cluster, "out");
        assertThat(writer.epoch()).as("that of its fence").isEqualTo(10);

        writer.keep(alone, "id", "too large");

        assertThat(writer.epoch()).isEqualTo(20);
    }

    private CompletableFuture<Reply.Committed> send(long from, EventBatch batch, StreamState wanted) {
        if (from == nextOffset) {
            nextOffset++;
            state = wanted;
            letters += batch.count();
        }
        return answersAreLost
                ? CompletableFuture.failedFuture(new IllegalStateException("no answer"))
                : CompletableFuture.completedFuture(
                        new Reply.Committed(0, 10 * nextOffset, nextOffset, List.of(), state));
    }

    private static OutputPage aPageOfOne() {
        var log = new FakeLog();
        log.add("X");
        return log.inheritance().read(log.inheritance().oldest().orElseThrow(), 1);
    }
}
