package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.StreamState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The {@code ingest} of 0.6.0 cannot see the files that a later one has taken, so it would apply them again. */
class ReleasedIngestTest extends Script {
    private static final String BY_CONTENT = "file-" + "0a".repeat(32);

    @Test
    void itIsRefusedOnceALaterOneHasTakenAFile() {
        serve();
        assertThat(askAs060(BY_CONTENT)).isInstanceOf(Reply.Committed.class);

        answer(leader(), emptyBatch("file-path-0a1b", 1, new StreamState(new byte[] {1})));

        assertThat(askAs060(BY_CONTENT))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.message()).contains("'ingest'", "upgrade the command"));
        assertThat(askAs060("may")).isInstanceOf(Reply.Committed.class);
        assertThat(answer(leader(), emptyBatch(BY_CONTENT, 0, StreamState.NONE)))
                .isInstanceOf(Reply.Committed.class);
    }

    private Request.Produce emptyBatch(String stream, long offsets, StreamState after) {
        return new Request.Produce(
                0, 0, move(0).source(), stream, 0, offsets, 0, new byte[0], 0, after, move(0).options());
    }

    private Reply askAs060(String stream) {
        List<Reply> replies = new ArrayList<>();
        leader().incarnation().node().handle(emptyBatch(stream, 0, StreamState.NONE), new RecordingCaller(replies) {
            @Override
            public boolean isOfEarlierRelease() {
                return true;
            }
        });
        within(10, () -> !replies.isEmpty());
        return replies.getFirst();
    }
}
