package io.tidetable.client.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacketsTest {
    private final Packets packets = new Packets(Runnable::run);
    private final List<Long> sentAt = new ArrayList<>();
    private long step;
    private final Packets.Next link = new Packets.Next(() -> sentAt.add(step));

    @Test
    void requestsShareAPacketOnlyWhileTheirNodeAsksForThat() {
        steps(3, 1);
        packets.gather(link, true);
        assertThat(packets.anyGathers()).isTrue();
        steps(12, 1);
        packets.gather(link, false);
        assertThat(packets.anyGathers()).isFalse();
        steps(2, 1);
        assertThat(sentAt).containsExactly(0L, 1L, 2L, 8L, 14L, 15L, 16L);
    }

    @Test
    void theDelayOfALateStepCountsAsTimeHeld() {
        packets.gather(link, true);
        steps(1, 1);
        step = 4;
        packets.beginStep(1, step);
        packets.written(link);
        packets.endStep();
        step++;
        steps(4, 1);
        assertThat(sentAt).containsExactly(0L, 6L);
    }

    @Test
    void aRareRequestIsNotHeld() {
        packets.gather(link, true);
        steps(50, 20);
        assertThat(sentAt).containsExactly(0L, 20L, 40L);
    }

    @Test
    void aRequestOutsideAStepTakesHeldOnesAlong() {
        packets.gather(link, true);
        steps(3, 1);
        packets.written(link);
        assertThat(sentAt).containsExactly(0L, 3L);
    }

    @Test
    void anUpdateWaitsLessThanAReadAloneOrAmongReads() {
        packets.gather(link, true);
        for (; step < 10; step++) {
            packets.beginStep(step, step);
            packets.expect(true);
            packets.written(link);
            packets.expect(false);
            if (step >= 4) packets.written(link);
            packets.endStep();
        }

        assertThat(sentAt).containsExactly(0L, 3L, 6L, 9L);
    }

    private void steps(int count, int stepsPerRequest) {
        for (int i = 0; i < count; i++, step++) {
            packets.beginStep(step, step);
            packets.expect(false);
            if (i % stepsPerRequest == 0) packets.written(link);
            packets.endStep();
        }
    }
}
