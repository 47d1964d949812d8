package io.tidetable.node.memory;

import io.tidetable.engine.memory.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * Asks Linux to back ZGC's heap with huge pages as the heap grows. That heap is shared memory, which by default gets none
 * unless it asks in this way. On small pages, most first touches of an object also miss the address cache, which is slow on a
 * virtual machine. See journal/heap-pages.md.
 */
public final class HeapPages {
    private static final Path MAPS = Path.of("/proc/self/maps");
    private static final Pattern HEAP_RANGE =
            Pattern.compile("^(\\p{XDigit}+)-(\\p{XDigit}+) rw-s .*java_heap", Pattern.MULTILINE);

    private long committedBytes;

    /** Call again whenever the heap may have grown. */
    public synchronized void follow() {
        long now = Runtime.getRuntime().totalMemory();
        if (now == committedBytes || !Files.exists(MAPS)) return;
        committedBytes = now;
        try {
            HEAP_RANGE
                    .matcher(Files.readString(MAPS, StandardCharsets.ISO_8859_1))
                    .results()
                    .forEach(range -> {
                        long start = Long.parseLong(range.group(1), 16);
                        Memory.moveToHugePages(start, Long.parseLong(range.group(2), 16) - start);
                    });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
