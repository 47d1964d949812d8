package io.tidetable.tools.deadletter;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.timer.FailureMark;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.stream.IntStream;

/** Explains why the cluster has kept a letter that was sent without {@code --out-of-order}. The running job's plan decides that. */
public final class LetterOrder {
    private LetterOrder() {}

    /** Empty if its order cannot be the reason. */
    public static Optional<String> doubt(DeadLetter letter, Catalog catalog) {
        if (!(SourceKind.of(letter.taker()) instanceof SourceKind.Retry retry)) return Optional.empty();
        int source = catalog.sourceIndex(letter.taker());
        boolean taken = source >= 0 && catalog.sources().get(source).live();
        if (retry.isTimer() && taken && !FailureMark.wasLeftBy(letter.key().getBytes(StandardCharsets.UTF_8)))
            return Optional.of(
                    ("they are firings from before the upgrade, so their rows cannot show whether the timers have been set and cleared"
                                    + " since. Delete those that should no longer run, and send the rest with --stage '%s' --out-of-order")
                            .formatted(letter.stage()));
        if (IntStream.range(0, catalog.tables().size()).noneMatch(catalog::isWatched)) return Optional.empty();
        String changes =
                ("come from a table's changes, and would arrive after the row's later changes. If the job only adds them up, send them with"
                                + " --stage '%s' --out-of-order. If it copies a row's state, an old change would overwrite a newer one, so correct"
                                + " the derived rows with updates, and delete the letters")
                        .formatted(letter.stage());
        boolean certain = taken || SourceKind.of(retry.stage()) instanceof SourceKind.Changes;
        return Optional.of(
                certain
                        ? "they " + changes
                        : "either the running job has no stage that can take them, or they " + changes);
    }
}
