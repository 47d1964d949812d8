package io.tidetable.node.threads;

import com.sun.management.ThreadMXBean;
import io.tidetable.wire.Usage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads what this process and its machine have used from Linux's /proc. It takes some milliseconds. */
public final class ProcessUsage {
    /** The unit of the times in /proc, which Linux fixes for programs. */
    private static final int MILLIS_PER_TICK = 10;
    // Columns of a thread's stat, counted from the one after its name.
    private static final int USER = 11;
    private static final int KERNEL = 12;
    /** The columns of /proc/stat for user, nice, system, interrupt and soft interrupt time. */
    private static final List<Integer> BUSY = List.of(1, 2, 3, 6, 7);

    private ProcessUsage() {}

    public static Usage read(Path proc) throws IOException {
        List<String[]> tcp = rows(proc.resolve("net/snmp"), "Tcp:");
        List<String> tcpNames = List.of(tcp.getFirst());
        String[] processors = rows(proc.resolve("stat"), "cpu ").getFirst();
        return new Usage(
                threads(proc.resolve("self/task")),
                ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getTotalThreadAllocatedBytes(),
                number(proc.resolve("self/io"), "write_bytes:"),
                number(proc.resolve("self/status"), "VmRSS:") << 10,
                Files.readString(proc.resolve("sys/kernel/random/boot_id")).strip(),
                Long.parseLong(tcp.getLast()[tcpNames.indexOf("OutSegs")]),
                Long.parseLong(tcp.getLast()[tcpNames.indexOf("RetransSegs")]),
                BUSY.stream().mapToLong(column -> millis(processors[column])).sum());
    }

    private static List<Usage.Threads> threads(Path tasks) throws IOException {
        Map<String, Usage.Threads> byJob = new TreeMap<>();
        try (DirectoryStream<Path> each = Files.newDirectoryStream(tasks)) {
            for (Path task : each) {
                try {
                    Usage.Threads thread = thread(task);
                    byJob.merge(thread.job(), thread, ProcessUsage::sum);
                } catch (IOException ended) {
                    // A thread that ended after the listing has nothing left to count.
                }
            }
        }
        return List.copyOf(byJob.values());
    }

    private static Usage.Threads thread(Path task) throws IOException {
        String stat = Files.readString(task.resolve("stat"));
        int nameEnd = stat.lastIndexOf(')');
        String[] columns = words(stat.substring(nameEnd + 1));
        // Threads are named after their job, and then numbered.
        String job = stat.substring(stat.indexOf('(') + 1, nameEnd).replaceFirst("[-# ].*", "");
        long wakeUps = Long.parseLong(words(Files.readString(task.resolve("schedstat")))[2]);
        return new Usage.Threads(job, millis(columns[USER]), millis(columns[KERNEL]), wakeUps);
    }

    private static Usage.Threads sum(Usage.Threads a, Usage.Threads b) {
        return new Usage.Threads(
                a.job(),
                a.userMillis() + b.userMillis(),
                a.kernelMillis() + b.kernelMillis(),
                a.wakeUps() + b.wakeUps());
    }

    private static long millis(String ticks) {
        return Long.parseLong(ticks) * MILLIS_PER_TICK;
    }

    private static long number(Path file, String label) throws IOException {
        return Long.parseLong(rows(file, label).getFirst()[1]);
    }

    private static List<String[]> rows(Path file, String label) throws IOException {
        return Files.readAllLines(file).stream()
                .filter(line -> line.startsWith(label))
                .map(ProcessUsage::words)
                .toList();
    }

    private static String[] words(String line) {
        return line.strip().split("\\s+", -1);
    }
}
