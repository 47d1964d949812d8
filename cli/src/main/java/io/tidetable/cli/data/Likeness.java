package io.tidetable.cli.data;

import io.tidetable.client.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tells whether a file is an earlier one that has been edited, by marks that files leave in {@link Registers}.
 *
 * <p>It goes by hashes of the lines, and not of the events that they make. Events lack the columns that the job ignores,
 * and those may be all that tells two files apart.
 */
final class Likeness implements LineHashes {
    private final RunMarks runs = new RunMarks();
    private final SampleMarks samples = new SampleMarks();
    private final SkipMarks skips = new SkipMarks();

    @Override
    public void add(long hash, long skippedBefore) {
        runs.add(hash);
        samples.add(hash);
        skips.add(hash, skippedBefore);
    }

    /** Call after the last line. */
    void end(long skipped) {
        skips.skipUpTo(skipped);
    }

    /** Whether it is an edited copy, by marks of any kind. */
    CompletableFuture<SampleMarks.Verdict> judge(Registers registers) {
        var shared = registers.get(runs.sought());
        var mended = registers.get(skips.names());
        return CompletableFuture.supplyAsync(
                () -> {
                    SampleMarks.Verdict bySample = samples.judge(names -> Futures.await(registers.get(names)));
                    boolean edited = bySample.edited()
                            || Futures.await(shared).stream().anyMatch(mark -> mark > 0)
                            || Futures.await(mended).stream().anyMatch(skips::agreesWith);
                    return new SampleMarks.Verdict(edited, bySample.marks());
                },
                Thread::startVirtualThread);
    }

    /** Whether the lines by which this file has grown begin as another file did. It may well repeat its own start. */
    boolean goesOnWithAnother(RunMarks newLines, Registers registers) {
        List<String> marks = new ArrayList<>(newLines.starts());
        marks.removeAll(runs.starts());
        return Futures.await(registers.get(marks)).stream().anyMatch(mark -> mark > 0);
    }

    void leaveMarks(Registers registers, SampleMarks.Verdict verdict) {
        List<CompletableFuture<Long>> sent = new ArrayList<>();
        runs.left().forEach(mark -> sent.add(registers.set(mark, 1)));
        verdict.marks().forEach((name, value) -> sent.add(registers.set(name, value)));
        if (skips.hasSkipped()) {
            // Another file of this length may have a line in the same place, and so have taken that name.
            long sample = skips.sample();
            for (String name : skips.names()) if (Futures.await(registers.set(name, sample)) == sample) break;
        }
        sent.forEach(Futures::await);
    }
}
