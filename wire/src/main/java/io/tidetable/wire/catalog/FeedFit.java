package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.Feeds;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Whether an upstream gives what a follower's feed takes. Each answer speaks of the upstream as "its job". */
public final class FeedFit {
    private FeedFit() {}

    /** Why the feed could not take the records that the upstream makes from now on, if it could not. */
    public static Optional<String> problem(Feed feed, Catalog upstream, Catalog follower) {
        return misfit(feed, upstream, follower).or(() -> withdrawal(feed, upstream));
    }

    /** What the upstream has stopped giving, if anything. The records that it made before are still good. */
    public static Optional<String> withdrawal(Feed feed, Catalog upstream) {
        if (OutputFields.isDropped(upstream, feed.output())) return Optional.of("its job no longer gives the output");
        return feed.fields().stream()
                .filter(OutputFields.dropped(upstream, feed.output())::contains)
                .findFirst()
                .map(FeedFit::lacks);
    }

    /** Why the follower's source could not hold every record of the upstream's output, if it could not. */
    public static Optional<String> misfit(Feed feed, Catalog upstream, Catalog follower) {
        Optional<Feeds.Published> publication = upstream.feeds().publication(feed.upstream());
        if (feed.fillsCopy() && publication.isEmpty()) return Optional.of("its job does not publish the table now");
        List<Catalog.Field> offered = OutputFields.all(upstream, feed.output());
        for (Catalog.Field wanted :
                follower.sources().get(follower.sourceIndex(feed.source())).fields()) {
            if (!feed.fields().contains(wanted.name())) continue;
            Catalog.Field given = offered.stream()
                    .filter(field -> field.name().equals(wanted.name()))
                    .findFirst()
                    .orElse(null);
            if (given == null
                    || (feed.fillsCopy() && !publication.orElseThrow().fields().contains(given.name())))
                return Optional.of(lacks(wanted.name()));
            if (!holds(wanted, given))
                return Optional.of("field '" + wanted.name() + "' is " + describe(given) + " there, and "
                        + describe(wanted) + " here");
        }
        return Optional.empty();
    }

    private static String lacks(String field) {
        return "its job gives no field '" + field + "'";
    }

    private static boolean holds(Catalog.Field wanted, Catalog.Field given) {
        return wanted.type() == given.type()
                && wanted.choices().containsAll(given.choices())
                && (wanted.type() == FieldType.FLOATS ? wanted.size() == given.size() : wanted.size() >= given.size());
    }

    private static String describe(Catalog.Field field) {
        return field.type().name().toLowerCase(Locale.ROOT)
                + (field.size() > 0 ? " of " + field.size() : "")
                + (field.choices().isEmpty() ? "" : " of " + field.choices());
    }
}
