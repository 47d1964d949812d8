package io.tidetable.tools.ingest.stream;

import io.tidetable.client.ConflictException;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OverlapException;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.StoredCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The hashes of the first events of all files that a source has taken, so that a run can find those events anywhere in its file.
 * Each page is the state of a stream without events, whose offset counts the page's hashes. Every page but the last is full.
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

    private final Tidetable client;
    private final Schema source;
    private final List<Page> pages = new ArrayList<>();

    public FirstEvents(Tidetable client, Schema source) {
        this.client = client;
        this.source = source;
        readToEnd();
    }

    public Set<Long> hashes() {
        return pages.stream().flatMap(page -> page.hashes.stream()).collect(Collectors.toSet());
    }

    /** Adds the hash, whatever other runs add meanwhile. */
    public void add(long hash) {
        while (!hashes().contains(hash)) {
            List<Long> before = pages.removeLast().hashes;
            var grown = new Page(Stream.concat(before.stream(), Stream.of(hash)).toList());
            var state = new StreamState(CODEC.encode(grown));
            try {
                var sent = client.send(
                        name(pages.size()), before.size(), before.size() + 1L, new EventBatch(source), state);
                pages.add(decode(Futures.await(sent).state()));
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
                if (mayHaveMore()) pages.add(decode(Futures.await(answer).state()));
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
