package io.tidetable.cli.data;

import io.tidetable.client.ConflictException;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Finds the stream of a file for which the user named none. That is named by the file's content, unless the file begins
 * with the whole of one that was sent earlier: it has then grown, and a new stream would apply those lines twice.
 *
 * <p>To be found again, a file leaves a stream without events, which is named by the longest of its {@link
 * Fingerprint#standardLengths standard starts} and whose offset is the file's length.
 */
record FileStreams(Tidetable client, Schema source, Path file, Fingerprint content) {
    private static final String FILE = "file-";
    private static final String START = "file-start-";

    /**
     * @param committed how many events the stream has
     * @param grown whether it is the stream of an earlier file with which this one begins
     */
    record Found(String stream, long committed, boolean grown) {}

    Found find() throws IOException {
        String own = FILE + content.whole();
        var ownPosition = client.position(source.name(), own);
        List<Long> lengths = positions(START, content.starts().values());
        long committed = Futures.await(ownPosition);
        if (committed > 0) return new Found(own, committed, false);

        Optional<Found> earlier = earlierFile(lengths);
        if (earlier.isPresent()) return earlier.get();
        if (!lengths.isEmpty() && lengths.getLast() < content.bytes()) leaveLength(lengths.getLast());
        return new Found(own, 0, false);
    }

    /** Other files may have left those lengths, so only a stream named by that much of this file counts. */
    private Optional<Found> earlierFile(List<Long> lengths) throws IOException {
        NavigableSet<Long> shorter = new TreeSet<>(new TreeSet<>(lengths).subSet(1L, Math.max(1, content.bytes())));
        if (shorter.isEmpty()) return Optional.empty();
        List<String> hashes;
        try (var raw = new BufferedInputStream(Files.newInputStream(file));
                var again = new Fingerprint.Taker(Unzipped.ifZipped(raw), shorter)) {
            again.transferTo(OutputStream.nullOutputStream());
            hashes = List.copyOf(again.result().starts().reversed().values());
        }
        List<Long> committed = positions(FILE, hashes);
        for (int i = 0; i < hashes.size(); i++)
            if (committed.get(i) > 0) return Optional.of(new Found(FILE + hashes.get(i), committed.get(i), true));
        return Optional.empty();
    }

    private void leaveLength(long known) {
        String stream = START + content.starts().lastEntry().getValue();
        Futures.await(client.send(stream, known, content.bytes(), new EventBatch(source))
                .handle((_, failure) -> {
                    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                    // In a conflict, another run has just left the length of a file with the same start.
                    if (cause == null || cause instanceof ConflictException) return true;
                    throw new CompletionException(cause);
                }));
    }

    private List<Long> positions(String prefix, Collection<String> hashes) {
        List<CompletableFuture<Long>> asked = hashes.stream()
                .map(hash -> client.position(source.name(), prefix + hash))
                .toList();
        return asked.stream().map(Futures::await).toList();
    }
}
