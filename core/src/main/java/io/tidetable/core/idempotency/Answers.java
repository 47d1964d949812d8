package io.tidetable.core.idempotency;

import static io.tidetable.core.idempotency.IdEntries.BODY;
import static io.tidetable.core.idempotency.IdEntries.HIGH;
import static io.tidetable.core.idempotency.IdEntries.LIFE;
import static io.tidetable.core.idempotency.IdEntries.LOW;
import static io.tidetable.core.idempotency.IdEntries.POSITION;
import static io.tidetable.core.idempotency.IdEntries.STAMP;
import static io.tidetable.core.idempotency.IdEntries.expiresAt;

import io.tidetable.core.idempotency.IdempotencyTable.Answer;
import io.tidetable.core.message.IdLife;
import io.tidetable.core.spi.engine.OffHeap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answers of a partition's idempotency keys, off the heap. They lie in queues of pages, under one {@link AnswerIndex}. So adding,
 * finding and expiring an answer take the same time however many there are. See journal/a-store-for-keys.md.
 *
 * <pre>
 * an answer's address:  its page's number: 19 bits | its place in the page: 13 bits
 * </pre>
 */
final class Answers {
    private static final int PLACE_BITS = 13;
    private static final int MAX_PAGE_NUMBER = -1 >>> PLACE_BITS;
    private static final int MIN_PAGE_ENTRIES = 4;
    private static final int MAX_PAGE_ENTRIES = 1 << PLACE_BITS;

    /** A page spans at most this part of its ids' life, and has room for at most this part of its queue. Both bound the waste. */
    private static final int PAGE_DIVISOR = 8;

    /** The pages of ids whose lives differ by less than a factor of two, oldest first. So a long life keeps no short one from ending. */
    private static final class Queue {
        final int lifeBits;
        final Deque<AnswerPage> pages = new ArrayDeque<>();
        long count;

        Queue(int lifeBits) {
            this.lifeBits = lifeBits;
        }
    }

    private final OffHeap memory;
    private final AnswerIndex index;
    private final List<Queue> queues = new ArrayList<>(0);

    /** Each page lies at its number, modulo the length. That is a power of two, and at least half of the cells are empty. */
    private @Nullable AnswerPage[] numbered = new AnswerPage[2];

    private int lastNumber;
    private int pageCount;
    private long count;
    private long pageBytes;

    Answers(OffHeap memory) {
        this.memory = memory;
        index = new AnswerIndex(memory, address -> pageAt(address) != null);
    }

    /**
     * Returns the page that has taken the entry.
     *
     * @param fingerprint of the entry's id
     */
    AnswerPage add(long[] source, int at, long fingerprint) {
        long life = expiresAt(source, at) - source[at + STAMP];
        Queue queue = queueFor(life);
        AnswerPage page = queue.pages.peekLast();
        long span = 1 + life / PAGE_DIVISOR;
        long age = page == null ? 0 : source[at + STAMP] - page.firstStamp;
        // The next page has room for a span's ids, if they go on coming as they did since the last began.
        if (page == null || page.count == page.capacity || age >= span)
            page = open(queue, page == null ? 0 : page.count * span / Math.max(1, age));
        int address = page.number << PLACE_BITS | page.count;
        page.add(source, at);
        queue.count++;
        count++;
        index.add(fingerprint, address);
        return page;
    }

    /** The id's first answer, among the pages that expire no earlier than that. */
    @Nullable
    Answer find(long high, long low, long leastExpiry) {
        @Nullable Answer[] first = {null};
        index.forEachAddress(Fingerprints.of(high, low), address -> {
            AnswerPage page = pageAt(address);
            int entry = address & (MAX_PAGE_ENTRIES - 1);
            // The page may have taken over the number of one that has expired.
            if (page == null || page.expires < leastExpiry || entry >= page.count) return;
            if (page.get(entry, HIGH) != high || page.get(entry, LOW) != low) return;
            long stamp = page.get(entry, STAMP);
            if (first[0] != null && first[0].stamp() <= stamp) return;
            long expires = IdLife.expires(page.get(entry, LIFE), stamp);
            first[0] = new Answer(page.get(entry, BODY), stamp, page.get(entry, POSITION), expires);
        });
        return first[0];
    }

    /** As {@link AnswerIndex#load}. */
    long load(long fingerprint) {
        return index.load(fingerprint);
    }

    /** Drops each queue's first pages for as long as they are over, and shows them to the visitor. */
    void dropWhile(Predicate<IdPage> over, Consumer<AnswerPage> dropped) {
        for (Queue queue : queues) {
            while (!queue.pages.isEmpty() && over.test(queue.pages.getFirst())) {
                AnswerPage page = queue.pages.removeFirst();
                dropped.accept(page);
                numbered[page.number & (numbered.length - 1)] = null;
                pageCount--;
                queue.count -= page.count;
                count -= page.count;
                pageBytes -= (long) page.capacity * AnswerPage.ENTRY_BYTES;
                page.release();
                index.shrinkTo(count);
            }
        }
        queues.removeIf(queue -> queue.pages.isEmpty());
    }

    void clear() {
        for (Queue queue : queues) queue.pages.forEach(AnswerPage::release);
        queues.clear();
        index.shrinkTo(0);
        pageBytes = 0;
    }

    /** No page can be dropped until this batch time has passed. */
    long earliestUntilMillis() {
        long earliest = Long.MAX_VALUE;
        for (Queue queue : queues) earliest = Math.min(earliest, queue.pages.getFirst().untilMillis);
        return earliest;
    }

    Stream<AnswerPage> pages() {
        return queues.stream().flatMap(queue -> queue.pages.stream());
    }

    long bytes() {
        return pageBytes + index.bytes();
    }

    private Queue queueFor(long life) {
        int lifeBits = Long.SIZE - Long.numberOfLeadingZeros(life);
        for (int i = 0; i < queues.size(); i++) if (queues.get(i).lifeBits == lifeBits) return queues.get(i);
        queues.add(new Queue(lifeBits));
        return queues.getLast();
    }

    private AnswerPage open(Queue queue, long likelyCount) {
        if (2 * ++pageCount > numbered.length) {
            numbered = new AnswerPage[2 * numbered.length];
            pages().forEach(this::enter);
        }
        do lastNumber = lastNumber % MAX_PAGE_NUMBER + 1;
        while (numbered[lastNumber & (numbered.length - 1)] != null);
        long room = Math.min(likelyCount, queue.count / PAGE_DIVISOR);
        var page = new AnswerPage(memory, lastNumber, Math.clamp(room, MIN_PAGE_ENTRIES, MAX_PAGE_ENTRIES));
        enter(page);
        queue.pages.add(page);
        pageBytes += (long) page.capacity * AnswerPage.ENTRY_BYTES;
        return page;
    }

    private void enter(AnswerPage page) {
        numbered[page.number & (numbered.length - 1)] = page;
    }

    private @Nullable AnswerPage pageAt(int address) {
        int number = address >>> PLACE_BITS;
        AnswerPage page = numbered[number & (numbered.length - 1)];
        return page != null && page.number == number ? page : null;
    }
}
