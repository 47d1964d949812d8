package io.tidetable.wire.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FeedNumbersTest {
    @Test
    void aChangedFeedGetsANewNumberEvenIfARestoredJobReachesItsOldVersion() {
        Feed backedUp = new Feed("people", "copy", List.of("n"), 4);
        byte[] loaded = new FeedPosition(new FeedPosition.Origin(7, 1, backedUp.since()), "", true).encode();

        Feeds same = following(backedUp.since(0)).after(following(backedUp), 4);
        Feeds wider =
                following(new Feed("people", "copy", List.of("banned", "n"), 0)).after(following(backedUp), 4);

        assertThat(FeedPosition.isWhole(same.followed().get(0), loaded)).isTrue();
        assertThat(FeedPosition.isWhole(wider.followed().get(0), loaded)).isFalse();
    }

    private static Feeds following(Feed feed) {
        return new Feeds(List.of(), List.of(feed));
    }
}
