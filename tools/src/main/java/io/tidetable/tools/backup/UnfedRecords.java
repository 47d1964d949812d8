package io.tidetable.tools.backup;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.node.feeds.FeedStart;
import io.tidetable.node.feeds.FeedStream;
import io.tidetable.node.feeds.Repacker;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.catalog.FeedFit;
import io.tidetable.wire.catalog.OutputFields;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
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
                var repacker = new Repacker(
                        feed,
                        OutputFields.all(given, feed.output()),
                        follower.source(feed.source()).fields());
                for (OutputRecord record : page.records()) {
                    if (record.epoch() > epoch) break;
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
        Optional<FeedPosition> saved = BackupStreams.readChecksums(folder, backup).values().stream()
                .filter(entry -> entry.offset().source().equals(feed.source())
                        && entry.offset().stream().equals(Feed.STREAM))
                .findFirst()
                .flatMap(entry -> FeedPosition.of(entry.streamState().bytes()));
        return areSaved()
                && saved.isPresent()
                && positionInOldUpstream()
                        .filter(at -> at.origin().continues(saved.get().origin(), feed))
                        .filter(at -> at.cursor().isEmpty()
                                || at.cursor().equals(saved.get().cursor()))
                        .isPresent();
    }

    /** Takes the feed's cursor away before its job runs. If the restore is then cut short, the feed knows that it waits for these records. */
    public void announce() {
        var stream = new FeedStream(follower, feed);
        FeedPosition start = stream.start().orElseThrow();
        if (start.cursor().isEmpty()) return;
        stream.send(new FeedPosition(start.origin(), "", start.whole()));
        stream.awaitCommits();
    }

    private Optional<FeedPosition> positionInOldUpstream() {
        return new FeedStream(follower, feed)
                .start()
                .filter(at -> at.origin().cluster() != upstream().map().cluster());
    }

    /** Sends each feed's records when its follower's gate lets them in, which is after the copies have loaded. */
    public static void restoreAll(List<UnfedRecords> due) throws IOException {
        List<UnfedRecords> left = new ArrayList<>(due);
        while (!left.isEmpty()) {
            UnfedRecords next = left.getFirst().firstInTurn(left);
            try {
                if (next.positionInOldUpstream().isPresent()) next.restore();
                left.remove(next);
            } catch (TidetableException e) {
                if (next.partialFeeds().noneMatch(Feed::fillsCopy)) throw e;
            }
        }
    }

    /** These, or those of an output that the backup caught in the middle of an epoch, since that feed keeps the others out. */
    private UnfedRecords firstInTurn(List<UnfedRecords> left) throws IOException {
        for (Feed copy : partialFeeds().filter(Feed::fillsCopy).toList()) {
            if (follower.admin().job().job().paused()) throw blockedBy(copy, "Resume the job");
            Catalog given = follower.jobOf(Outputs.PREFIX + copy.output()).map().catalog();
            if (FeedFit.problem(copy, given, follower.map().catalog()).isPresent())
                throw blockedBy(copy, "Do what status says about that feed");
        }
        Feed partial =
                partialFeeds().filter(each -> !each.fillsCopy()).findFirst().orElse(feed);
        return left.stream()
                .filter(other -> other.follower.jobId().equals(follower.jobId()) && other.feed.equals(partial))
                .findFirst()
                .orElseThrow(() -> blockedBy(partial, "Do what status says about that feed"));
    }

    private Stream<Feed> partialFeeds() {
        return follower.map().catalog().feeds().followed().stream()
                .filter(each -> !FeedPosition.isWhole(
                        each,
                        Futures.await(follower.stream(each.source(), Feed.STREAM))
                                .state()
                                .bytes()));
    }

    private IOException blockedBy(Feed partial, String cure) {
        return new IOException(
                "all rows are restored, but job '%s' cannot take the records that were on their way to it until %s has loaded. %s, and run this again"
                        .formatted(follower.jobId().name(), partial.describe(), cure));
    }

    /** Sends those that an earlier run has not, and moves the feed to the first record that the restored upstream makes. */
    private void restore() throws IOException {
        var stream = new FeedStream(follower, feed);
        FeedPosition start = stream.start().orElseThrow();
        var old = FeedPosition.Origin.ofOutput(start.origin().cluster(), feed);
        stream.closeGate(new FeedPosition(old, "", false, start.restored()));
        try (var in = new DataInputStream(new BufferedInputStream(new GZIPInputStream(folder.open(file()))))) {
            long count = 0;
            for (int length; (length = in.readInt()) != END; ) {
                byte[] event = in.readNBytes(length);
                if (++count > start.restored()) stream.add(event);
                if (stream.isFull()) stream.send(new FeedPosition(old, "", false, count));
            }
        }
        stream.send(new FeedPosition(
                FeedPosition.Origin.ofOutput(upstream().map().cluster(), feed),
                OutputCursor.afterRestored().toString(),
                true));
        stream.awaitCommits();
    }

    private Tidetable upstream() {
        return follower.jobOf(Outputs.PREFIX + feed.output());
    }

    private String file() {
        return "unfed-" + feed.source() + ".gz";
    }
}
