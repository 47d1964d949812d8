package io.tidetable.kafka.sink;

import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves records from a {@link SinkQueue} into {@link SinkTransactions}, a page a step. A record that the brokers
 * refuse for good becomes a dead letter, and the sink goes on behind it.
 */
final class SinkPump {
    private static final Logger LOG = LoggerFactory.getLogger(SinkPump.class);

    /** Kafka forgets a group's offset a week after its last commit, so a quiet sink commits it again. */
    private static final Duration RENEWAL = Duration.ofMinutes(10);

    private final SinkTransactions transactions;
    private final Supplier<String> topicId;
    private final SinkQueue queue;
    private final PageSize pageSize;
    private final SinkBacklog backlog;
    private final Refusals refusals;
    private final EarlierLetters earlierLetters;
    private SinkProgress progress;
    private @Nullable Refused unkept;
    private String undeletedLetter;
    private boolean hasLeftBackup;
    private long writtenNanos = System.nanoTime() - RENEWAL.toNanos();

    /** A record whose letter may or may not have committed. It must not be offered to the brokers again. */
    private record Refused(OutputPage alone, String topicId, String cause) {}

    /** Takes the records that the brokers refuse. */
    interface Refusals {
        /**
         * Returns once the record is safe. A call that has failed may be repeated, and makes no second letter.
         *
         * @param alone a page with just that record
         * @param topicId each topic that refuses the record needs a letter of its own
         */
        void keep(OutputPage alone, String topicId, String cause);

        /** An epoch by which every letter had committed that this writer or an earlier one has made so far. */
        long epoch();

        /** Returns once the dead letter with that key is deleted. It may be gone already. */
        void delete(String letter);
    }

    /** @param topicId asks the brokers, since the topic may be made anew under a running writer */
    SinkPump(
            SinkTransactions transactions,
            Supplier<String> topicId,
            SinkProgress from,
            SinkPages pages,
            PageSize pageSize,
            SinkBacklog backlog,
            Refusals refusals,
            EarlierLetters earlierLetters) {
        this.earlierLetters = earlierLetters;
        this.refusals = refusals;
        this.topicId = topicId;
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
        SinkProgress after = progress.afterResending(letter, record);
        if (transactions.write(List.of(record), after).isPresent()) return;
        progress = after;
        backlog.moved(after);
        undeletedLetter = letter;
        forgetResent();
    }

    /** Tests a letter's cause for whether this sink's topic made the letter. Another topic may have had the record from the output. */
    Predicate<String> ownRefusals() {
        return refusalsOf(transactions.settings().topic(), topicId.get());
    }

    static Predicate<String> refusalsOf(String topicName, String id) {
        String topic = "topic " + topicName;
        // The letters of 0.7.0 name no id.
        return cause -> cause.startsWith(topic + " refused ") || cause.startsWith(topic + " (id " + id + ") refused ");
    }

    /** A resend must wait for this. It deletes the letter, and a successor would then write the record from the output too. */
    boolean hasPassedItsLetters() {
        return !earlierLetters.anyIsAheadOf(progress.cursor());
    }

    void forgetResent() {
        if (!undeletedLetter.isEmpty()) refusals.delete(undeletedLetter);
        undeletedLetter = "";
    }

    void step() {
        forgetResent();
        keepRefused();
        SinkQueue.Held next = queue.first(pageSize.records());
        OutputPage page = next.page();
        boolean due = System.nanoTime() - writtenNanos >= RENEWAL.toNanos()
                || page.next().cluster() != progress.cursor().cluster();
        if (!due && page.records().isEmpty() && page.missed().isEmpty()) queue.remove(page);
        else {
            if (!hasLeftBackup && !page.records().isEmpty()) hasLeftBackup = transactions.leaveBackup(page.next());
            long beganNanos = System.nanoTime();
            if (!write(page)) return;
            pageSize.onWritten(
                    page.records().size(), page.backlog() > 0, Duration.ofNanos(System.nanoTime() - beganNanos));
        }
        if (page.backlog() == 0) backlog.caughtUpWith(next.askedNanos());
    }

    /**
     * Whether the whole page was written. If not, the sink has moved on by a part of it. A broker refuses a whole batch for one
     * record, so a record counts as refused only once it has been sent alone.
     */
    private boolean write(OutputPage page) {
        OptionalInt withLetter = earlierLetters.firstIn(page);
        if (withLetter.isPresent()) {
            if (withLetter.getAsInt() == 0) passOver(page.first(1));
            else write(page.first(withLetter.getAsInt()));
            return false;
        }
        SinkProgress after = progress.after(page);
        SinkTransactions.Refusal refusal =
                transactions.write(page.records(), after).orElse(null);
        if (refusal == null) moveOn(page, after);
        else if (page.records().size() > 1) write(page.first(Math.max(1, refusal.index())));
        else {
            String id = topicId.get();
            String why = transactions.settings().explain(refusal.cause());
            unkept = new Refused(
                    page,
                    id,
                    LetterCause.of(transactions.settings().topic(), id, page, why)
                            .text());
            keepRefused();
        }
        return refusal == null;
    }

    private void keepRefused() {
        Refused refused = unkept;
        if (refused == null) return;
        refusals.keep(refused.alone, refused.topicId, refused.cause);
        LOG.error("{} has made a dead letter, since {}", transactions.settings(), refused.cause);
        passOver(refused.alone);
        unkept = null;
    }

    /** @param alone a page with just one record, which has its letter */
    private void passOver(OutputPage alone) {
        moveOn(
                alone,
                transactions.save(
                        progress.after(alone).withLetterOf(alone.records().getFirst(), refusals.epoch())));
    }

    private void moveOn(OutputPage page, SinkProgress after) {
        page.missed()
                .ifPresent(
                        gap -> LOG.error("{} has missed {}, which are no longer kept", transactions.settings(), gap));
        queue.remove(page);
        progress = after;
        writtenNanos = System.nanoTime();

        backlog.moved(after);
    }
}
