package io.tidetable.wire.jobs;

import static java.util.function.Predicate.not;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a job publishes for other jobs, and what it follows of theirs.
 *
 * @param published none while the job is being restored, since a restore makes no changes
 * @param lapses those of its outputs, which only a deploy's taking effect can date
 * @param formerCopies the feeds of copies as earlier versions declared them. A copy may still have been loaded by one of those.
 * @param resumption a number that the decision which last resumed or restored the job has made up, or 0. The job's gate stays closed
 *     until each copy has committed a {@link FeedPosition} with that number.
 */
public record Feeds(
        List<Published> published,
        List<Feed> followed,
        @Since(Format.V7) List<Lapse> lapses,
        @Since(Format.V7) List<Feed> formerCopies,
        @Since(Format.V8) long resumption) {
    public static final Feeds NONE = new Feeds(List.of(), List.of());

    /** The field of a published change that says whether there is a row afterwards. */
    public static final String EXISTS = "row_exists";

    /** @param since the job version from which every change to these fields has been published */
    public record Published(String table, List<String> fields, int since) {}

    /** The JSON of a backup of 0.7.0 lacks the last two. */
    public Feeds {
        lapses = Objects.requireNonNullElse(lapses, List.of());
        formerCopies = Objects.requireNonNullElse(formerCopies, List.of());
    }

    public Feeds(List<Published> published, List<Feed> followed) {
        this(published, followed, List.of(), List.of(), 0);
    }

    public Feeds withLapses(List<Lapse> others) {
        return new Feeds(published, followed, others, formerCopies, resumption);
    }

    public Feeds resumed(long number) {
        return new Feeds(published, followed, lapses, formerCopies, number);
    }

    /** The name of the output that holds a published table's changes. */
    public static String outputOf(String table) {
        return table + "_feed";
    }

    public Optional<Published> publication(String table) {
        return published.stream().filter(each -> each.table.equals(table)).findFirst();
    }

    /** The feed that fills the job's table of that name, if the table is a copy. */
    public Optional<Feed> filling(String table) {
        for (Feed feed : followed) if (feed.copy().equals(table)) return Optional.of(feed);
        return Optional.empty();
    }

    /** The fields that the feed has gained since it had that {@link Feed#since}. */
    public List<String> fieldsAdded(Feed feed, int since) {
        return formerCopies.stream()
                .filter(old -> old.copy().equals(feed.copy()) && old.since() == since)
                .flatMap(old -> feed.fields().stream().filter(not(old.fields()::contains)))
                .toList();
    }

    /** These, as a deploy of that version declares them. What the earlier job had just so has gone on without a break. */
    public Feeds after(Feeds earlier, int version) {
        // A restored job counts its versions anew, and a changed feed must not get the number that it had in the
        // backup.
        int unused = Stream.concat(earlier.followed.stream(), earlier.formerCopies.stream())
                .mapToInt(old -> old.since() + 1)
                .reduce(version, Math::max);
        List<Feed> dated = followed.stream()
                .map(now -> earlier.followed.stream()
                        .filter(old -> old.equals(now.since(old.since())))
                        .findFirst()
                        .orElse(now.since(unused)))
                .toList();
        Stream<Feed> ended = earlier.followed.stream().filter(old -> old.fillsCopy() && !dated.contains(old));
        return new Feeds(
                published.stream()
                        .map(now -> earlier.publication(now.table)
                                .filter(old -> old.fields.equals(now.fields))
                                .orElse(new Published(now.table, now.fields, version)))
                        .toList(),
                dated,
                earlier.lapses,
                Stream.concat(earlier.formerCopies.stream(), ended).toList(),
                earlier.resumption);
    }
}
