package io.tidetable.client.internal.net;

import static io.tidetable.client.internal.net.RetryBudget.FREE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
    private static final int CALLS = 1000;
    private static final long LATE = 2 * FREE_NANOS;

    private final RetryBudget retryBudget = new RetryBudget();

    @Test
    void aShortOutageHoldsNothingUp() {
        assertThat(retries("a", 0)).isEqualTo(CALLS);
        assertThat(retries("a", FREE_NANOS)).isEqualTo(CALLS);
        assertThat(firstTries("a", FREE_NANOS)).isEqualTo(CALLS);
    }

    @Test
    void aNodeThatHasLongAnsweredNothingGetsOneRetryAtATime() {
        retries("a", 0);

        assertThat(retries("a", LATE)).isOne();
        assertThat(retries("a", LATE + LATE / 10)).isZero();
        assertThat(retries("a", LATE + LATE / 5)).isOne();
        assertThat(retries("b", LATE + LATE / 5)).isEqualTo(CALLS);
        assertThat(retries("a", 100 * FREE_NANOS)).isOne();
        assertThat(retries("a", 101 * FREE_NANOS)).isOne();
    }

    @Test
    void oneAnswerLetsAllOfThatNodesRetriesFollow() {
        retries("a", 0);
        retries("b", 0);
        retryBudget.served("a");

        assertThat(retries("a", LATE)).isEqualTo(CALLS);
        assertThat(retries("b", LATE)).isOne();
    }

    @Test
    void newCallsHaveARetryBudgetOfTheirOwnAndOnlyWhileNoNodeAnswers() {
        retries("a", 0);
        retries("a", LATE);
        assertThat(firstTries("a", LATE)).isOne();
        assertThat(firstTries("b", LATE)).isEqualTo(CALLS);

        retryBudget.served("b");
        assertThat(firstTries("a", LATE)).isEqualTo(CALLS);
    }

    private long retries(String node, long now) {
        return IntStream.range(0, CALLS)
                .filter(call -> retryBudget.admitsRetry(node, now))
                .count();
    }

    private long firstTries(String node, long now) {
        return IntStream.range(0, CALLS)
                .filter(call -> retryBudget.admitsFirstTry(node, now))
                .count();
    }
}
