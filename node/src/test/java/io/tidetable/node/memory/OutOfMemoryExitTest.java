package io.tidetable.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class OutOfMemoryExitTest {
    /** Stands for a library that swallows the error. */
    static final class Swallower {
        private Swallower() {}

        public static void main(String[] arguments) {
            OutOfMemoryExit.install();
            int bytes = Integer.parseInt(arguments[0]);
            try {
                Set<byte[]> hoard = new LinkedHashSet<>();
                while (hoard.add(new byte[bytes])) Thread.onSpinWait();
            } catch (OutOfMemoryError _) {
                System.out.println("swallowed");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1 << 30})
    void theProcessEndsWhenItsOwnCodeRunsOutOfHeap(int bytes) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+UseZGC",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Swallower.class.getName(),
                        Integer.toString(bytes))
                .redirectErrorStream(true)
                .start();

        assertThat(process.getInputStream())
                .asString(StandardCharsets.UTF_8)
                .contains("Java heap space")
                .doesNotContain("swallowed");
        assertThat(process.waitFor()).isEqualTo(3);
    }
}
