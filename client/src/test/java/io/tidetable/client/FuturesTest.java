package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FuturesTest {
    @Test
    void aFailureShowsTheCallerThatWaitedForIt() {
        RefusedException refusal = RefusedException.invalid("no");
        assertThat(refusal.getStackTrace()).isEmpty();

        assertThatThrownBy(() -> Futures.await(CompletableFuture.failedFuture(refusal)))
                .isSameAs(refusal);
        assertThat(refusal.getStackTrace())
                .extracting(StackTraceElement::getClassName)
                .contains(FuturesTest.class.getName());
    }
}
