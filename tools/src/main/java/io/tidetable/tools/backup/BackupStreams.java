package io.tidetable.tools.backup;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.kafka.common.ReadingState;
import io.tidetable.node.feeds.FeedStream;
import io.tidetable.tools.input.Groups;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import io.tidetable.wire.kind.SourceKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** A backup's streams: their offsets, which the manifest lists, their states, and the checksums that resends are compared with (P2). */
public final class BackupStreams {
    private static final String FILE = "checksums.json";
    private static final int STREAMS_AT_ONCE = 1000;

    /**
     * @param state backups before format 5 have none
     * @param owner nor have those before format 7
     */
    public record Entry(
            BackupManifest.Offset offset,
            List<Reply.Checksum> checksums,
            byte @Nullable [] state,
            @Nullable String owner) {
        StreamState streamState() {
            return state == null ? StreamState.NONE : new StreamState(state);
        }
    }

    private BackupStreams() {}

    /** Writes the checksums, and returns the offsets. */
    public static List<BackupManifest.Offset> write(Snapshot snapshot, BackupStore dir) throws IOException {
        List<BackupManifest.Offset> offsets = new ArrayList<>();
        List<Entry> entries = new ArrayList<>();
        IntUnaryOperator savedNumber = renumbering(snapshot.catalog(), BackupCatalog.of(snapshot.catalog()));
        for (Reply.StreamChecksums stream : snapshot.checksums()) {
            Reply.StreamOffset at = stream.position();
            Catalog.Source source = snapshot.catalog().sources().get(at.source());
            if (!maySendAgain(source, at.stream())) continue;
            offsets.add(new BackupManifest.Offset(source.name(), at.stream(), at.nextOffset()));
            if (!stream.checksums().isEmpty()
                    || !at.state().isEmpty()
                    || !stream.owner().isEmpty())
                entries.add(new Entry(
                        offsets.getLast(),
                        stream.checksums(),
                        ReadingState.renumbered(at.stream(), at.state(), savedNumber)
                                .bytes(),
                        stream.owner()));
        }
        dir.write(FILE, JsonMapper.shared().writeValueAsBytes(entries));
        return offsets;
    }

    /** Gives -1 for a source that either catalog lacks. */
    private static IntUnaryOperator renumbering(Catalog from, Catalog to) {
        return source -> source < from.sources().size()
                ? to.sourceIndex(from.sources().get(source).name())
                : -1;
    }

    /**
     * A source that the job has dropped counts too: once a deploy brought it back, its events would be applied twice. The
     * streams of an earlier restore do not, since they would make the next cluster look restored. Nor do
     * those of sinks, which speak of this cluster's epochs.
     */
    private static boolean maySendAgain(Catalog.Source source, String stream) {
        return !Catalog.isReplaced(source.name())
                && !SinkState.isStream(stream)
                && !(source.kind() instanceof SourceKind.Import && RestoreTarget.isLoadingStream(stream));
    }

    /** Format 1 has none. */
    public static Map<BackupManifest.Offset, Entry> readChecksums(BackupStore dir, BackupManifest manifest)
            throws IOException {
        Map<BackupManifest.Offset, Entry> checksums = new HashMap<>();
        if (!manifest.hasDeadlinesAndKeys()) return checksums;
        try {
            for (Entry entry : JsonMapper.shared().readValue(dir.read(FILE), Entry[].class))
                checksums.put(entry.offset, entry);
        } catch (JacksonException e) {
            throw new IOException(dir.describe(FILE) + " is damaged: " + e.getOriginalMessage(), e);
        }
        // In format 2 neither file has a checksum, so only this shows damage to an offset or to a stream's name.
        if (!new HashSet<>(manifest.streams()).containsAll(checksums.keySet()))
            throw new IOException(dir + " is damaged: " + FILE + " and the manifest disagree about a stream");
        return checksums;
    }

    /** Where that feed stood in the backup; empty if it had not started. */
    static Optional<FeedPosition> positionOf(Feed feed, BackupStore dir, BackupManifest manifest) throws IOException {
        return readChecksums(dir, manifest).values().stream()
                .filter(entry -> entry.offset().source().equals(feed.source())
                        && entry.offset().stream().equals(Feed.STREAM))
                .findFirst()
                .flatMap(entry -> FeedPosition.of(entry.streamState().bytes()));
    }

    /** @param saved the backup's catalog, by whose numbers the streams' states name sources */
    public static void restore(
            Tidetable client,
            Catalog saved,
            List<BackupManifest.Offset> offsets,
            Map<BackupManifest.Offset, Entry> checksums,
            UnaryOperator<String> sourceHere) {
        Catalog catalog = client.map().catalog();
        Groups.inGroups(offsets, STREAMS_AT_ONCE, offset -> {
            int source = catalog.sourceIndex(sourceHere.apply(offset.source()));
            Entry entry = checksums.getOrDefault(offset, new Entry(offset, List.of(), null, null));
            if (offset.stream().equals(Feed.STREAM)
                    && catalog.sources().get(source).live()
                    && restoreStartedFeed(client, offset.source(), entry.streamState()))
                return CompletableFuture.completedFuture(null);
            StreamState state =
                    ReadingState.renumbered(offset.stream(), entry.streamState(), renumbering(saved, catalog));
            var position = new Reply.StreamOffset(source, offset.stream(), offset.nextOffset(), state);
            return client.admin()
                    .restoreStream(new Reply.StreamChecksums(
                            position, entry.checksums(), Objects.requireNonNullElse(entry.owner(), "")));
        });
    }

    /**
     * A job that was deployed ahead of its restore has begun its feeds. A feed's offsets mean nothing, so the backup's position
     * follows on from them. An unwatched copy need not have been empty, so it must be loaded again.
     *
     * @return false if the source has no feed that has begun
     */
    private static boolean restoreStartedFeed(Tidetable client, String source, StreamState saved) {
        for (Feed feed : client.map().catalog().feeds().followed()) {
            if (!feed.source().equals(source)) continue;
            var stream = new FeedStream(client, feed);
            if (stream.start().isEmpty()) return false;
            FeedPosition.of(saved.bytes())
                    .filter(at -> !stream.start().equals(Optional.of(at)))
                    .ifPresent(at -> stream.send(
                            RestoreTarget.isUnwatchedCopy(
                                            feed.copy(), client.map().catalog())
                                    ? new FeedPosition(at.origin(), "", false)
                                    : at));
            stream.awaitCommits();
            return true;
        }
        return false;
    }
}
