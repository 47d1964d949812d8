package io.tidetable.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class QueuedOutputTest {
    private final ByteArrayOutputStream written = new ByteArrayOutputStream();
    private final CompletableFuture<Void> reached = new CompletableFuture<>();
    private final CompletableFuture<Void> reads = new CompletableFuture<>();
    private final QueuedOutput output = new QueuedOutput(
                    new OutputStream() {
                        @Override
                        public void write(int oneByte) {
                            reached.complete(null);
                            reads.join();
                            written.write(oneByte);
                        }
                    },
                    10)
            .start();
    private final PrintStream log = new PrintStream(output, false, UTF_8);

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void nobodyWaitsForAReaderThatHasStoppedAndItLearnsWhatItMissed() {
        log.println("first");
        reached.join();
        log.println("second");
        log.println("third");
        log.println("4");
        output.drain(System.nanoTime() + 1_000_000);

        reads.complete(null);
        drain();
        log.println("fifth");
        drain();
        assertThat(written.toString(UTF_8))
                .startsWith("first\nsecond\n\ntidetable: 8 bytes of output were dropped")
                .endsWith("\nfifth\n");
    }

    private void drain() {
        output.drain(System.nanoTime() + TimeUnit.MINUTES.toNanos(1));
    }
}
