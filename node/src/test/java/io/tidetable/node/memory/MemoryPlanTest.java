package io.tidetable.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.config.Tuning;
import io.tidetable.gateway.limits.GatewayLimits;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The budgets fit even if all are full at once. Add each new one here, once for every queue that it bounds. */
class MemoryPlanTest {
    private static final long DEFAULT_HEAP_BYTES = 3L << 30;

    static LongStream limits() {
        return LongStream.iterate(MemoryLimits.MIN_PROCESS_BYTES, bytes -> bytes < 1L << 40, bytes -> bytes * 5 / 4);
    }

    @ParameterizedTest
    @MethodSource("limits")
    void theQueuesOfEpochsFitWhatTheHeapMayKeep(long limit) {
        var plan = new MemoryPlan(limit);

        assertThat((double) ofEpochs(plan))
                .isLessThan(MemoryLimits.LIVE_SHARE_OF_HEAP * plan.heapBytes(DEFAULT_HEAP_BYTES));
    }

    @ParameterizedTest
    @MethodSource("limits")
    void allBudgetsFitTheLimit(long limit) {
        var plan = new MemoryPlan(limit);

        assertThat(ofEpochs(plan) + ofPorts(plan) + plan.sinkBytes() + plan.keyBytes())
                .isLessThan(limit);
    }

    @ParameterizedTest
    @MethodSource("limits")
    void keysAndAnEpochUnderWayFitBeyondWhereInputStops(long limit) {
        var plan = new MemoryPlan(limit);

        assertThat(plan.inputStopBytes() + plan.keyBytes() + 2 * Tuning.shuffleBytes(plan.epochBytes()))
                .isLessThan((double) limit);
    }

    @ParameterizedTest
    @MethodSource("limits")
    void theLargestRequestAndReplyFitTheirBudgets(long limit) {
        GatewayLimits.Memory gateway = new MemoryPlan(limit).gateway();

        assertThat(gateway.uploadBytes()).isGreaterThan(2L * GatewayLimits.EVENTS_BYTES);
        // JSON takes up to six bytes for one, and the rows are held beside it.
        assertThat(gateway.largeReplyBytes()).isGreaterThan(7L * GatewayLimits.ROWS_BYTES);
    }

    private static long ofEpochs(MemoryPlan plan) {
        long inputAndStandbysLineage = 2 * plan.backlogBytes();
        long routedRoundKeptAndUnsynced = 4 * Tuning.shuffleBytes(plan.epochBytes());
        long pendingAndParked = 2 * plan.pendingUpdateBytes();
        long sentBlocks = Tuning.keptBlockBytes(plan.epochBytes());
        return inputAndStandbysLineage
                + routedRoundKeptAndUnsynced
                + sentBlocks
                + pendingAndParked
                + plan.kafkaInputBytes();
    }

    private static long ofPorts(MemoryPlan plan) {
        long requestsAndReplies = 2 * plan.clientBufferBytes();
        return requestsAndReplies
                + plan.gateway().uploadBytes()
                + plan.gateway().largeReplyBytes()
                + GatewayLimits.UNREAD_BYTES
                + GatewayLimits.PIPELINED_BYTES
                + GatewayLimits.READ_AHEAD_BYTES;
    }
}
