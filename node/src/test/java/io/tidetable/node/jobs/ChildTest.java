package io.tidetable.node.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildTest {
    @Test
    void aStartThatThrowsIsReportedAndTriedAgain(@TempDir Path folder) throws InterruptedException {
        var tries = new CountDownLatch(2);
        var child = new Child(
                "job",
                folder,
                _ -> {
                    tries.countDown();
                    throw new IllegalStateException("no assignment");
                },
                () -> {
                    throw new IllegalStateException("no bulletin");
                });
        try {
            assertThat(tries.await(20, TimeUnit.SECONDS)).isTrue();
            assertThat(child.trouble().orElseThrow()).contains("no assignment");
        } finally {
            child.end(ProcessHandle::destroyForcibly).join();
        }
    }
}
