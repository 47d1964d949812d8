package io.tidetable.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Scanner;
import org.junit.jupiter.api.Test;

/** Each case has a JVM of its own, with a node's collector. */
class HeapGrowthTest {
    private record Outcome(long heapMiB, long mostLiveMiB) {}

    @Test
    void theHeapGrowsAndWhatMadeItGrowDoesNotCountAsLive() throws Exception {
        Outcome outcome = growTo512MiB("-Xmx1g", "-XX:TieredStopAtLevel=4");

        assertThat(outcome.heapMiB).isBetween(448L, 576L);
        assertThat(outcome.mostLiveMiB).isLessThan(64);
    }

    @Test
    void aSmallHeapKeepsRoom() throws Exception {
        assertThat(growTo512MiB("-Xmx384m", "-XX:TieredStopAtLevel=4").heapMiB).isLessThan(300);
    }

    @Test
    void aNodeWithoutTheOptimisingCompilerStaysSmall() throws Exception {
        assertThat(growTo512MiB("-Xmx1g", "-XX:TieredStopAtLevel=1").heapMiB).isLessThan(128);
    }

    private static Outcome growTo512MiB(String heap, String compilers) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseZGC",
                        "-Xms32m",
                        heap,
                        compilers,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Growing.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (var figures = new Scanner(process.getInputStream(), StandardCharsets.UTF_8)) {
            assertThat(process.waitFor()).isZero();
            return new Outcome(figures.nextLong(), figures.nextLong());
        }
    }

    static final class Growing {
        private Growing() {}

        static void main() {
            var jvm = new JvmMemory();
            jvm.aimHeapAt(Long.MAX_VALUE);
            Thread growing = Thread.ofPlatform().start(() -> jvm.growHeapTo(512 << 20, () -> {}, () -> false));
            long mostLiveBytes = 0;
            while (growing.isAlive()) {
                System.gc();
                mostLiveBytes = Math.max(mostLiveBytes, jvm.use(0, 0).liveHeap());
            }
            System.out.println((Runtime.getRuntime().totalMemory() >> 20) + " " + (mostLiveBytes >> 20));
        }
    }
}
