package io.tidetable.wire.jobs;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * What a job publishes for other jobs, and what it follows of theirs.
 *
 * @param published none while the job is being restored, since a restore makes no changes
 * @param lapses those of its outputs, which only a deploy's taking effect can date
 */
public record Feeds(
        List<Published> published,
        List<Feed> followed,
        @Since(Format.V7) List<Lapse> lapses) {
    public static final Feeds NONE = new Feeds(List.of(), List.of(), List.of());

    /** The field of a published change that says whether there is a row afterwards. */
    public static final String EXISTS = "row_exists";

    /** @param since the job version from which every change to these fields has been published */
    public record Published(String table, List<String> fields, int since) {}

    /** The JSON of a backup of 0.7.0 has no lapses. */
    public Feeds {
        lapses = Objects.requireNonNullElse(lapses, List.of());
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

    /** These, as a deploy of that version declares them. What the earlier job had just so has gone on without a break. */
    public Feeds after(Feeds earlier, int version) {
        // A restored job counts its versions anew, and a changed feed must not get the number that it had in the
        // backup.
        int unused = earlier.followed.stream().mapToInt(old -> old.since() + 1).reduce(version, Math::max);
        return new Feeds(
                published.stream()
                        .map(now -> earlier.publication(now.table)
                                .filter(old -> old.fields.equals(now.fields))
                                .orElse(new Published(now.table, now.fields, version)))
                        .toList(),
                followed.stream()
                        .map(now -> earlier.followed.stream()
                                .filter(old -> old.equals(now.since(old.since())))
                                .findFirst()
                                .orElse(now.since(unused)))
                        .toList(),
                earlier.lapses);
    }
}
