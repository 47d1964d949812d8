package io.tidetable.system.support;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Counts events by key. Some keys name a way to take all of the heap, or to end the process. So may the parameter {@code define}. */
public final class GreedyJob implements Job {
    private static final int HUGE = 1_700_000_000;
    private static final int BLOCK_BYTES = 1 << 14;

    private static final class Model {
        static final byte[] WEIGHTS = new byte[(int) (Runtime.getRuntime().maxMemory() / 8)];
    }

    @Override
    public void define(JobBuilder job) {
        size(job.parameter("define", ""));
        var events = job.source("events");
        var key = events.key("key");
        var amount = events.integer("amount");
        var table = job.table(job.parameter("table", "sums"));
        var sum = table.integer("sum");
        events.keyBy(key).fold("add", table, (event, row, _) -> row.add(sum, event.get(amount) * size(event.get(key))));

        var passed = job.table("passed");
        var count = passed.integer("sum");
        events.filter(event -> passes("filter", event.get(key)))
                .keyBy(key)
                .combine((into, from) -> {
                    into.add(amount, from.get(amount));
                    var _ = passes("merge", into.get(key));
                })
                .fold("pass", passed, (event, row, _) -> row.add(count, event.get(amount)));
        var changed = job.table("changed");
        var times = changed.integer("sum");
        var changes = passed.changes();
        var copy = job.schema("copy");
        var name = copy.string("name");
        changes.flatMap(copy, (change, out) -> {
                    var made = out.blank();
                    made.set(name, change.get(changes.key()));
                    out.emit(made);
                    var _ = passes("changes", change.get(changes.key()));
                })
                .keyBy(name)
                .fold("note", changed, (_, row, _) -> row.add(times, 1));
    }

    /** Uses scratch if the key names this place, and hides a refusal as a library might. */
    private static boolean passes(String place, String key) {
        if (key.equals("blocks in a " + place)) return size("blocks") > 0;
        try {
            return !key.startsWith(place) || useScratch(2000) > 0;
        } catch (OutOfMemoryError e) {
            throw new IllegalStateException(e);
        }
    }

    private static int size(String way) {
        Map<Long, String> entries = new HashMap<>();
        List<byte[]> blocks = new ArrayList<>(way.equals("presized") ? HUGE : 0);
        if (way.startsWith("model")) return 1 + Model.WEIGHTS[0];
        if (way.startsWith("scratch")) return useScratch(way.startsWith("scratch in parts") ? 2000 : 1);
        if (way.startsWith("locked")) return useScratchAroundALock();
        switch (way) {
            case "array" -> blocks.add(new byte[HUGE]);
            case "cube" -> {
                return new double[1_000_000][24][60].length;
            }
            case "filler" -> {
                Runtime heap = Runtime.getRuntime();
                System.gc();
                long room = heap.maxMemory() / 3 * 2 - (heap.totalMemory() - heap.freeMemory());
                while ((long) blocks.size() * BLOCK_BYTES < room) blocks.add(new byte[BLOCK_BYTES]);
                return 1 + Model.WEIGHTS[0] + blocks.getFirst()[0];
            }
            case "blocks" -> {
                while (blocks.size() < HUGE) blocks.add(new byte[1 << 20]);
            }
            case "entries" -> {
                for (long number = 0; number < HUGE; number++) entries.put(number, "entry " + number);
            }
            case "stream" -> {
                return LongStream.range(0, HUGE)
                        .boxed()
                        .collect(Collectors.toSet())
                        .size();
            }
            case "slow" -> sleep(Duration.ofSeconds(8));
            case "exit" -> System.exit(1);
            case "crash" -> crash();
            default -> {}
        }
        return 1 + entries.size() + blocks.size();
    }

    /** One such record fits in the heap, and two do not. */
    private static int useScratch(int parts) {
        List<byte[]> scratch = new ArrayList<>();
        while (scratch.size() < parts)
            scratch.add(new byte[(int) (Runtime.getRuntime().maxMemory() / 5 * 2 / parts)]);
        sleep(Duration.ofMillis(200));
        return 1 + scratch.getFirst()[0];
    }

    /** The record that has the lock lacks the heap that those which wait for the lock are holding. */
    private static int useScratchAroundALock() {
        List<byte[]> scratch = new ArrayList<>();
        long blocks = Runtime.getRuntime().maxMemory() / 7 / BLOCK_BYTES;
        while (scratch.size() < blocks) scratch.add(new byte[BLOCK_BYTES]);
        synchronized (GreedyJob.class) {
            sleep(Duration.ofMillis(200));
            while (scratch.size() < 3 * blocks) scratch.add(new byte[BLOCK_BYTES]);
        }
        return 1 + scratch.getFirst()[0];
    }

    private static void sleep(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void crash() {
        try {
            new ProcessBuilder(
                            "sh", "-c", "kill -SEGV " + ProcessHandle.current().pid())
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        while (true) LockSupport.park();
    }
}
