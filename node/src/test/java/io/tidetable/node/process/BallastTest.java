package io.tidetable.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.storage.DiskSpace;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BallastTest {
    private static final long GIB = 1 << 30;
    private static final long STORE_BYTES = 32L * Ballast.STEP_BYTES;

    @TempDir
    Path folder;

    @Test
    void itGrowsWithTheStoreGoesWhenTheDiskIsFullAndReturnsOnlyBeyondTheReserve() throws IOException {
        assertThat(stepsAfter(GIB, Ballast.STEP_BYTES)).isZero();
        assertThat(stepsAfter(GIB, STORE_BYTES)).isEqualTo(2);
        assertThat(stepsAfter(GIB / 16, STORE_BYTES)).isEqualTo(2);
        assertThat(stepsAfter(0, STORE_BYTES)).isZero();
        assertThat(stepsAfter(GIB / 16, STORE_BYTES)).isZero();
        assertThat(stepsAfter(GIB, STORE_BYTES)).isEqualTo(2);
        assertThat(stepsAfter(GIB, 0)).isEqualTo(1);
    }

    @Test
    void itTakesItsBlocksAndIsNotSparse() throws IOException, InterruptedException {
        long steps = stepsAfter(GIB, STORE_BYTES);

        Process usage = new ProcessBuilder("du", "-k", folder.resolve("ballast").toString()).start();
        String kibibytes = new String(usage.getInputStream().readAllBytes(), UTF_8).replaceAll("(?s)\\s.*", "");
        assertThat(usage.waitFor()).isZero();
        assertThat(Long.parseLong(kibibytes) << 10).isGreaterThanOrEqualTo(steps * Ballast.STEP_BYTES);
    }

    private long stepsAfter(long freeBytes, long storeBytes) throws IOException {
        try (var ballast = new Ballast(folder, folder)) {
            for (int look = 0; look < 4; look++) ballast.follow(new DiskSpace(freeBytes, 10 * GIB, storeBytes));
        }
        return folder.resolve("ballast").toFile().length() / Ballast.STEP_BYTES;
    }
}
