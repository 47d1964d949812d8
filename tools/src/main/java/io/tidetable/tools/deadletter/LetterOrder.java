package io.tidetable.tools.deadletter;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.frame.Resent;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.timer.FailureMark;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Explains why a letter stays without {@code --out-of-order}. The running job's plan decides that for all but undecoded Kafka records. */
public final class LetterOrder {
    private static final String FOLLOWED = "another job's output";

    private LetterOrder() {}

    /** Empty if its order cannot be the reason. */
    public static Optional<String> doubt(DeadLetter letter, Catalog catalog) {
        if (letter.undecoded()) return Optional.of("they " + advice("a Kafka topic", letter));
        List<Feed> followed = catalog.feeds().followed();
        if (followed.stream().anyMatch(feed -> feed.source().equals(letter.taker())))
            return Optional.of("they " + advice(FOLLOWED, letter));
        if (!(SourceKind.of(letter.taker()) instanceof SourceKind.Retry retry)) return Optional.empty();
        int source = catalog.sourceIndex(letter.taker());
        boolean taken = source >= 0 && catalog.sources().get(source).live();
        if (retry.isTimer() && taken && !FailureMark.wasLeftBy(letter.key().getBytes(StandardCharsets.UTF_8)))
            return Optional.of(
                    ("they are firings from before the upgrade, so their rows cannot show whether the timers have been set and cleared"
                                    + " since. Delete those that should no longer run, and send the rest with --stage '%s' --out-of-order")
                            .formatted(letter.stage()));
        if (taken
                && retry.waitingFor().filter(stage -> isOfJoin(stage, catalog)).isPresent())
            return Optional.of(
                    ("they would meet only the records that their join still keeps. So pairs may be missing, and a left join may give"
                                    + " a record out as having no partner although it had one. To accept that, send them with --stage '%s' --out-of-order")
                            .formatted(letter.stage()));
        List<String> origins = new ArrayList<>();
        if (IntStream.range(0, catalog.tables().size()).anyMatch(catalog::isWatched)) origins.add("a table's changes");
        if (!followed.isEmpty()) origins.add(FOLLOWED);
        if (origins.isEmpty()) return Optional.empty();
        boolean certain = taken || SourceKind.of(retry.stage()) instanceof SourceKind.Changes;
        return Optional.of((certain ? "they " : "either the running job has no stage that can take them, or they ")
                + advice(String.join(" or ", origins), letter));
    }

    private static boolean isOfJoin(String stage, Catalog catalog) {
        return catalog.declarations().joinTables().stream()
                .anyMatch(join -> stage.equals(join + "_left") || stage.equals(join + "_right"));
    }

    /** Whether the letter was sent, and has come back from its row for want of {@code --out-of-order}. */
    public static boolean hasReturned(DeadLetter letter) {
        return letter.cause().equals(Resent.DOUBTFUL_FIRING) || letter.cause().startsWith(Resent.OVERTAKEN);
    }

    public static String whyReturned(DeadLetter letter) {
        String stage = letter.stage();
        if (letter.cause().startsWith(Resent.OVERTAKEN))
            return "%s. Correct such rows with updates and delete their letters, or accept that with --stage '%s' --out-of-order"
                    .formatted(letter.cause(), stage);
        return ("a fold has found their timers not set since they failed, and may have meant to call them off. Delete those that"
                        + " should no longer run, and send the rest with --stage '%s' --out-of-order")
                .formatted(stage);
    }

    private static String advice(String origin, DeadLetter letter) {
        return ("come from %s, and would arrive after their keys' later records. If the job only adds them up, send them with"
                        + " --stage '%s' --out-of-order. If it copies a row's state, an old record would overwrite a newer one, so correct"
                        + " the derived rows with updates, and delete the letters")
                .formatted(origin, letter.stage());
    }
}
