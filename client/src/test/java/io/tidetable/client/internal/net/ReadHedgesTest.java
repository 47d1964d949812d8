package io.tidetable.client.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReadHedgesTest {

    private static final int NODES = 7;

    private final ReadHedges hedges = new ReadHedges();
    private int hedged;

    @Test
    void whenAllOwnersAreLateOneReadInTwentyIsHedged() {
        List<String> all = List.of("a", "b", "c", "d", "e", "f", "g");
        look(all, 1000);
        hedged = 0;

        for (int round = 0; round < 10; round++) {
            for (int read = 0; read < 1400; read++) hedges.answered(1);
            look(all, 200);
        }

        assertThat(hedged).isEqualTo(14_000 / 20);
        assertThat(all).noneMatch(hedges::suspects);
    }

    @Test
    void anOwnerThatAloneStaysLateNeedsNoBudgetUntilItIsOnTimeAgain() {
        look(List.of("a"), 1000);
        assertThat(hedges.suspects("a")).isFalse();
        hedged = 0;

        look(List.of("a"), 1000);
        assertThat(hedged).isEqualTo(1000);

        look(List.of(), 0);
        assertThat(hedges.suspects("a")).isFalse();
    }

    @Test
    void patienceFollowsADistantCluster() {
        long roundTripNanos = 30_000_000;
        for (int read = 0; read < 1000; read++) hedges.answered(roundTripNanos);

        assertThat(hedges.patienceNanos()).isGreaterThan(3 * roundTripNanos);
    }

    private void look(List<String> lateOwners, int readsEach) {
        for (String owner : lateOwners) {
            for (int read = 0; read < readsEach; read++) hedges.note(new Read(owner), true);
        }
        hedges.decide(NODES, 0);
    }

    private final class Read implements ReadHedges.Overdue {

        private final String owner;

        Read(String owner) {
            this.owner = owner;
        }

        @Override
        public String owner() {
            return owner;
        }

        @Override
        public boolean canHedge() {
            return true;
        }

        @Override
        public void hedge(long now) {
            hedged++;
        }
    }
}
