package io.tidetable.kafka.sink;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.RefusedException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The page that a sink has read and not yet written. The next page is fetched while this one is written.
 * A call that throws {@link RefusedException} may be made again.
 */
final class SinkQueue {
    private static final Duration WAIT = Duration.ofSeconds(1);

    /** @param askedNanos the page's backlog is all that followed it then */
    record Held(OutputPage page, long askedNanos) {}

    private record Read(OutputCursor cursor, long askedNanos, CompletableFuture<OutputPage> page) {}

    private final SinkPages pages;
    private final PageSize pageSize;
    private @Nullable Held held;
    private Read next;

    SinkQueue(SinkPages pages, OutputCursor from, PageSize pageSize) {
        this.pages = pages;
        this.pageSize = pageSize;
        next = ask(from);
    }

    /** The first records, up to that many, as a page with a cursor of its own. It may be empty. */
    Held first(int limit) {
        if (held == null) held = take();
        return new Held(held.page.first(limit), held.askedNanos);
    }

    /** @param written what {@link #first} gave */
    void remove(OutputPage written) {
        Held whole = Objects.requireNonNull(held);
        OutputPage page = whole.page;
        List<OutputRecord> rest =
                page.records().subList(written.records().size(), page.records().size());
        held = rest.isEmpty()
                ? null
                : new Held(
                        new OutputPage(rest, Optional.empty(), page.next(), page.backlog(), page.stale()),
                        whole.askedNanos);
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
}
