package io.tidetable.core.idempotency;

import static io.tidetable.core.idempotency.IdEntries.PAGE_ENTRIES;
import static io.tidetable.core.idempotency.IdEntries.STAMP;
import static io.tidetable.core.idempotency.IdEntries.WIDTH;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SequencedCollection;
import java.util.function.Predicate;

/**
 * A partition's ids that clients made for themselves. They are many, and are hardly ever looked for, so each epoch's ids are only
 * copied to the end of a page. A page holds several epochs, since the collector's work goes by the number of objects that live for a
 * minute, and not by their size. See journal/cheap-requests.md.
 */
final class IdRuns {
    /** An id stays up to so many epochs longer than it must. */
    private static final int PAGE_EPOCHS = 16;

    /** Oldest first. None expires before the one before it. */
    private final Deque<RunPage> pages = new ArrayDeque<>(0);

    /** @param entries one epoch's, and no more than a page holds */
    void add(long[] entries, long expires, long untilMillis) {
        long stamp = entries[STAMP];
        int count = entries.length / WIDTH;
        RunPage page = pages.peekLast();
        long expiresBefore = page == null ? 0 : page.expires;
        if (page == null || page.room() < count || stamp < page.firstStamp || stamp >= page.firstStamp + PAGE_EPOCHS) {
            page = new RunPage(stamp, Math.clamp(page == null ? 0 : likelyCount(page, stamp), count, PAGE_ENTRIES));
            pages.add(page);
        }
        page.addAll(entries);
        page.expires = Math.max(expiresBefore, expires);
        page.untilMillis = Math.max(page.untilMillis, untilMillis);
    }

    /** If ids go on coming as they did since the last page began. The room at most doubles, so a short burst wastes little. */
    private static long likelyCount(IdPage last, long stamp) {
        return (long) last.count * PAGE_EPOCHS / Math.max(PAGE_EPOCHS / 2, stamp - last.firstStamp);
    }

    void dropWhile(Predicate<IdPage> over) {
        while (!pages.isEmpty() && over.test(pages.getFirst())) pages.removeFirst();
    }

    long earliestUntilMillis() {
        return pages.isEmpty() ? Long.MAX_VALUE : pages.getFirst().untilMillis;
    }

    /** Oldest first. */
    SequencedCollection<RunPage> pages() {
        return pages;
    }
}
