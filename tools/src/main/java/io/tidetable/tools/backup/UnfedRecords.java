package io.tidetable.tools.backup;

import static java.util.function.Predicate.not;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.client.UnknownNameException;
import io.tidetable.node.feeds.FeedStart;
import io.tidetable.node.feeds.FeedStream;
import io.tidetable.node.feeds.Repacker;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.FeedFit;
import io.tidetable.wire.catalog.OutputFields;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import io.tidetable.wire.jobs.Feeds;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The records of a followed output that lie between the follower's backup and the upstream's, which is taken later. A restore sends
 * these to the follower itself, and the feed then starts after the upstream's restored records. A copy of a table needs none: it is loaded again.
 *
 * <p>The file is gzipped, and has each event of the follower's source behind its length in four bytes, and then a length of -1.
 *
 * @param folder the follower's backup
 */
public record UnfedRecords(Tidetable follower, Feed feed, BackupStore folder) {
    private static final int END = -1;

    public static List<UnfedRecords> of(Tidetable follower, Catalog catalog, BackupStore folder) {
        return catalog.feeds().followed().stream()
                .filter(feed -> !feed.fillsCopy())
                .map(feed -> new UnfedRecords(follower, feed, folder))
                .toList();
    }

    /** Writes the records after that position, up to that epoch of the upstream. It leaves no file if the output has lost some, or if the feed would stop at one. */
    public void write(Tidetable upstream, FeedPosition from, long epoch) throws IOException {
        if (from.origin().cluster() != upstream.map().cluster() || from.cursor().isEmpty()) return;
        boolean whole = true;
        var zipped = new ByteArrayOutputStream();
        try (var out = new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(zipped)))) {
            OutputCursor cursor = FeedStart.cursor(upstream, feed, from).orElse(OutputCursor.parse(from.cursor()));
            while (whole && cursor.completeEpoch() < epoch) {
                OutputPage page = upstream.readOutput(feed.output(), cursor, OutputPage.MOST_RECORDS, Duration.ZERO);
                Catalog given = upstream.map().catalog();
                whole = (page.missed().isEmpty() || cursor.equals(OutputCursor.oldest()))
                        && FeedFit.misfit(feed, given, follower.map().catalog()).isEmpty()
                        && OutputFields.lapses(given, feed).stream()
                                .noneMatch(lapse -> page.records().stream()
                                        .anyMatch(record -> record.epoch() <= epoch && lapse.covers(record.epoch())));
                if (!whole) break;
                var repacker =
                        new Repacker(feed, OutputFields.all(given, feed.output()), follower.source(feed.source()));
                for (OutputRecord record : page.records()) {
                    if (record.epoch() > epoch) break;
                    whole &= repacker.replacedIn(record.fields().packed()).isEmpty();
                    byte[] event = repacker.ofRecord(record.fields().packed());
                    out.writeInt(event.length);
                    out.write(event);
                }
                cursor = page.next();
            }
            out.writeInt(END);
        }
        if (whole) folder.write(file(), zipped.toByteArray());
        else folder.delete(file());
    }

    public boolean areSaved() throws IOException {
        return folder.has(file());
    }

    /** Whether the restored feed still stands where that backup left it, and its upstream is no longer the one that was backed up. */
    public boolean areDue(BackupManifest backup) throws IOException {
        Optional<FeedPosition> saved = BackupStreams.positionOf(feed, folder, backup);
        return areSaved()
                && saved.isPresent()
                && positionInOldUpstream()
                        .filter(at -> at.origin().continues(saved.get().origin(), feed))
                        .filter(at -> at.cursor().isEmpty()
                                || at.cursor().equals(saved.get().cursor()))
                        .isPresent();
    }

    /**
     * Takes the feed's cursor away before its job runs. If the restore is then cut short, the feed knows that it waits for these records.
     * If there are none, the feed moves on at once, since a paused job would take no batch later.
     */
    public void announce() throws IOException {
        var stream = new FeedStream(follower, feed);
        FeedPosition start = stream.start().orElseThrow();
        try (DataInputStream in = open()) {
            if (in.readInt() == END) stream.send(afterRestoredRecords());
            else if (!start.cursor().isEmpty()) stream.send(new FeedPosition(start.origin(), "", start.whole()));
        }
    }

    private Optional<FeedPosition> positionInOldUpstream() {
        return new FeedStream(follower, feed)
                .start()
                .filter(at -> at.origin().cluster() != upstream().map().cluster());
    }

    /**
     * Sends each feed's records when its follower's gate lets them in, which is after the copies have loaded.
     *
     * @throws IOException once the other jobs have theirs, if a job cannot take its records until the operator acts
     */
    public static void restoreAll(List<UnfedRecords> due) throws IOException {
        List<UnfedRecords> left = new ArrayList<>(due);
        List<String> obstacles = new ArrayList<>();
        while (!left.isEmpty()) {
            UnfedRecords next = left.getFirst().firstInTurn(left);
            Optional<String> obstacle = next.obstacle();
            if (obstacle.isPresent()) {
                obstacles.add("job '%s' cannot take the records that were on their way to it, because %s"
                        .formatted(next.follower.jobId().name(), obstacle.get()));
                left.removeIf(next::isOfSameJob);
                continue;
            }
            try {
                if (next.positionInOldUpstream().isPresent()) next.restore();
                left.remove(next);
            } catch (TidetableException e) {
                if (awaitedFeeds(next.follower).noneMatch(Feed::fillsCopy)) throw e;
            }
        }
        if (!obstacles.isEmpty())
            throw new IOException("all rows are restored, but " + String.join(". Also, ", obstacles)
                    + ". Then run this again, and keep the backup until that run has ended");
    }

    /** These, or those of an output that the backup caught in the middle of an epoch, since that feed keeps the others out. */
    private UnfedRecords firstInTurn(List<UnfedRecords> left) {
        List<Feed> awaited = awaitedFeeds(follower).toList();
        return left.stream()
                .filter(other -> isOfSameJob(other) && awaited.contains(other.feed))
                .findFirst()
                .orElse(this);
    }

    private boolean isOfSameJob(UnfedRecords other) {
        return other.follower.jobId().equals(follower.jobId());
    }

    /** Why the follower cannot take these records, and what to do. */
    private Optional<String> obstacle() throws IOException {
        if (isPaused(follower))
            return Optional.of("it is paused. Mend it if need be, and run: job resume "
                    + follower.jobId().name());
        List<String> saved = BackupCatalog.read(folder, BackupManifest.read(folder)).feeds().followed().stream()
                .filter(old -> old.source().equals(feed.source()))
                .flatMap(old -> old.fields().stream())
                .toList();
        List<String> added = feed.fields().stream().filter(not(saved::contains)).toList();
        if (!added.isEmpty())
            return Optional.of(
                    "they lack the fields %s, which %s has gained since the backup. Deploy the job without those"
                            .formatted(added, feed.describe()));
        List<Feed> awaited = awaitedFeeds(follower).toList();
        return awaited.stream()
                .filter(other -> other.fillsCopy() || !awaited.contains(feed))
                .flatMap(other -> whyStuck(follower, other).stream())
                .findFirst();
    }

    /** Why that feed would keep its job's gate closed for good, and what to do. A copy's table may be a copy too. */
    private static Optional<String> whyStuck(Tidetable job, Feed feed) {
        String name = job.jobId().name();
        if (isPaused(job))
            return Optional.of(
                    "%s in the paused job '%s' has not loaded. Run: job resume %<s".formatted(feed.describe(), name));
        Tidetable upstream = feed.fillsCopy() ? giverOf(job, feed) : null;
        if (upstream != null)
            return upstream.map()
                    .catalog()
                    .feeds()
                    .filling(feed.upstream())
                    .filter(own -> !isWhole(upstream, own))
                    .flatMap(own -> whyStuck(upstream, own));
        return isWhole(job, feed)
                ? Optional.empty()
                : Optional.of("%s in job '%s' has not loaded. Do what status says about that feed"
                        .formatted(feed.describe(), name));
    }

    /** The job that gives all that the feed takes, or null. */
    private static @Nullable Tidetable giverOf(Tidetable job, Feed feed) {
        try {
            Tidetable upstream = job.jobOf(Outputs.PREFIX + feed.output());
            return FeedFit.problem(feed, upstream.map().catalog(), job.map().catalog())
                            .isEmpty()
                    ? upstream
                    : null;
        } catch (UnknownNameException _) {
            return null;
        }
    }

    private static boolean isPaused(Tidetable job) {
        return job.admin().job().job().paused();
    }

    private static boolean isWhole(Tidetable job, Feed feed) {
        return FeedPosition.isWhole(feed, positionOf(job, feed));
    }

    private static Stream<Feed> awaitedFeeds(Tidetable job) {
        Feeds feeds = job.map().catalog().feeds();
        return feeds.followed().stream().filter(each -> FeedPosition.holdsGate(each, positionOf(job, each), feeds));
    }

    private static byte[] positionOf(Tidetable job, Feed feed) {
        return Futures.await(job.stream(feed.source(), Feed.STREAM)).state().bytes();
    }

    /** Sends those that an earlier run has not, and moves the feed to the first record that the restored upstream makes. */
    private void restore() throws IOException {
        var stream = new FeedStream(follower, feed);
        FeedPosition start = stream.start().orElseThrow();
        var old = FeedPosition.Origin.ofOutput(start.origin().cluster(), feed);
        stream.closeGate(new FeedPosition(old, "", false, start.restored()));
        try (DataInputStream in = open()) {
            long count = 0;
            for (int length; (length = in.readInt()) != END; ) {
                byte[] event = in.readNBytes(length);
                if (++count > start.restored()) stream.add(event);
                if (stream.isFull()) stream.send(new FeedPosition(old, "", false, count));
            }
        }
        stream.send(afterRestoredRecords());
        stream.awaitCommits();
    }

    private FeedPosition afterRestoredRecords() {
        return new FeedPosition(
                FeedPosition.Origin.ofOutput(upstream().map().cluster(), feed),
                OutputCursor.afterRestored().toString(),
                true);
    }

    private DataInputStream open() throws IOException {
        return new DataInputStream(new BufferedInputStream(new GZIPInputStream(folder.open(file()))));
    }

    private Tidetable upstream() {
        return follower.jobOf(Outputs.PREFIX + feed.output());
    }

    private String file() {
        return "unfed-" + feed.source() + ".gz";
    }
}
