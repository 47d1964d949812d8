package io.tidetable.core.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.metadata.decision.StreamTime;
import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BacklogTest {
    @Test
    void inputKeepsItsAgeWhenALaterResendTakesItsPlace() {
        var position = new StreamPosition(
                new StreamId(0, "s"), 31, List.of(), List.of(), List.of(), StreamTime.NONE, List.of(), "");
        Backlog backlog = new Backlog(position, 1 << 20, _ -> Long.MAX_VALUE);
        Submission resend = batch(30, 36, 600);
        resend.overlap.exhausted(31);
        backlog.add(batch(31, 34, 100));
        backlog.add(resend);

        backlog.follow(position, new Resends());
        backlog.rewind(_ -> false);

        assertThat(backlog.unofferedSinceNanos(700)).isEqualTo(100);
        assertThat(backlog.seal(true).arrivalNanos).isEqualTo(100);
    }

    @Test
    void batchesBeyondTheWindowWaitAndKeepTheirAge() {
        var position = new StreamPosition(
                new StreamId(0, "s"), 0, List.of(), List.of(), List.of(), StreamTime.NONE, List.of(), "");
        Backlog backlog = new Backlog(position, 1 << 20, _ -> 4);
        backlog.add(batch(10, 15, 100));
        backlog.add(batch(0, 5, 200));
        backlog.add(batch(5, 10, 300));

        assertThat(backlog.seal(true).to).isEqualTo(5);
        assertThat(backlog.seal(true)).isNull();
        assertThat(backlog.unofferedSinceNanos(700)).isEqualTo(100);
    }

    @Test
    void aRenewalOfTheLeaseLooksAtNoBatchThatOnlyWaitsForItsShare() {
        var position = new StreamPosition(
                new StreamId(0, "s"), 0, List.of(), List.of(), List.of(), StreamTime.NONE, List.of(), "");
        Backlog backlog = new Backlog(position, 1 << 20, _ -> 4);
        var sender = new Sender();
        for (int from = 0; from < 5000; from += 5) backlog.add(batch(from, from + 5, 100, sender));
        backlog.add(batch(0, 0, 1000, sender));
        backlog.answer(position, 1, 0);
        sender.looks = 0;

        for (int closedNanos = 1; closedNanos <= 1000; closedNanos++) backlog.answer(position, 1, closedNanos);

        assertThat(sender.looks).isZero();
        assertThat(sender.replies).isEmpty();
        backlog.answer(position, 1, 1001);
        assertThat(sender.replies).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(backlog.heldBatches()).isEqualTo(1000);
    }

    /** It counts how often a batch beyond the attempts is judged, since that asks for the stream's owner. */
    private static final class Sender implements Caller {
        final List<Reply> replies = new ArrayList<>();
        int looks;

        @Override
        public void reply(Reply reply) {
            replies.add(reply);
        }

        @Override
        public String account() {
            return "";
        }

        @Override
        public Optional<String> nextOwner(String stream, String owner) {
            looks++;
            return Optional.of(owner);
        }
    }

    private static Submission batch(int from, int to, long arrivalNanos) {
        return batch(from, to, arrivalNanos, new Sender());
    }

    /** Each event is empty: a length of zero. */
    private static Submission batch(int from, int to, long arrivalNanos, Sender sender) {
        var request = new Request.Produce(1, 0, 0, "s", from, to, to - from, new byte[to - from]);
        return new Submission(request, sender, new Sequence(from), arrivalNanos, 0);
    }
}
