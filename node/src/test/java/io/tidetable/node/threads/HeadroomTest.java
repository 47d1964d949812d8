package io.tidetable.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeadroomTest {
    @Test
    void itCountsIdleAndNiceTimeOfTheAllowedCoresSinceTheLastCall(@TempDir Path proc) throws IOException {
        Files.writeString(
                Files.createDirectory(proc.resolve("self")).resolve("status"),
                "Name:\tjava\nCpus_allowed_list:\t0-1,3\n");
        String before = "5 5 5 5 5 0 0 0 0 0";
        writeStat(proc, before, before, before, before);
        Headroom headroom = new Headroom(proc);
        String busy = "85 5 25 5 5 0 0 0 0 0";
        String yielding = "5 55 5 45 15 0 0 0 0 0";
        String stolen = "5 5 5 55 5 0 0 50 0 0";
        writeStat(proc, busy, yielding, yielding, stolen);
        assertThat(headroom.share()).isEqualTo(0.5);
        assertThat(headroom.share()).isZero();
    }

    private static void writeStat(Path proc, String... cores) throws IOException {
        var text = new StringBuilder("cpu  1 1 1 1 1 1 1 1 1 1\n");
        for (int core = 0; core < cores.length; core++) text.append("cpu%d %s\n".formatted(core, cores[core]));
        Files.writeString(proc.resolve("stat"), text + "intr 7\n");
    }
}
