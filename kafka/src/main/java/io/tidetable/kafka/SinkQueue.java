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

/**
 * The pages that a sink has read and not yet written. That is mostly one, and the next is fetched while it is written.
 * A call that throws {@link RefusedException} may be made again.
 */
final class SinkQueue {
    private static final Duration WAIT = Duration.ofSeconds(1);

    /** The most that is read ahead, give or take a page. */
    private static final long AHEAD_BYTES = 32 << 20;

    /** About what the objects of a record take. */
    private static final int RECORD_OVERHEAD_BYTES = 80;

    /** @param askedNanos the page's backlog is all that followed it then */
    record Held(OutputPage page, long askedNanos) {}

    private record Read(OutputCursor cursor, long askedNanos, CompletableFuture<OutputPage> page) {}

    private final SinkPages pages;
    private final PageSize pageSize;
    private final Deque<Held> held = new ArrayDeque<>();
    private long heldBytes;
    private long heldRecords;
    private Read next;

    SinkQueue(SinkPages pages, OutputCursor from, PageSize pageSize) {
        this.pages = pages;
        this.pageSize = pageSize;
        next = ask(from);
    }

    /** The first records, up to that many, as a page with a cursor of its own. It may be empty. */
    Held first(int limit) {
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
        long backlog = heldRecords - count + held.getLast().page.backlog();
        return new Held(
                new OutputPage(records.subList(0, count), first.page.missed(), after, backlog, last.page.stale()),
                last.askedNanos);
    }

    /** @param written what {@link #first} gave */
    void remove(OutputPage written) {
        heldBytes -= bytes(written);
        heldRecords -= written.records().size();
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

    /** The records behind one that the brokers refuse are dropped by the output just after it. Those held here outlast that. */
    void readAhead() {
        while (heldBytes < AHEAD_BYTES
                && (next.page.isDone() || held.getLast().page.backlog() > 0)) {
            Held read = take();
            if (read.page.records().isEmpty() && read.page.missed().isEmpty()) return;
            hold(read);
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
        heldRecords += read.page.records().size();
    }

    private Held take() {
        Read read = next;
        try {
            OutputPage page = Futures.await(read.page);
            next = ask(page.next());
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
