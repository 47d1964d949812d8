package io.tidetable.gateway.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.net.transport.Turns;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FairSharesTest {
    private final List<Runnable> atEnd = new ArrayList<>();
    private final List<String> started = new ArrayList<>();
    private final FairShares shares = new FairShares(
            Runnable::run,
            new Turns() {
                @Override
                public long begin() {
                    return 0;
                }

                @Override
                public void atEnd(Runnable task) {
                    atEnd.add(task);
                }
            },
            () -> 0);

    @Test
    void longPipelinesGetAFewSlicesInEachTurnAndTakeTurns() {
        for (String name : List.of("a", "b", "c", "d")) pipeline(name, 100);
        for (int turn = 0; turn < 30; turn++) nextTurn();

        assertThat(nextTurn()).containsExactlyInAnyOrder("a", "b", "c", "d");
    }

    @Test
    void aShortPipelineOvertakesLongOnes() {
        for (int i = 0; i < 10; i++) pipeline("long", 100);
        for (int turn = 0; turn < 50; turn++) nextTurn();

        pipeline("short", 3);

        assertThat(nextTurn()).containsExactly("short", "short", "short", "long");
    }

    @Test
    void everySliceIsGivenOnceAndThenNoTaskIsLeft() {
        pipeline("a", 7);
        pipeline("b", 4);
        List<String> all = new ArrayList<>(started);
        while (!atEnd.isEmpty()) all.addAll(nextTurn());

        assertThat(all).hasSize(11).filteredOn("b"::equals).hasSize(4);
    }

    private void pipeline(String name, int slices) {
        FairShares.Share share = shares.newShare();
        new Runnable() {
            private int left = slices;

            @Override
            public void run() {
                for (; left > 0 && share.take(this); left--) started.add(name);
            }
        }.run();
    }

    private List<String> nextTurn() {
        started.clear();
        List<Runnable> due = List.copyOf(atEnd);
        atEnd.clear();
        due.forEach(Runnable::run);
        return List.copyOf(started);
    }
}
