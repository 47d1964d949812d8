package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.StreamPosition;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.StreamNotes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream's owner commits together with its first events, and no other account's batch then moves the stream on. */
class StreamOwnersTest extends Script {
    @BeforeEach
    void begin() {
        serve();
    }

    @Test
    void anotherAccountMayResendButNotAddAlsoAfterARestart() {
        assertThat(send("ann", move(0))).isInstanceOf(Reply.Committed.class);
        assertForbidden(send("eve", move(1)));
        restartAll();

        assertForbidden(send("eve", move(1)));
        assertThat(send("eve", move(0))).isInstanceOf(Reply.Committed.class);
        assertThat(send("ann", move(1))).isInstanceOf(Reply.Committed.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBatchThatCameBeforeTheStreamsFirstCommitIsRefusedToo(boolean sameNode) {
        List<Reply> first = askAs(leader(), "ann", move(0));
        List<Reply> second = askAs(sameNode ? leader() : follower(), "eve", move(1));
        within(10, () -> !first.isEmpty() && !second.isEmpty());

        assertForbidden(second.getFirst());
        assertThat(stream().next()).isOne();
    }

    @Test
    void aRestoreBringsTheOwnerBack() {
        var at = new Reply.StreamOffset(move(0).source(), "s", 1);
        send("root", new Request.RestoreStream(0, 0, new Reply.StreamChecksums(at, List.of(), "ann")));

        assertForbidden(send("eve", move(1)));
        assertThat(stream().checksumsAt(state.committed()).owner()).isEqualTo("ann");
    }

    @Test
    void onlyAStreamsOwnerMayWriteItsNote() {
        send("ann", move(0));
        var note = new Request.Produce(
                0, 0, move(0).source(), StreamNotes.noteOf("s").orElseThrow(), 0, 1, 0, new byte[0]);
        assertForbidden(send("eve", note));
        assertThat(send("ann", note)).isInstanceOf(Reply.Committed.class);
    }

    private StreamPosition stream() {
        return state.stream(new StreamId(move(0).source(), "s"));
    }

    private static void assertForbidden(Reply reply) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(Refusal.FORBIDDEN));
    }

    private Reply send(String account, Request request) {
        List<Reply> replies = askAs(follower(), account, request);
        within(10, () -> !replies.isEmpty());
        return replies.getFirst();
    }

    private static List<Reply> askAs(Server server, String account, Request request) {
        List<Reply> replies = new ArrayList<>();
        server.incarnation().node().handle(request, new RecordingCaller(replies) {
            @Override
            public Optional<String> nextOwner(String stream, String owner) {
                return Optional.of(account).filter(own -> owner.isEmpty() || owner.equals(own));
            }
        });
        return replies;
    }
}
