package io.tidetable.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class GatheringTest {
    private static final long SECOND = 1_000_000_000;

    private final Gathering gathering = new Gathering(Duration.ofMillis(1));

    @Test
    void itPaysOnlyWhileTimeIsShort() {
        gathering.review(0.5, 2, SECOND);
        assertThat(gathering.pays()).isFalse();
        gathering.review(0.1, 2, SECOND);
        assertThat(gathering.pays()).isTrue();
        gathering.review(0.5, 2, SECOND);
        assertThat(gathering.pays()).isFalse();
    }

    @Test
    void commitGroupsGetShorterAsTimeGetsFree() {
        gathering.review(0.1, 2, SECOND);
        assertThat(gathering.lingerDivisor()).isEqualTo(1);
        gathering.review(0.4, 2, SECOND);
        assertThat(gathering.lingerDivisor()).isEqualTo(2);
        gathering.review(0.6, 2, SECOND);
        assertThat(gathering.lingerDivisor()).isEqualTo(4);
    }

    @Test
    void theTimeThatItSavesDoesNotEndIt() {
        gathering.review(0.1, 2, SECOND);
        for (int packet = 0; packet < 10_000; packet++) gathering.countPacket(5);
        gathering.review(0.5, 2, SECOND);
        assertThat(gathering.pays()).isTrue();
    }

    @Test
    void aLoadNearTheLimitNeitherBeginsNorEndsIt() {
        gathering.review(0.25, 2, SECOND);
        assertThat(gathering.pays()).isFalse();
        assertThat(gathering.lingerDivisor()).isEqualTo(2);
        gathering.review(0.1, 2, SECOND);
        gathering.review(0.25, 2, SECOND);
        assertThat(gathering.pays()).isTrue();
    }

    @Test
    void aCallersOwnBatchesDoNotKeepItGoing() {
        gathering.review(0.1, 2, SECOND);
        for (int packet = 0; packet < 500; packet++) gathering.countPacket(500);
        gathering.review(0.5, 2, SECOND);
        assertThat(gathering.pays()).isFalse();
    }

    @Test
    void networkThreadsSleepOnlyBesideBatchWork() {
        gathering.review(0, 2, SECOND);
        assertThat(gathering.turnNanos()).isZero();
        gathering.countBatchWork(SECOND / 2);
        gathering.review(0, 2, SECOND);
        assertThat(gathering.turnNanos()).isEqualTo(1_000_000);
    }
}
