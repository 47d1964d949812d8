package io.tidetable.tools.ingest.stream;

import io.tidetable.client.ConflictException;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OverlapException;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.StoredCodec;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The streams of the latest files that had one path or one first event, or those of unfinished runs on standard input. The list is the state of a stream without events.
 * That stream's offset counts the changes, so of two runs that change the list at once, only one succeeds.
 *
 * @param streams newest first
 */
public record FileIndex(Tidetable client, Schema source, String name, long changes, List<String> streams) {
    /** Starts the names of the streams of files, and of their indexes. */
    public static final String PREFIX = "file-";

    private static final String BY_FIRST_EVENT = PREFIX + "first-";
    private static final String UNFINISHED = "stdin-unfinished-";
    private static final int MAX_STREAMS = 8;
    private static final StoredCodec<State> CODEC = StoredCodec.of(State.class);

    record State(List<String> streams) {}

    public static CompletableFuture<FileIndex> ofPath(Tidetable client, Schema source, FilePath path) {
        return read(client, source, PREFIX + "path-" + HexFormat.of().toHexDigits(path.hash()));
    }

    public static CompletableFuture<FileIndex> ofFirstEvent(Tidetable client, Schema source, long hash) {
        return read(client, source, BY_FIRST_EVENT + HexFormat.of().toHexDigits(hash));
    }

    /** Several first events share such a list, so that a source has few of them. */
    public static CompletableFuture<FileIndex> ofUnfinishedInputs(Tidetable client, Schema source, long firstEvent) {
        return read(client, source, UNFINISHED + HexFormat.of().toHexDigits((byte) firstEvent));
    }

    /** Empty unless the stream is the index of a first event. */
    static Optional<Long> firstEventOf(String stream) {
        return Optional.of(stream)
                .filter(name -> name.matches(BY_FIRST_EVENT + "[0-9a-f]{16}"))
                .map(name -> HexFormat.fromHexDigitsToLong(name, BY_FIRST_EVENT.length(), name.length()));
    }

    private static CompletableFuture<FileIndex> read(Tidetable client, Schema source, String name) {
        return client.stream(source.name(), name)
                .thenApply(found -> new FileIndex(client, source, name, found.nextOffset(), decode(found.state())));
    }

    /** Adds the stream, unless the list has been changed since it was read. Returns the list as it is afterwards. */
    public FileIndex tryToAdd(String stream) {
        return streams.contains(stream) ? this : tryToPutFirst(stream);
    }

    private FileIndex tryToPutFirst(String stream) {
        return tryToSet(with(stream));
    }

    private FileIndex tryToSet(StreamState state) {
        try {
            var after = Futures.await(client.send(name, changes, changes + 1, new EventBatch(source), state));
            return new FileIndex(client, source, name, after.nextOffset(), decode(after.state()));
        } catch (ConflictException | OverlapException overtaken) {
            return Futures.await(read(client, source, name));
        }
    }

    /** Makes the stream the newest, whatever other runs add meanwhile. */
    public void add(String stream) {
        FileIndex index = this;
        while (!index.isNewest(stream)) index = index.tryToPutFirst(stream);
    }

    /** Returns the list without that stream, whatever other runs add meanwhile. */
    public FileIndex remove(String stream) {
        FileIndex index = this;
        while (index.streams.contains(stream)) {
            List<String> others =
                    index.streams.stream().filter(each -> !each.equals(stream)).toList();
            index = index.tryToSet(new StreamState(CODEC.encode(new State(others))));
        }
        return index;
    }

    public boolean isNewest(String stream) {
        return streams.indexOf(stream) == 0;
    }

    private StreamState with(String stream) {
        for (int count = MAX_STREAMS; ; count--) {
            byte[] state = CODEC.encode(new State(Stream.concat(Stream.of(stream), streams.stream())
                    .distinct()
                    .limit(count)
                    .toList()));
            if (state.length <= StreamState.MAX_BYTES) return new StreamState(state);
        }
    }

    private static List<String> decode(StreamState state) {
        return state.isEmpty() ? List.of() : CODEC.decode(state.bytes()).streams();
    }
}
