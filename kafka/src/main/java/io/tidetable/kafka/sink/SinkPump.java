package io.tidetable.kafka.sink;

import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.kafka.common.SinkSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves records from a {@link SinkQueue} into {@link SinkTransactions}, a page a step. It passes no record that Kafka has not
 * committed: it waits at one that the brokers refuse, until they take it or an operator gives it up.
 */
final class SinkPump {
    /** The step has stopped before a record that the brokers refuse. The next step offers that record again. */
    @SuppressWarnings("serial")
    static final class RecordRefused extends RuntimeException {
        RecordRefused(String message) {
            super(message);
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(SinkPump.class);

    /** Kafka forgets a group's offset a week after its last commit, so a quiet sink commits it again. */
    private static final Duration RENEWAL = Duration.ofMinutes(10);

    private final SinkTransactions transactions;
    private final SinkQueue queue;
    private final PageSize pageSize;
    private final SinkBacklog backlog;
    private final Letters letters;
    private SinkProgress progress;
    private String undeletedLetter;
    private boolean hasLeftBackup;
    private boolean hasCaughtUp;
    private long writtenNanos = System.nanoTime() - RENEWAL.toNanos();

    /**
     * The stored dead letters of refused records. Their sink may have stopped before its cursor passed such a record.
     *
     * @param byPlace the keys of those that this topic has refused
     * @param delete returns once the letter with that key is deleted. It may be gone already.
     */
    record Letters(Map<RecordPlace, String> byPlace, Consumer<String> delete) {}

    SinkPump(
            SinkTransactions transactions,
            SinkProgress from,
            SinkPages pages,
            PageSize pageSize,
            SinkBacklog backlog,
            Letters letters) {
        this.letters = letters;
        this.transactions = transactions;
        this.queue = new SinkQueue(pages, from.cursor(), pageSize);
        this.pageSize = pageSize;
        this.backlog = backlog;
        progress = from;
        undeletedLetter = from.resentLetter();
        backlog.moved(from);
    }

    /** Writes a dead letter's record, and then deletes the letter. The transaction names the letter, so a successor completes that. */
    void resend(String letter, OutputRecord record) {
        SinkProgress after = progress.withOneFound().ending(letter);
        if (transactions.write(List.of(record), after).isEmpty()) moveOn(after);
    }

    /** A resend must wait for this. Until then, a letter's record may still come from the output. */
    boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    void forgetResent() {
        if (!undeletedLetter.isEmpty()) letters.delete.accept(undeletedLetter);
        undeletedLetter = "";
    }

    /** @throws RecordRefused with the advice for the operator */
    void step() {
        forgetResent();
        SinkQueue.Held next = queue.first(pageSize.records());
        OutputPage page = next.page();
        boolean isInherited = transactions.isInherited(progress.cursor());
        boolean due = System.nanoTime() - writtenNanos >= RENEWAL.toNanos()
                || page.next().cluster() != progress.cursor().cluster();
        if (!due && page.records().isEmpty() && page.missed().isEmpty()) queue.remove(page);
        else {
            if (!hasLeftBackup && !page.records().isEmpty())
                hasLeftBackup = transactions.leaveBackup(progress.after(page));
            long beganNanos = System.nanoTime();
            if (!write(page)) return;
            pageSize.onWritten(
                    page.records().size(), page.backlog() > 0, Duration.ofNanos(System.nanoTime() - beganNanos));
        }
        if (page.backlog() > 0) return;
        backlog.caughtUpWith(next.askedNanos());
        hasCaughtUp |= !isInherited;
    }

    /**
     * Whether the whole page was written. If not, the sink has moved on by a part of it. A broker refuses a whole batch for one
     * record, so a record counts as refused only once it has been sent alone.
     */
    private boolean write(OutputPage page) {
        SinkProgress after = progress.after(page);
        List<RecordPlace> places = letters.byPlace.isEmpty() ? List.of() : RecordPlace.of(page);
        for (int i = 0; i < places.size(); i++) {
            String letter = letters.byPlace.get(places.get(i));
            if (letter == null) continue;
            // A transaction names one letter.
            if (i + 1 < places.size()) return writePart(page, i + 1);
            after = after.ending(letter);
        }
        SinkTransactions.Refusal refusal =
                transactions.write(page.records(), after).orElse(null);
        if (refusal == null) pass(page, after);
        else if (page.records().size() > 1) return writePart(page, Math.max(1, refusal.index()));
        else skipOrWait(page, refusal);
        return refusal == null;
    }

    private boolean writePart(OutputPage page, int records) {
        var _ = write(page.first(records));
        return false;
    }

    private void skipOrWait(OutputPage alone, SinkTransactions.Refusal refusal) {
        SinkSettings settings = transactions.settings();
        RecordPlace place = RecordPlace.of(alone).getFirst();
        String record = "record %s of epoch %s"
                .formatted(place, alone.records().getFirst().epoch());
        if (!settings.skip().equals(place.toString())) {
            // Each try is aborted, and the topic's log would keep all that was sent behind the record.
            pageSize.onFailed();
            throw new RecordRefused(
                    "Kafka refuses %s, and the sink waits there: %s To go on, raise that limit. Or give that one record up: deploy with %s=%s"
                            .formatted(
                                    record,
                                    settings.explain(refusal.cause()).replaceFirst("\\.?$", "."),
                                    settings.skipParameter(),
                                    place));
        }
        pass(alone, transactions.save(progress.after(alone).withOneMissed()));
        LOG.error("{} has given up {}, as {} says", settings, record, settings.skipParameter());
    }

    private void pass(OutputPage page, SinkProgress after) {
        page.missed()
                .ifPresent(
                        gap -> LOG.error("{} has missed {}, which are no longer kept", transactions.settings(), gap));
        queue.remove(page);
        moveOn(after);
    }

    private void moveOn(SinkProgress after) {
        progress = after;
        writtenNanos = System.nanoTime();
        backlog.moved(after);
        undeletedLetter = after.resentLetter();
        forgetResent();
    }
}
