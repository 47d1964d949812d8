package io.tidetable.core.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoutingBudgetTest {
    private static final int BLOCK_BYTES = 10;

    /** Each of two owners has room for 700 bytes, and all records go to the first. */
    private final RoutingBudget room = new RoutingBudget(2, 1400, Long.MAX_VALUE);

    @ParameterizedTest
    @CsvSource({"1, 350", "6, 600"})
    void heavyStreamsLeaveAsMuchFreeAsEachTakes(int count, int takenBytes) {
        List<List<Attempt>> streams =
                Stream.<List<Attempt>>generate(ArrayList::new).limit(count).toList();
        for (int turn = 0; turn < 100; turn++) streams.forEach(this::routeBlock);

        assertThat(streams.stream().mapToInt(List::size).sum() * BLOCK_BYTES).isEqualTo(takenBytes);
        assertThat(room.shareOf(List.of(), false).takesTask()).isTrue();
    }

    @Test
    void anAttemptSurvivesAChangeOfOwnersOnlyIfEachHasRoomForItsPart() {
        var attempt = new Attempt(new StreamId(0, "stream"), 0, false, false, 0);

        RoutingBudget.Claim first =
                room.claimAll(attempt, new long[] {100, 600}).orElseThrow();
        assertThat(room.claimAll(attempt, new long[] {100, 101})).isEmpty();
        assertThat(room.claimAll(attempt, new long[] {500, 100})).isPresent();

        first.release();
        assertThat(room.claimAll(attempt, new long[] {100, 101})).isPresent();
    }

    private void routeBlock(List<Attempt> stream) {
        RoutingBudget.Share share = room.shareOf(stream, true);
        if (!share.takesTask()) return;
        var attempt = new Attempt(new StreamId(0, "stream"), 0, false, false, 0);
        RoutingBudget.Claim claim = share.claim(attempt);
        claim.settle(List.of(new byte[BLOCK_BYTES], new byte[0]));
        attempt.claim = claim;
        stream.add(attempt);
    }
}
