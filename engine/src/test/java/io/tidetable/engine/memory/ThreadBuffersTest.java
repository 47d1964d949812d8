package io.tidetable.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ThreadBuffersTest {
    private final ThreadBuffers buffers = new ThreadBuffers();
    private final List<Buffer> borrowed = new ArrayList<>();

    @Test
    void smallBuffersAreKeptAndUsedAgain() {
        buffers.lendTo(this::borrowOneMebibyte);

        assertThat(buffers.shrink()).isFalse();

        buffers.lendTo(this::borrowOneMebibyte);
        assertThat(borrowed.getLast()).isSameAs(borrowed.getFirst());
    }

    @Test
    void manySmallBuffersAreDroppedButNeverWhileATaskHasThem() {
        runAtOnce(12);
        assertThat(borrowed).doesNotHaveDuplicates();

        assertThat(buffers.shrink()).isTrue();

        buffers.lendTo(this::borrowOneMebibyte);
        assertThat(borrowed).doesNotHaveDuplicates();
    }

    private void runAtOnce(int tasks) {
        buffers.lendTo(() -> {
            Buffer own = borrowOneMebibyte();
            if (tasks == 1) assertThat(buffers.shrink()).isFalse();
            else
                CompletableFuture.runAsync(() -> runAtOnce(tasks - 1), Thread::startVirtualThread)
                        .join();
            assertThat(ThreadBuffers.ofThisThread(Buffer.class, Buffer::new)).isSameAs(own);
        });
    }

    private Buffer borrowOneMebibyte() {
        Buffer buffer = ThreadBuffers.ofThisThread(Buffer.class, Buffer::new);
        buffer.reserve(1 << 20);
        borrowed.add(buffer);
        return buffer;
    }
}
