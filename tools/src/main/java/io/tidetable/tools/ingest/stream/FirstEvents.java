package io.tidetable.tools.ingest.stream;

import io.tidetable.client.ConflictException;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OverlapException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.StoredCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The hashes of the first events of all files that a source has taken, so that a run can find those events anywhere in its file.
 * Each page is the state of a stream without events, whose offset counts the page's changes. Every page but the last is full.
 */
public final class FirstEvents {
    private static final int PAGE_HASHES = 100;
    private static final int MAX_PAGES_AT_ONCE = 256;
    private static final StoredCodec<Page> CODEC = StoredCodec.of(Page.class);

    record Page(List<Long> hashes) {
        boolean isFull() {
            return hashes.size() >= PAGE_HASHES;
        }
    }

    /** Stands among the hashes once those of the files of 0.7.0 have been added. */
    private static final long EARLIER_RELEASE_ADDED = 0;

    private final Tidetable client;
    private final Schema source;
    private final List<Page> pages = new ArrayList<>();
    private long changesOfLastPage;

    public FirstEvents(Tidetable client, Schema source) {
        this.client = client;
        this.source = source;
        readToEnd();
    }

    public Set<Long> hashes() {
        return pages.stream().flatMap(page -> page.hashes.stream()).collect(Collectors.toSet());
    }

    public Stream<Long> newest(int count) {
        return pages.reversed().stream()
                .flatMap(page -> page.hashes.reversed().stream())
                .limit(count);
    }

    public void add(long hash) {
        addAll(List.of(hash));
    }

    /** Release 0.7.0 kept no such list, but named a stream after each first event. Only an account that may read can list those. */
    public void addThoseOfEarlierRelease() {
        if (hashes().contains(EARLIER_RELEASE_ADDED)) return;
        try {
            Stream<Long> earlier = client.withSnapshot(Snapshot::streams).stream()
                    .filter(stream -> stream.source() == source.number())
                    .flatMap(stream -> FileIndex.firstEventOf(stream.stream()).stream());
            addAll(Stream.concat(earlier, Stream.of(EARLIER_RELEASE_ADDED)).toList());
        } catch (RefusedException e) {
            if (e.reason() != Refusal.FORBIDDEN) throw e;
        }
    }

    /** Adds the hashes in their order, whatever other runs add meanwhile. */
    private void addAll(List<Long> wanted) {
        for (Set<Long> known = hashes(); !known.containsAll(wanted); known = hashes()) {
            Stream<Long> missing = wanted.stream().filter(Predicate.not(known::contains));
            var grown = new Page(Stream.concat(pages.removeLast().hashes.stream(), missing)
                    .limit(PAGE_HASHES)
                    .toList());
            var state = new StreamState(CODEC.encode(grown));
            try {
                var sent = Futures.await(client.send(
                        name(pages.size()), changesOfLastPage, changesOfLastPage + 1, new EventBatch(source), state));
                pages.add(decode(sent.state()));
                changesOfLastPage = sent.nextOffset();
            } catch (ConflictException | OverlapException _) {
                // Another run has changed the page, which is read again.
            }
            readToEnd();
        }
    }

    /** Asks for many pages at once, since an answer takes about an epoch. */
    private void readToEnd() {
        while (mayHaveMore()) {
            int first = pages.size();
            var asked = IntStream.range(first, first + Math.clamp(4L * first, 4, MAX_PAGES_AT_ONCE))
                    .mapToObj(page -> client.stream(source.name(), name(page)))
                    .toList();
            for (var answer : asked)
                if (mayHaveMore()) {
                    Reply.StreamOffset page = Futures.await(answer);
                    pages.add(decode(page.state()));
                    changesOfLastPage = page.nextOffset();
                }
        }
    }

    private boolean mayHaveMore() {
        return pages.isEmpty() || pages.getLast().isFull();
    }

    private static String name(int page) {
        return FileIndex.PREFIX + "firsts-" + page;
    }

    private static Page decode(StreamState state) {
        return state.isEmpty() ? new Page(List.of()) : CODEC.decode(state.bytes());
    }
}
