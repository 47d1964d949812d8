package io.tidetable.client.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacketsTest {
    private final Packets.Rate rate = new Packets.Rate();

    @Test
    void aLinkWithARequestInEveryOtherStepExpectsCompanyUntilItFallsQuiet() {
        for (int step = 0; step < 100; step += 2) rate.count(step);
        assertThat(rate.count(100)).isTrue();
        assertThat(rate.count(200)).isFalse();
    }

    @Test
    void aLinkWithARequestInEveryTenthStepNeverDoes() {
        for (int step = 0; step < 1000; step += 10) assertThat(rate.count(step)).isFalse();
    }

    @Test
    void aThirdOfAllRequestsSwampsOneOfNinetyNodesButNotOneOfFive() {
        Packets.Rate all = new Packets.Rate();
        for (int step = 0; step < 100; step++) {
            rate.count(step);
            for (int i = 0; i < 3; i++) all.count(step);
        }
        assertThat(rate.swamped(all, 90)).isTrue();
        assertThat(rate.swamped(all, 5)).isFalse();
    }
}
