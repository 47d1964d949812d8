package io.tidetable.node.memory;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import javax.management.JMException;
import javax.management.ObjectName;

/** What the JVM and the system say of this process's memory. */
final class JvmMemory {
    private static final Path STATUS = Path.of("/proc/self/status");
    private static final String ANONYMOUS = "RssAnon:";

    /**
     * The collector would otherwise fill the whole heap before it reused any, and a page's first touch is slow on virtual
     * machines. With 1 GiB it collects over twice as often, and each collection takes a core from the requests. As a JVM
     * option, this would keep a node with a smaller {@code -Xmx} from starting.
     */
    private static final long USUAL_HEAP_BYTES = 2L << 30;

    private static final int BALLAST_STEP_BYTES = 32 << 20;
    private static final int REST_FACTOR = 3;
    private static final int ARRAY_HEADER_BYTES = 64;

    private final HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final Runtime runtime = Runtime.getRuntime();
    private final VMOption firstAim = options.getVMOption("SoftMaxHeapSize");

    /** ZGC maps its heap as shared memory, which the system counts apart. Another collector's free heap counts twice. */
    private final boolean heapIsApart =
            Boolean.parseBoolean(options.getVMOption("UseZGC").getValue());

    private volatile long ballastBytes;

    /** Has the collector keep the heap below that size whenever it can. */
    void aimHeapAt(long bytes) {

        boolean chosen =
                firstAim.getOrigin() != VMOption.Origin.DEFAULT && firstAim.getOrigin() != VMOption.Origin.ERGONOMIC;
        long aim = chosen ? bytes : Math.min(bytes, USUAL_HEAP_BYTES);
        options.setVMOption("SoftMaxHeapSize", Long.toString(Math.min(aim, Long.parseLong(firstAim.getValue()))));
    }

    /**
     * Makes the collector commit that much heap, or what it aims at if that is less. It gives back what then stays unused for minutes.
     * It takes a quarter of a core while epochs on this machine need the cores.
     * A process without the optimising compiler, or with another collector, is meant to stay small, and is left alone.
     *
     * @param grown is run after each step, and counts as part of it
     */
    void growHeapTo(long bytes, Runnable grown, BooleanSupplier coresAreNeeded) {
        if (!heapIsApart || !options.getVMOption("TieredStopAtLevel").getValue().equals("4")) return;
        long aimBytes = Long.parseLong(options.getVMOption("SoftMaxHeapSize").getValue());
        long targetBytes = Math.min(Math.min(bytes, aimBytes), runtime.maxMemory() * 2 / 3);
        List<byte[]> ballast = new ArrayList<>();
        while (runtime.totalMemory() + BALLAST_STEP_BYTES <= targetBytes) {
            ballastBytes = (ballast.size() + 1L) * BALLAST_STEP_BYTES;
            long startNanos = System.nanoTime();
            ballast.add(new byte[BALLAST_STEP_BYTES - ARRAY_HEADER_BYTES]);
            grown.run();
            if (coresAreNeeded.getAsBoolean()) LockSupport.parkNanos((System.nanoTime() - startNanos) * REST_FACTOR);
        }
        if (ballast.isEmpty()) return;
        ballast.clear();
        System.gc();
        ballastBytes = 0;
    }

    void trimNativeHeap() {
        try {
            ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "systemTrimNativeHeap",
                            null,
                            null);
        } catch (JMException e) {
            throw new IllegalStateException(e);
        }
    }

    MemoryLimits.Use use(long rowBytes, long spareRowBytes) {
        long heap = runtime.totalMemory() - runtime.freeMemory();
        long offHeap = anonymousBytes() - (heapIsApart ? 0 : heap) - spareRowBytes;
        return new MemoryLimits.Use(
                rowBytes, Math.max(0, offHeap), heap, LiveHeap.bytes(() -> ballastBytes), runtime.maxMemory());
    }

    /** Measured and not added up, so that it misses no buffer, stack or library. 0 on a system that does not tell. */
    private static long anonymousBytes() {
        try (var in = new FileInputStream(STATUS.toFile())) {
            String status = new String(in.readAllBytes(), StandardCharsets.ISO_8859_1);
            int name = status.indexOf(ANONYMOUS);
            if (name < 0) return 0;
            return Long.parseLong(status.substring(name + ANONYMOUS.length(), status.indexOf("kB", name))
                            .strip())
                    << 10;
        } catch (IOException _) {
            return 0;
        }
    }
}
