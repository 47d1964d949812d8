package io.tidetable.cli.data;

import io.tidetable.client.Futures;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;

/**
 * Finds the stream of a file for which the user named none. That is named by the file's content, unless the file begins
 * with the whole of one that was sent earlier: it has then grown, and a new stream would apply those lines twice.
 *
 * <p>All files with one {@link EventFile.Content#opening opening} share a list of {@link Registers}, named
 * file-list-OPENING-N. Before a file sends anything under its own name, it takes the list's next place, with its length
 * and a little of its hash. Only one run can win a place, so runs that overlap agree on the stream.
 *
 * <p>The fifth release left only a file's length, under the hash of the longest of its {@link
 * Fingerprint#standardLengths standard starts}. Those registers are read too.
 */
record FileStreams(Registers registers, Path file, EventFile.Content content) {
    private static final String FILE = "file-";
    private static final String LIST = "file-list-";
    private static final String START = "file-start-";
    /** The rest of a place holds the length, up to 8 TiB. */
    private static final int HASH_BITS = 19;
    /** A shorter start may be no more than a header, which unrelated files share. */
    private static final long TELLING_START_BYTES = 4096;

    /**
     * @param committed how many events the stream has
     * @param grown whether the stream is named by another length of this file
     */
    record Found(String stream, long committed, boolean grown) {}

    /** @param applyWhole whether a file that looks like an edited copy of an earlier one gets a stream all the same */
    Found find(long events, boolean applyWhole) throws IOException {
        Fingerprint print = content.fingerprint();
        NavigableMap<Long, String> starts = print.starts();
        var askedLengths = registers.get(named(START, starts.values()));
        var askedMarks = content.likeness().judge(registers);
        Found own = streamOf(print.whole());
        if (own.committed() > 0 || events == 0) return own;

        List<Long> lengths = Futures.await(askedLengths);
        Optional<Found> earlier = byLengths(lengths);
        if (earlier.isPresent()) {
            content.likeness().leaveMarks(registers, Futures.await(askedMarks));
            return earlier.get();
        }

        // A run leaves its marks after it has its place, so the list, read later, has every file whose marks are seen.
        boolean edited = Futures.await(askedMarks).edited()
                || anySet(lengths.subList(starts.headMap(TELLING_START_BYTES).size(), lengths.size()));
        List<Long> places = places();
        Optional<String> hash = listedHash(places);
        if (hash.isEmpty() && edited && !applyWhole)
            throw new IOException("much of this file is in one that was sent earlier, but it has not only grown."
                    + " Nothing was applied, since the lines that they share would count twice. Send mended or new"
                    + " lines from a file of their own, or apply all of this one with --apply-whole.");
        for (int free = places.size(); hash.isEmpty(); free++) {
            long winner = Futures.await(registers.set(placeName(free), place(print.bytes(), print.whole())));
            hash = listedHash(List.of(winner));
        }
        content.likeness().leaveMarks(registers, Futures.await(askedMarks));
        if (!hash.get().equals(print.whole())) return streamOf(hash.get());
        leaveLengthOfLoneRow(events);
        return own;
    }

    /** The stream that {@link #find} would give, as things stand. It registers nothing. */
    Found peek() throws IOException {
        Fingerprint print = content.fingerprint();
        Found own = streamOf(print.whole());
        if (own.committed() > 0) return own;
        Optional<Found> earlier = byLengths(
                Futures.await(registers.get(named(START, print.starts().values()))));
        return earlier.isPresent()
                ? earlier.get()
                : listedHash(places()).map(this::streamOf).orElse(own);
    }

    /** A lone row may be half written, and the file's opening then changes as it grows. */
    private void leaveLengthOfLoneRow(long events) {
        Fingerprint print = content.fingerprint();
        if (events == 1
                && print.bytes() < TELLING_START_BYTES
                && !print.starts().isEmpty())
            Futures.await(registers.set(START + print.starts().lastEntry().getValue(), print.bytes()));
    }

    /** Other files may have left those lengths, so only a stream named by that much of this file counts. */
    private Optional<Found> byLengths(List<Long> lengths) throws IOException {
        List<Long> shorter = lengths.stream()
                .filter(length -> length > 0 && length < content.fingerprint().bytes())
                .toList();
        return hashesAt(shorter).reversed().values().stream()
                .map(this::streamOf)
                .filter(found -> found.committed() > 0)
                .findFirst();
    }

    /**
     * The hash of the first listed file with which this one begins. That may be longer than what this run has read: the
     * file has then grown since, and a later run was quicker.
     */
    private Optional<String> listedHash(List<Long> places) throws IOException {
        Map<Long, String> hashes =
                hashesAt(places.stream().map(place -> place >>> HASH_BITS).toList());
        for (long place : places) {
            String hash = hashes.get(place >>> HASH_BITS);
            if (hash != null && place(place >>> HASH_BITS, hash) == place) return Optional.of(hash);
        }
        return Optional.empty();
    }

    /** The hashes of the file's starts of those lengths, as far as it has them. */
    private NavigableMap<Long, String> hashesAt(List<Long> lengths) throws IOException {
        Fingerprint print = content.fingerprint();
        if (lengths.isEmpty()) return new TreeMap<>();
        NavigableSet<Long> wanted = new TreeSet<>(lengths);
        if (wanted.equals(Set.of(print.bytes()))) return new TreeMap<>(Map.of(print.bytes(), print.whole()));
        wanted.add(print.bytes());
        try (var raw = new BufferedInputStream(Files.newInputStream(file));
                var again = new Fingerprint.Taker(Unzipped.ifZipped(raw), wanted)) {
            IOUtils.copyLarge(again, OutputStream.nullOutputStream(), 0, wanted.last());
            NavigableMap<Long, String> hashes = again.result().starts();
            if (!print.whole().equals(hashes.get(print.bytes())))
                throw new IOException("the file was rewritten while it was being read. Nothing was applied.");
            return hashes;
        }
    }

    /** The list has no gaps, so it ends at the first place that is free. */
    private List<Long> places() {
        List<Long> places = new ArrayList<>();
        while (true) {
            int from = places.size();
            List<String> names = IntStream.range(from, from + Math.clamp(from, 4, 1024))
                    .mapToObj(this::placeName)
                    .toList();
            for (long place : Futures.await(registers.get(names))) {
                if (place == 0) return places;
                places.add(place);
            }
        }
    }

    private String placeName(int number) {
        return LIST + content.opening() + "-" + number;
    }

    private static long place(long length, String hash) {
        return length << HASH_BITS | HexFormat.fromHexDigitsToLong(hash, 0, 16) >>> (Long.SIZE - HASH_BITS);
    }

    private Found streamOf(String hash) {
        long committed = Futures.await(registers.get(List.of(FILE + hash))).getFirst();
        return new Found(
                FILE + hash, committed, !hash.equals(content.fingerprint().whole()));
    }

    private static List<String> named(String prefix, Collection<String> hashes) {
        return hashes.stream().map(hash -> prefix + hash).toList();
    }

    private static boolean anySet(List<Long> values) {
        return values.stream().anyMatch(value -> value > 0);
    }
}
