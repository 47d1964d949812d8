package io.tidetable.cli.data;

import io.tidetable.client.Futures;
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
    private final SkipMarks skips = new SkipMarks();

    @Override
    public void add(long hash, long skippedBefore) {
        runs.add(hash);
        skips.add(hash, skippedBefore);
    }

    /** Call after the last line. */
    void end(long skipped) {
        skips.skipUpTo(skipped);
    }

    CompletableFuture<Boolean> isEditedCopy(Registers registers) {
        return registers
                .get(runs.sought())
                .thenCombine(
                        registers.get(skips.names()),
                        (shared, samples) -> shared.stream().anyMatch(mark -> mark > 0)
                                || samples.stream().anyMatch(skips::agreesWith));
    }

    void leaveMarks(Registers registers) {
        List<CompletableFuture<Long>> sent =
                runs.left().stream().map(mark -> registers.set(mark, 1)).toList();
        if (skips.hasSkipped()) {
            // Another file of this length may have a line in the same place, and so have taken that name.
            long sample = skips.sample();
            for (String name : skips.names()) if (Futures.await(registers.set(name, sample)) == sample) break;
        }
        sent.forEach(Futures::await);
    }
}
