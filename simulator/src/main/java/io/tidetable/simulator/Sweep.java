package io.tidetable.simulator;

import io.tidetable.simulator.check.Violation;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/** Many seeds on several threads, and the sum of what they reached. */
final class Sweep {
    private static final int FAILURES_SHOWN_PER_KIND = 3;

    private final PrintStream out;
    private final Map<String, Long> tally = new TreeMap<>();
    private final Map<String, Integer> failuresByKind = new TreeMap<>();
    private long finished;
    private long failed;
    private long combinedHash;

    Sweep(PrintStream out) {
        this.out = out;
    }

    /** @return whether every seed passed */
    boolean run(long first, long count, int threads, long mostFailures) throws InterruptedException {
        AtomicLong next = new AtomicLong(first);
        List<Thread> workers = new ArrayList<>();
        for (int thread = 0; thread < threads; thread++) {
            workers.add(Thread.ofPlatform().start(() -> {
                for (long seed = next.getAndIncrement(); seed < first + count; seed = next.getAndIncrement()) {
                    if (add(Run.of(seed, null)) >= mostFailures) next.set(first + count);
                }
            }));
        }
        for (Thread worker : workers) worker.join();
        tally.forEach((what, times) -> out.printf(Locale.ROOT, "%,14d  %s%n", times, what));
        failuresByKind.forEach((kind, times) -> out.printf(Locale.ROOT, "%,14d  FAILED %s%n", times, kind));
        out.printf(Locale.ROOT, "%d seeds run, %d failed, combined trace hash %016x%n", finished, failed, combinedHash);
        return failed == 0 && finished == count;
    }

    private synchronized long add(Outcome outcome) {
        outcome.tally().forEach((what, times) -> tally.merge(what, times, Long::sum));
        combinedHash += outcome.traceHash();
        if (++finished % 5000 == 0) out.println(finished + " seeds so far, " + failed + " failed");
        Throwable failure = outcome.failure();
        if (failure == null) return failed;
        if (failuresByKind.merge(kind(failure), 1, Integer::sum) <= FAILURES_SHOWN_PER_KIND)
            out.println("seed " + outcome.seed() + " failed: " + describe(failure));
        return ++failed;
    }

    private static String kind(Throwable failure) {
        String text = describe(failure).replaceAll("[0-9@][0-9a-f.@]*", "N");
        return text.substring(0, Math.min(90, text.length()));
    }

    private static String describe(Throwable failure) {
        if (failure instanceof Violation) return String.valueOf(failure.getMessage());
        String where = Arrays.stream(failure.getStackTrace())
                .filter(frame -> frame.getClassName().startsWith("io.tidetable"))
                .findFirst()
                .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                .orElse("");
        return where + " " + failure;
    }
}
