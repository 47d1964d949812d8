package io.tidetable.kafka;

import io.tidetable.client.OutputPage;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves records from a {@link SinkQueue} into {@link SinkTransactions}, a page a step. It stops at a record that the brokers
 * refuse until they take it or the output drops it, so an operator has all of the output's time.
 */
final class SinkPump {
    private static final Logger LOG = LoggerFactory.getLogger(SinkPump.class);

    /** Kafka forgets a group's offset a week after its last commit, so a quiet sink commits it again. */
    private static final Duration RENEWAL = Duration.ofMinutes(10);

    private final SinkTransactions transactions;
    private final SinkQueue queue;
    private final PageSize pageSize;
    private final SinkBacklog backlog;
    private SinkProgress progress;
    private long writtenNanos = System.nanoTime() - RENEWAL.toNanos();

    /** Whether the first record of the queue has been refused. */
    private boolean stopped;

    SinkPump(
            SinkTransactions transactions,
            SinkProgress from,
            SinkPages pages,
            PageSize pageSize,
            SinkBacklog backlog,
            Spill spill) {
        this.transactions = transactions;
        this.queue = new SinkQueue(pages, from.cursor(), pageSize, spill);
        this.pageSize = pageSize;
        this.backlog = backlog;
        progress = from;
        backlog.moved(from);
    }

    /** Returns what stops the sink, if the brokers refuse the next record. */
    Optional<String> step() {
        SinkQueue.Held next = queue.first(stopped ? 1 : pageSize.records());
        OutputPage page = next.page();
        boolean due = System.nanoTime() - writtenNanos >= RENEWAL.toNanos()
                || page.next().cluster() != progress.cursor().cluster();
        if (!due && page.records().isEmpty() && page.missed().isEmpty()) queue.remove(page);
        else {
            long beganNanos = System.nanoTime();
            Optional<SinkTransactions.Refusal> refusal = write(page);
            if (refusal.isPresent()) return onRefused(refusal.get());
            pageSize.onWritten(
                    page.records().size(), page.backlog() > 0, Duration.ofNanos(System.nanoTime() - beganNanos));
        }
        if (page.backlog() == 0) backlog.caughtUpWith(next.askedNanos());
        return Optional.empty();
    }

    /** Whether the record that stops the sink is still kept, so that a pause loses nothing. */
    boolean mayPause() {
        queue.readAhead();
        return !queue.firstIsDropped();
    }

    private Optional<String> onRefused(SinkTransactions.Refusal refusal) {
        if (refusal.index() > 0) {
            Optional<SinkTransactions.Refusal> earlier =
                    write(queue.first(refusal.index()).page());
            if (earlier.isPresent()) return onRefused(earlier.get());
        }
        stopped = true;
        OutputPage alone = queue.first(1).page();
        String what = "a record of epoch %d is refused: %s"
                .formatted(
                        alone.records().getFirst().epoch(),
                        transactions.settings().explain(refusal.cause()));
        if (mayPause()) return Optional.of(what + " The sink waits until it is taken, or the output drops it");
        LOG.error("{} goes on, since the output has dropped it, though {}", transactions.settings(), what);
        moveOn(alone, transactions.save(progress.after(alone, 1)));
        return Optional.empty();
    }

    private Optional<SinkTransactions.Refusal> write(OutputPage page) {
        SinkProgress after = progress.after(page, 0);
        Optional<SinkTransactions.Refusal> refusal = transactions.write(page.records(), after);
        if (refusal.isEmpty()) moveOn(page, after);
        return refusal;
    }

    private void moveOn(OutputPage page, SinkProgress after) {
        page.missed()
                .ifPresent(
                        gap -> LOG.error("{} has missed {}, which are no longer kept", transactions.settings(), gap));
        queue.remove(page);
        progress = after;
        writtenNanos = System.nanoTime();
        stopped = false;
        backlog.moved(after);
    }
}
