package io.tidetable.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreTimesTest {
    @Test
    void itCountsOnlyTheGivenCoresSinceTheEarlierReading(@TempDir Path proc) throws IOException {
        String start = "5 5 5 5 5 0 0 0 0 0";
        CoreTimes before = times(proc, start, start, start, start);
        String busy = "85 5 25 5 5 0 0 0 0 0";
        String yielding = "5 80 5 20 15 0 0 0 0 0";
        String stolen = "5 5 5 55 5 0 0 50 0 0";
        CoreTimes after = times(proc, busy, yielding, yielding, stolen);
        assertThat(after.leftSince(before, List.of(0, 1, 3))).isEqualTo(0.5);
        assertThat(after.idleSince(before, List.of(0, 1, 3))).isEqualTo(0.25);
        assertThat(after.leftSince(before, List.of())).isOne();
    }

    private static CoreTimes times(Path proc, String... cores) throws IOException {
        var text = new StringBuilder("cpu  1 1 1 1 1 1 1 1 1 1\n");
        for (int core = 0; core < cores.length; core++) text.append("cpu%d %s\n".formatted(core, cores[core]));
        return CoreTimes.read(Files.writeString(proc.resolve("stat"), text + "intr 7\n"));
    }
}
