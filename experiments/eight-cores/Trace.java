package io.tidetable.wire;

import java.nio.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Writes events of five longs to a mapped file in $TT_DIR, and reads switches from $TT_DIR/ctl. */
public final class Trace {
    static final int MOST = 6_000_000;
    static final String DIR = System.getenv("TT_DIR");
    static final AtomicInteger count = new AtomicInteger();
    static final Map<Object, Integer> names = new ConcurrentHashMap<>();
    public static final ThreadLocal<long[]> due = ThreadLocal.withInitial(() -> new long[1]);
    public static Object label;
    static LongBuffer events;
    static volatile Map<String, Long> switches = Map.of();

    public static long k(String name, long otherwise) {
        Long value = switches.get(name);
        return value == null ? otherwise : value;
    }

    public static void at(int kind, long a, long b, long c) {
        if (DIR == null || count.get() >= MOST - 99) return;
        int i = 5 * count.getAndIncrement();
        events.put(i + 1, System.nanoTime()).put(i + 2, a).put(i + 3, b).put(i + 4, c).put(i, kind);
    }

    public static volatile java.util.concurrent.CountDownLatch syncing = new java.util.concurrent.CountDownLatch(0);

    /** Has a bulk write wait for this node's journal, or keep out of a part of each commit group. */
    public static void beforeBulk() {
        long phase = Math.floorMod(java.time.Instant.now().getNano() + 1_000_000_000L * (System.currentTimeMillis() / 1000 % 3), 6_000_000L) / 1000;
        if (phase < k("slot", 0)) java.util.concurrent.locks.LockSupport.parkNanos(1000 * (k("slot", 0) - phase));
        try {
            if (k("jf", 0) > 0) syncing.await(k("jf", 0), java.util.concurrent.TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    public static int name(Object o) {
        return names.computeIfAbsent(o, unused -> names.size());
    }

    static void poll(long pid) {
        for (int written = 0; ; ) try {
            Map<String, Long> read = new HashMap<>();
            for (String pair : Files.readString(Path.of(DIR, "ctl")).trim().split(","))
                if (pair.contains("=")) read.put(pair.split("=")[0], Long.parseLong(pair.split("=")[1]));
            switches = read;
            if (written != names.size()) {
                written = names.size();
                StringBuilder text = new StringBuilder();
                names.forEach((o, i) -> text.append(i + " " + o + "\n"));
                Files.writeString(Path.of(DIR, pid + ".names"), text);
            }
            Thread.sleep(200);
        } catch (Exception e) {
            return;
        }
    }

    static {
        long pid = ProcessHandle.current().pid();
        if (DIR != null) try (var file = FileChannel.open(Path.of(DIR, pid + ".ev"), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            events = file.map(FileChannel.MapMode.READ_WRITE, 0, 40L * MOST).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
            Thread thread = new Thread(() -> poll(pid), "trace");
            thread.setDaemon(true);
            thread.start();
        } catch (java.io.IOException e) {
            throw new java.io.UncheckedIOException(e);
        }
    }
}
