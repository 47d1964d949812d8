package io.tidetable.kafka;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.RefusedException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The pages that a sink has read and not yet written. That is mostly one, and the next is fetched while it is written.
 * A call that throws {@link RefusedException} may be made again.
 */
final class SinkQueue {
    private static final Duration WAIT = Duration.ofSeconds(1);

    /** The most that is held on the heap, give or take a page. */
    private static final long AHEAD_BYTES = 32 << 20;

    /** About what the objects of a record take. */
    private static final int RECORD_OVERHEAD_BYTES = 80;

    /** @param askedNanos the page's backlog is all that followed it then */
    record Held(OutputPage page, long askedNanos) {}

    private record Read(OutputCursor cursor, long askedNanos, CompletableFuture<OutputPage> page) {}

    private record Spilled(Supplier<OutputPage> page, long askedNanos) {}

    private final SinkPages pages;
    private final PageSize pageSize;
    private final Deque<Held> held = new ArrayDeque<>();
    private final Spill spill;

    /** These follow the held pages. */
    private final Deque<Spilled> spilled = new ArrayDeque<>();

    private long heldBytes;

    /** Held or spilled. */
    private long readRecords;

    /** That of the last page that was read. */
    private long unreadRecords;

    private Read next;

    SinkQueue(SinkPages pages, OutputCursor from, PageSize pageSize, Spill spill) {
        this.spill = spill;
        this.pages = pages;
        this.pageSize = pageSize;
        next = ask(from);
    }

    /** The first records, up to that many, as a page with a cursor of its own. It may be empty. */
    Held first(int limit) {
        refill();
        if (held.isEmpty()) hold(take());
        Held first = held.getFirst();
        Held last = first;
        List<OutputRecord> records = new ArrayList<>();
        // A long wait leaves a small page for each epoch. With a transaction for each, the sink would lose its lead.
        for (Held each : held) {
            boolean continues = records.isEmpty()
                    || (each.page.missed().isEmpty()
                            && each.page.next().cluster() == first.page.next().cluster());
            if (!continues || records.size() >= limit) break;
            records.addAll(each.page.records());
            last = each;
            if (records.isEmpty()) break;
        }
        int count = Math.min(limit, records.size());
        OutputCursor after = last.page.next().before(records.subList(count, records.size()));
        long backlog = readRecords - count + unreadRecords;
        return new Held(
                new OutputPage(records.subList(0, count), first.page.missed(), after, backlog, last.page.stale()),
                last.askedNanos);
    }

    /** @param written what {@link #first} gave */
    void remove(OutputPage written) {
        heldBytes -= bytes(written);
        readRecords -= written.records().size();
        int left = written.records().size();
        do {
            Held first = held.removeFirst();
            OutputPage whole = first.page;
            int count = Math.min(left, whole.records().size());
            left -= count;
            List<OutputRecord> rest =
                    whole.records().subList(count, whole.records().size());
            if (!rest.isEmpty())
                held.addFirst(new Held(
                        new OutputPage(rest, Optional.empty(), whole.next(), whole.backlog(), whole.stale()),
                        first.askedNanos));
        } while (left > 0);
    }

    /** The records behind one that the brokers refuse are dropped by the output just after it. Those kept here outlast that. */
    void readAhead() {
        while (!spill.isFull() && (next.page.isDone() || unreadRecords > 0)) {
            Held read = take();
            if (read.page.records().isEmpty() && read.page.missed().isEmpty()) return;
            if (spilled.isEmpty() && heldBytes < AHEAD_BYTES) hold(read);
            else spilled.addLast(new Spilled(spill.put(read.page), read.askedNanos));
        }
    }

    private void refill() {
        while (!spilled.isEmpty() && heldBytes < AHEAD_BYTES) {
            Spilled first = spilled.removeFirst();
            hold(new Held(first.page.get(), first.askedNanos));
            if (spilled.isEmpty()) spill.close();
        }
    }

    /** Whether the output no longer keeps the first record. */
    boolean firstIsDropped() {
        OutputPage whole = held.getFirst().page;
        OutputCursor before = whole.next().before(whole.records());
        OutputPage now = Futures.await(pages.read(before, 1, Duration.ZERO));
        int shard = whole.records().getFirst().shard();
        return now.next().before(now.records()).offset(shard) > before.offset(shard);
    }

    private void hold(Held read) {
        held.addLast(read);
        heldBytes += bytes(read.page);
    }

    private Held take() {
        Read read = next;
        try {
            OutputPage page = Futures.await(read.page);
            next = ask(page.next());
            readRecords += page.records().size();
            unreadRecords = page.backlog();
            return new Held(page, read.askedNanos);
        } catch (RefusedException e) {
            next = ask(read.cursor);
            throw e;
        }
    }

    private Read ask(OutputCursor cursor) {
        return new Read(
                cursor, System.nanoTime(), pages.read(cursor, Math.max(PageSize.FIRST, pageSize.records()), WAIT));
    }

    private static long bytes(OutputPage page) {
        return page.records().stream()
                .mapToLong(record -> RECORD_OVERHEAD_BYTES + record.fields().packed().length)
                .sum();
    }
}
