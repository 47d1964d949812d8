package io.tidetable.tools.upgrade;

import io.tidetable.client.Futures;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Reply;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recognises the files that 0.6.0 and earlier releases took. They named a file's stream {@code file-SHA256}, by the content
 * that the file had when it was first sent. To find that stream once the file had grown, they kept the first length in
 * the offset of another stream:
 *
 * <ul>
 *   <li>0.5.0 in {@code file-start-SHA256}, named by the longest of the file's {@link #standardLengths standard starts};
 *   <li>0.6.0 in the high bits of {@code file-list-OPENING-N}, for the Nth file with that opening line.
 * </ul>
 */
public record ReleasedFiles(Tidetable client, Schema source) {
    private static final int LIST_HASH_BITS = 19;

    /** A shorter start may be no more than a header, which unrelated files share. */
    private static final long TELLING_START_BYTES = 4096;

    /** The unzipped bytes of a file. */
    public interface Content {
        /** The SHA-256 of each start of those lengths that the file has, and last that of the whole file. */
        NavigableMap<Long, String> hashes(NavigableSet<Long> lengths) throws IOException;
    }

    /**
     * @param stream that of a file with whose whole content this one begins
     * @param sameContent whether that file had just the content of this one
     * @param knownStart whether any file was taken that began as this one does
     */
    public record Match(Optional<Reply.StreamOffset> stream, boolean sameContent, boolean knownStart) {}

    /** @param opening the file's first line that is neither blank nor above the rows, without spaces around it */
    public Match find(String opening, Content content) throws IOException {
        var askedList = listedLengths(opening, 0);
        NavigableMap<Long, String> starts = content.hashes(standardLengths());
        long bytes = starts.lastKey();
        var askedOwn = streamOf(starts.lastEntry().getValue());
        List<Long> byStart = Futures.await(offsets(starts.values().stream().map(hash -> "file-start-" + hash)));
        List<Long> listed = Futures.await(askedList);
        if (Futures.await(askedOwn).nextOffset() > 0) return new Match(Optional.of(askedOwn.join()), true, true);

        boolean knownStart = !listed.isEmpty()
                || byStart.stream()
                        .skip(starts.headMap(TELLING_START_BYTES).size())
                        .anyMatch(length -> length > 0);
        NavigableSet<Long> shorter = new TreeSet<>(listed);
        shorter.addAll(byStart);
        shorter.removeIf(length -> length == 0 || length >= bytes);
        if (shorter.isEmpty()) return new Match(Optional.empty(), false, knownStart);
        var asked = content.hashes(shorter).headMap(shorter.last(), true).reversed().values().stream()
                .map(this::streamOf)
                .toList();
        return new Match(
                asked.stream()
                        .map(Futures::await)
                        .filter(stream -> stream.nextOffset() > 0)
                        .findFirst(),
                false,
                knownStart);
    }

    /**
     * How many events the stream had when 0.6.0 first skipped lines of it by the source's present keys and bounds, or 0.
     * Only those events may have been taken by other rules.
     */
    public long eventsBeforePresentRules(String stream) {
        List<String> rules = new ArrayList<>();
        for (Catalog.Field field : source.fields()) {
            if (field.required()) rules.add(field.name());
            if (field.type() == FieldType.INTEGER && field.least() > Long.MIN_VALUE)
                rules.add(field.name() + ">=" + field.least());
        }
        return Futures.await(client.position(source.name(), "excused-" + shortHash(stream + rules)));
    }

    /** Four lengths for each doubling. */
    public static NavigableSet<Long> standardLengths() {
        NavigableSet<Long> lengths = new TreeSet<>();
        for (long length = 4; length > 0; length += Long.highestOneBit(length) / 4) lengths.add(length);
        return lengths;
    }

    /** The list has no gaps, so it ends at the first place that is free. */
    private CompletableFuture<List<Long>> listedLengths(String opening, int from) {
        int to = from + Math.clamp(from, 4, 1024);
        return offsets(IntStream.range(from, to).mapToObj(n -> "file-list-" + shortHash(opening) + "-" + n))
                .thenCompose(places -> {
                    List<Long> lengths = places.stream()
                            .takeWhile(place -> place > 0)
                            .map(place -> place >>> LIST_HASH_BITS)
                            .toList();
                    if (lengths.size() < places.size()) return CompletableFuture.completedFuture(lengths);
                    return listedLengths(opening, to)
                            .thenApply(more -> Stream.concat(lengths.stream(), more.stream())
                                    .toList());
                });
    }

    private CompletableFuture<Reply.StreamOffset> streamOf(String hash) {
        return client.stream(source.name(), "file-" + hash);
    }

    /** Asks for all at once, since an answer takes about an epoch. */
    private CompletableFuture<List<Long>> offsets(Stream<String> names) {
        var asked = names.map(name -> client.position(source.name(), name)).toList();
        return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> asked.stream().map(CompletableFuture::join).toList());
    }

    private static String shortHash(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return Long.toHexString(Partitioning.hash(bytes, 0, bytes.length));
    }
}
