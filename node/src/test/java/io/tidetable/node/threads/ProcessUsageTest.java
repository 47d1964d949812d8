package io.tidetable.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessUsageTest {
    @TempDir
    Path proc;

    @Test
    void addsUpThreadsByTheirJob() throws IOException {
        thread(1, "worker-1", 10, 1, 7);
        thread(2, "worker-2", 20, 2, 8);
        thread(3, "C2 Compiler (a)", 5, 0, 1);
        write("net/snmp", "Ip: Forwarding\nIp: 1\nTcp: InSegs OutSegs RetransSegs\nTcp: 5 600 3\n");
        write("stat", "cpu  1 2 3 400 500 6 7 8 0 0\ncpu0 1 2 3 400 500 6 7 8 0 0\n");
        write("self/io", "wchar: 1\nwrite_bytes: 4096\ncancelled_write_bytes: 0\n");
        write("self/status", "Name:\tjava\nVmRSS:\t    2048 kB\n");
        write("sys/kernel/random/boot_id", "abc\n");

        Usage usage = ProcessUsage.read(proc);

        assertThat(usage.threads())
                .containsExactly(new Usage.Threads("C2", 50, 0, 1), new Usage.Threads("worker", 300, 30, 15));
        assertThat(usage)
                .isEqualTo(new Usage(usage.threads(), usage.allocatedBytes(), 4096, 2 << 20, "abc", 600, 3, 190));
    }

    @Test
    void readsThisMachine() throws IOException {
        assertThat(ProcessUsage.read(Path.of("/proc")).threads())
                .anyMatch(threads -> threads.job().equals("java") && threads.wakeUps() > 0);
    }

    private void thread(int id, String name, int user, int kernel, int wakeUps) throws IOException {
        write("self/task/" + id + "/stat", "%d (%s) S 0 0 0 0 0 0 0 0 0 0 %d %d 0\n".formatted(id, name, user, kernel));
        write("self/task/" + id + "/schedstat", "1 1 " + wakeUps + "\n");
    }

    private void write(String file, String text) throws IOException {
        Files.createDirectories(proc.resolve(file).getParent());
        Files.writeString(proc.resolve(file), text);
    }
}
