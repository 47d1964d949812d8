package io.tidetable.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.net.transport.Gathering;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StallsTest {
    @Test
    @Timeout(30)
    void theProtocolThreadReportsATimerThatWasHeldUp() {
        try (ProtocolThread host = new ProtocolThread(_ -> {}, _ -> 0, new Gathering(Duration.ZERO))) {
            CompletableFuture<Long> stalled = new CompletableFuture<>();
            host.execute(() -> {
                host.after(0, () -> stalled.complete(host.stalledNanos()));
                holdUp(100);
            });
            assertThat(stalled.join()).isGreaterThanOrEqualTo(millis(80));
        }
    }

    @Test
    @Timeout(30)
    void aStallShowsBeforeAnyTimerHasRun() {
        try (ProtocolThread host = new ProtocolThread(_ -> {}, _ -> 0, new Gathering(Duration.ZERO))) {
            CompletableFuture<Long> stalled = new CompletableFuture<>();
            host.execute(() -> {
                holdUp(100);
                stalled.complete(host.stalledNanos());
            });
            assertThat(stalled.join()).isGreaterThanOrEqualTo(millis(80));
        }
    }

    private static void holdUp(long millis) {
        new CompletableFuture<Boolean>()
                .completeOnTimeout(true, millis, TimeUnit.MILLISECONDS)
                .join();
    }

    private static long millis(long count) {
        return TimeUnit.MILLISECONDS.toNanos(count);
    }
}
