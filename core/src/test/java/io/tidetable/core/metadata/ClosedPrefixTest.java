package io.tidetable.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.metadata.decision.StreamTime;
import io.tidetable.wire.Request;
import io.tidetable.wire.jobs.Feed;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClosedPrefixTest {
    @Test
    void aClosedPrefixSparesTheStreamOfAFeed() {
        var closure = new StreamId(0, "feed" + Request.Produce.ANY_ENDING);
        var streams = new Streams();
        streams.restore(List.of(new StreamPosition(
                closure, Request.Produce.CLOSED, List.of(), List.of(), List.of(), StreamTime.NONE, List.of(), "")));

        assertThat(streams.get(new StreamId(0, "feed-2026")).closed()).isTrue();
        assertThat(streams.get(new StreamId(0, Feed.STREAM)).closed()).isFalse();
    }
}
