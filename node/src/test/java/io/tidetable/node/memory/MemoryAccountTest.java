package io.tidetable.node.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
    private static final long GIB = 1L << 30;

    @Test
    void buffersAndTheHeapCountAsRowsDo() {
        var limits = new MemoryLimits(10 * GIB, Long.MAX_VALUE);
        assertThat(limits.pressure(new MemoryLimits.Use(5 * GIB, 5 * GIB, 0, 0, 3 * GIB)))
                .isLessThan(1);
        assertThat(limits.pressure(new MemoryLimits.Use(5 * GIB, 6 * GIB, 0, 0, 3 * GIB)))
                .isGreaterThan(1);
        assertThat(limits.pressure(new MemoryLimits.Use(0, 0, 3 * GIB, 5 * GIB / 2, 3 * GIB)))
                .isGreaterThan(1);
        assertThat(new MemoryLimits(10 * GIB, GIB).pressure(new MemoryLimits.Use(GIB, GIB, 0, 0, GIB)))
                .isEqualTo(1);
    }

    @Test
    void aLimitThatWasMeantForRowsIsRefusedWithTheSettingToUse() {
        assertThatThrownBy(() -> new MemoryLimits(48 << 20, Long.MAX_VALUE)).hasMessageContaining("row-memory-limit");
    }

    @Test
    void memoryThatNoCodeOfTheNodeReportsIsSeen() throws IOException, InterruptedException {
        passes(Probe.class);
    }

    @Test
    void theCLibraryKeepsNothingOfWhatManyThreadsHaveFreed() throws IOException, InterruptedException {
        passes(FreedByThreads.class);
    }

    /** In a process of its own, since this one may free hundreds of megabytes of earlier tests at any moment. */
    private static void passes(Class<?> main) throws IOException, InterruptedException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process probe = new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), main.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(probe.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(probe.waitFor()).as(output).isZero();
    }

    static final class Probe {
        private Probe() {}

        public static void main(String[] args) {
            var jvm = new JvmMemory();
            long before = total(jvm.use(0, 0));
            try (Arena arena = Arena.ofConfined()) {
                arena.allocate(256 << 20).fill((byte) 1);
                assertThat(total(jvm.use(0, 0)) - before).isGreaterThan(200 << 20);
            }
            jvm.trimNativeHeap();
            assertThat(total(jvm.use(0, 0)) - before).isLessThan(200 << 20);
        }
    }

    static final class FreedByThreads {
        private static final int THREADS = 8;

        private FreedByThreads() {}

        @SuppressWarnings("try") // the account only needs to be open
        public static void main(String[] args) throws InterruptedException {
            var limits = new MemoryLimits(Long.MAX_VALUE, Long.MAX_VALUE);
            try (var account = new MemoryAccount(limits, new SimpleMeterRegistry())) {
                var jvm = new JvmMemory();
                jvm.trimNativeHeap();
                long before = total(jvm.use(0, 0));
                useBlock(30 << 20, () -> {});
                var together = new Phaser(THREADS);
                try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
                    Callable<Object> task =
                            Executors.callable(() -> useBlock(28 << 20, together::arriveAndAwaitAdvance));
                    // Whether a block lies at the end of its arena is chance, but mostly it does from the second round
                    // on.
                    for (int round = 0; round < 5; round++) {
                        threads.invokeAll(Collections.nCopies(THREADS, task));
                        jvm.trimNativeHeap();
                        assertThat(total(jvm.use(0, 0)) - before).isLessThan(80 << 20);
                    }
                }
            }
        }

        private static void useBlock(int bytes, Runnable meanwhile) {
            try (Arena arena = Arena.ofConfined()) {
                arena.allocate(bytes).fill((byte) 1);
                meanwhile.run();
            }
        }
    }

    /** Without ZGC, a collection during the test would move garbage from the heap's figure to the other. */
    private static long total(MemoryLimits.Use use) {
        return use.offHeap() + use.heap();
    }

    @Test
    @SuppressWarnings("try") // the account only needs to be open
    void alertRulesUseOnlyMemoryMetricsThatExist() throws IOException {
        var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        try (var account = new MemoryAccount(new MemoryLimits(Long.MAX_VALUE, Long.MAX_VALUE), meters)) {
            String rules = Files.readString(Path.of("../deploy/alerts.yml"));
            assertThat(Pattern.compile("tidetable_node_memory_\\w+")
                            .matcher(rules)
                            .results())
                    .isNotEmpty()
                    .allSatisfy(name -> assertThat(meters.scrape()).containsPattern("(?m)^" + name.group() + " "));
        }
    }
}
