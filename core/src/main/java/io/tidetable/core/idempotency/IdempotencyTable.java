package io.tidetable.core.idempotency;

import static io.tidetable.core.idempotency.IdEntries.DATE;
import static io.tidetable.core.idempotency.IdEntries.HIGH;
import static io.tidetable.core.idempotency.IdEntries.LIFE;
import static io.tidetable.core.idempotency.IdEntries.LOW;
import static io.tidetable.core.idempotency.IdEntries.STAMP;
import static io.tidetable.core.idempotency.IdEntries.TAG;
import static io.tidetable.core.idempotency.IdEntries.WIDTH;
import static io.tidetable.core.idempotency.IdEntries.answerAt;
import static io.tidetable.core.idempotency.IdEntries.expiresAt;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.FlatEntries;
import io.tidetable.core.message.IdLife;
import io.tidetable.core.message.LogEntry;
import io.tidetable.core.metadata.UncountedEpochs;
import io.tidetable.core.spi.engine.OffHeap;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.RowUpdateReader;
import io.tidetable.wire.frame.FingerprintPage;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * R7: the request ids that a partition has applied, with their answers. They lie in append-only pages, which expire
 * whole, so a checkpoint can read them beside the writer.
 *
 * <p>An id's life is a number of epochs, without the {@link UncountedEpochs}. Only the latest of those are known, so an id
 * also stays until batch time has gone on by as many intervals.
 *
 * <p>An epoch that has only ids which clients made for themselves puts them in {@link IdRuns}. All other ids are {@link Answers}.
 *
 * <p>An id that stands for a caller's key also goes into the {@link Fingerprints}, where it outlasts its answer.
 */
public final class IdempotencyTable {
    /** @param storedPosition as in {@link LogEntry#unapplied} */
    public record Answer(long bodyHash, long stamp, long storedPosition, long expires) {
        /**
         * Earlier releases hashed the table's number and the key too, and a retry may cross the upgrade. It may also cross a
         * restore, which gives the table another number. The id holds the table's name, so trying other numbers cannot match another table.
         */
        public boolean isFor(byte[] body, int tables) {
            if (bodyHash == IdempotencyTable.bodyHash(body)) return true;
            ByteBuffer renumbered = ByteBuffer.wrap(body.clone());
            // A backup's cluster may have had replaced tables, which this one lacks.
            for (int table = 0; table < 2 * tables; table++)
                if (hasFormerHashOf(renumbered.putInt(0, table).array())) return true;
            return false;
        }

        private boolean hasFormerHashOf(byte[] body) {
            return bodyHash == Partitioning.hash(body, 0, body.length)
                    || (RowUpdate.isPlainDelete(body) && bodyHash == Partitioning.hash(body, 0, Integer.BYTES));
        }

        public boolean applied() {
            return storedPosition >= 0;
        }

        public long position() {
            return applied() ? storedPosition : ~storedPosition;
        }
    }

    /** How fast batch time runs at most, against real time. */
    static final double BATCH_TIME_PACE = 1 + 1.0 / Restoring.GAIN_DIVISOR;

    /** So many new ids have their cache misses overlap. */
    private static final int STRIDE = 16;

    private final double intervalMillis;
    private final Fingerprints fingerprints;
    private final Answers answers;
    private final IdRuns runs = new IdRuns();

    /** No page expires until this batch time has passed, so most commits look at none. */
    private long earliestUntilMillis = Long.MAX_VALUE;

    @SuppressWarnings("UnusedVariable") // Keeps the loads from being optimised away.
    private long sink;

    /** The newest stamp of a caller's key whose page has expired. */
    private long keysExpiredThrough;

    /** No caller's key whose answer has expired carries a later time than this, unless it is an early key. It is never 0. */
    private volatile long unansweredMillis = 1;

    /** Whether the fingerprints have changed in another way than by an id, since the last base checkpoint began. */
    private boolean baseDue;

    /** The range of the stray keys that have gone from memory since the last base checkpoint began, which may still hold them. */
    private long straysInBase = RowTag.NONE;

    public IdempotencyTable(long intervalNanos, OffHeap forAnswers, OffHeap forFingerprints) {
        intervalMillis = intervalNanos / 1e6 * BATCH_TIME_PACE;
        answers = new Answers(forAnswers);
        fingerprints = new Fingerprints(forFingerprints);
    }

    /** The memory that its {@link Answers} take. */
    public long answerBytes() {
        return answers.bytes();
    }

    /** Frees its memory, but for the pages that a slice holds. It has no writer afterwards. */
    public void close() {
        answers.clear();
        fingerprints.close();
    }

    public Fingerprints fingerprints() {
        return fingerprints;
    }

    /**
     * Each used key that was made after this time has its answer here, or is an early key. The clock that dated a key may be ahead, so
     * the key may have been used before its date. At least half of the lifetime is left for new keys to arrive in. The setting may have
     * been lower when a key was used, so this also goes by the answers that have really expired.
     */
    public long answersSinceMillis(Context context) {
        long nowMillis = context.state().committedMillis();
        long bySetting = nowMillis
                - Math.min(context.tuning().keyLifetime().toMillis(), 1000 * Fingerprints.NEW_KEY_SECONDS)
                + clockLeadMillis(context);
        return Math.max(bySetting, Math.min(unansweredMillis, nowMillis - 1));
    }

    /** By how much the clock that dates a key may be ahead. */
    public static long clockLeadMillis(Context context) {
        return clockLeadMillis(context.tuning().keyLifetime().toMillis());
    }

    private static long clockLeadMillis(long lifetimeMillis) {
        return Math.min(1000 * Fingerprints.CLOCK_LEAD_SECONDS, lifetimeMillis / 2);
    }

    private void mayLackAnswersUpTo(long madeMillis) {
        long before = unansweredMillis;
        unansweredMillis = Math.max(before, madeMillis);
    }

    /** A caller's key that was made after this time is recognised if it was used. It is 0 if no key has been forgotten. */
    public long knownSinceMillis(Context context) {
        return withAnswers(fingerprints.knownSinceMillis(), context);
    }

    /** The same for the keys of the update's row, which an erasure may have dropped. */
    public long knownSinceMillis(RowUpdateReader update, Context context) {
        return withAnswers(fingerprintsSinceMillis(update, context), context);
    }

    /** A key of the update's row that was made after this time has its fingerprint if it was used. It is 0 if none is missing. */
    public long fingerprintsSinceMillis(RowUpdateReader update, Context context) {
        if (!fingerprints.hasErasureMarks()) return fingerprints.knownSinceMillis();
        return Math.max(
                fingerprints.knownSinceMillis(
                        RowTag.of(update, context.state().job().catalog())),
                fingerprints.knownSinceMillis(RowTag.inAnyTable(update.keyHash())));
    }

    /** Whether an erasure has dropped a key that 0.7.0 took for the update's row. Such a key may carry any time. */
    public boolean hasLostUndatedKey(RowUpdateReader update, Context context) {
        return fingerprints.hasErasureMarks()
                && (fingerprints.hasLostUndatedKey(RowTag.inAnyTable(update.keyHash()))
                        || fingerprints.hasLostUndatedKey(
                                RowTag.of(update, context.state().job().catalog())));
    }

    /** Whether an erasure may have dropped that fingerprint of a key of the update's row. */
    public boolean mayHaveErased(long fingerprint, RowUpdateReader update, Context context) {
        return fingerprints.hasErasureMarks()
                && (fingerprints.mayHaveErased(fingerprint, RowTag.inAnyTable(update.keyHash()))
                        || fingerprints.mayHaveErased(
                                fingerprint,
                                RowTag.of(update, context.state().job().catalog())));
    }

    /** Whether the update's row may have been erased, and keys have been forgotten that may have been its own. */
    public boolean mayHaveForgottenErasedKey(RowUpdateReader update, Context context) {
        return fingerprints.hasErasureMarks()
                && fingerprints.knownSinceMillis() > 0
                && (fingerprints.isMarked(RowTag.inAnyTable(update.keyHash()))
                        || fingerprints.isMarked(
                                RowTag.of(update, context.state().job().catalog())));
    }

    private long withAnswers(long since, Context context) {
        return since == 0 ? 0 : Math.min(since, answersSinceMillis(context));
    }

    /**
     * An update is known by what it does to its row. A checkpoint may keep the hash long after an erasure, and one of the key
     * would confirm a guess of it. Two rows never share a request id, so nothing is lost.
     */
    public static long bodyHash(byte[] body) {
        return new RowUpdateReader().open(body).changeHash();
    }

    /**
     * An epoch's updates in the idempotency table's own form, with its batch time. Any thread may make it, and adding it is quick.
     *
     * @param restored the {@link FingerprintPage}s that it has brought from a backup
     * @param erased the {@link RowTag}s of the rows that it has erased
     * @param erasedUndated the tags of the keys that 0.7.0 took for those rows
     * @param runExpires the latest expiry if the ids can be kept as one run, or else 0
     */
    public record Applied(
            long[] entries,
            long timeMillis,
            List<byte[]> restored,
            List<Long> erased,
            List<Long> erasedUndated,
            long runExpires) {
        public static Applied of(List<LogEntry> updates, long timeMillis, Catalog catalog) {
            return IdEntries.of(FlatEntries.of(updates), timeMillis, catalog);
        }
    }

    public void add(Applied applied) {
        if (applied.runExpires > 0) {
            addRun(applied);
            return;
        }
        for (int at = 0; at < applied.entries.length; at += WIDTH) {
            prefetch(applied.entries, at);
            long life = expiresAt(applied.entries, at) - applied.entries[at + STAMP];
            add(applied.entries, at, applied.timeMillis + (long) Math.ceil(life * intervalMillis), applied.timeMillis);
        }
        for (byte[] page : applied.restored) {
            fingerprints.restore(page);
            // A backup does not say for how long its cluster kept answers.
            mayLackAnswersUpTo(applied.timeMillis);
            baseDue = true;
        }
        if (!applied.erased.isEmpty()) erase(applied.erased, applied.erasedUndated);
    }

    private void addRun(Applied applied) {
        long life = applied.runExpires - applied.entries[STAMP];
        long untilMillis = applied.timeMillis + (long) Math.ceil(life * intervalMillis);
        runs.add(applied.entries, applied.runExpires, untilMillis);
        earliestUntilMillis = Math.min(earliestUntilMillis, untilMillis);
    }

    /** At the start of each stride, loads the slots of all its ids. */
    private void prefetch(long[] source, int from) {
        if (from % (STRIDE * WIDTH) != 0) return;
        long sum = 0;
        for (int at = from; at < Math.min(source.length, from + STRIDE * WIDTH); at += WIDTH)
            sum += load(Fingerprints.of(source[at + HIGH], source[at + LOW]));
        sink += sum;
    }

    /** @param usedMillis the date for its fingerprint */
    private void add(long[] source, int at, long untilMillis, long usedMillis) {
        long fingerprint = Fingerprints.of(source[at + HIGH], source[at + LOW]);
        AnswerPage page = answers.add(source, at, fingerprint);
        page.untilMillis = Math.max(page.untilMillis, untilMillis);
        earliestUntilMillis = Math.min(earliestUntilMillis, untilMillis);
        long tag = source[at + TAG];
        if (tag == RowTag.NONE) return;
        long lifeMillis = (long) ((expiresAt(source, at) - source[at + STAMP]) * intervalMillis);
        page.latestKeyMillis = Math.max(page.latestKeyMillis, untilMillis - lifeMillis + clockLeadMillis(lifeMillis));
        if (RowTag.isErased(tag)) return;
        long earlyMillis = 1000 * IdLife.earlySeconds(source[at + LIFE]);
        if (earlyMillis > 0) fingerprints.add(fingerprint, earlyMillis, RowTag.early(tag));
        else fingerprints.add(fingerprint, usedMillis, tag);
    }

    /** Drops the fingerprints of those rows. Their ids stay for their life, under a tag from which a load makes no fingerprint. */
    private void erase(List<Long> tags, List<Long> undatedTags) {
        LongPredicate isUndated = among(undatedTags);
        LongPredicate isErased = among(tags).or(isUndated);
        straysInBase = strays();
        fingerprints.forget(isErased, isUndated);
        fingerprints.markIfAnyIsForgotten(tags);
        answers.pages().forEach(page -> page.erase(isErased));
        baseDue = true;
    }

    private static LongPredicate among(List<Long> tags) {
        long[] sorted = tags.stream().mapToLong(Long::longValue).sorted().toArray();
        return tag -> Arrays.binarySearch(sorted, tag) >= 0;
    }

    /** A {@link RowTag} whose range covers the rows of all stray keys here, or {@link RowTag#NONE}. */
    public long strays() {
        return answers.pages()
                .mapToLong(page -> page.strays)
                .reduce(RowTag.widen(straysInBase, fingerprints.strays()), RowTag::widen);
    }

    /** The stamp of the oldest id that it holds of an erased row, or the largest long. */
    public long oldestErasedStamp() {
        return answers.pages().mapToLong(page -> page.oldestErasedStamp).min().orElse(Long.MAX_VALUE);
    }

    /** The batch time until which it holds such an id at least, or 0. */
    public long erasedUntilMillis() {
        return answers.pages()
                .filter(page -> page.oldestErasedStamp != Long.MAX_VALUE)
                .mapToLong(page -> page.untilMillis)
                .max()
                .orElse(0);
    }

    /** A delta has no fingerprints, since a load makes them from its ids. So it will do only while it lacks no id. */
    public boolean needsBase(long deltaFrom) {
        return baseDue || keysExpiredThrough > deltaFrom;
    }

    public void baseBegins() {
        baseDue = false;
        straysInBase = RowTag.NONE;
    }

    /** @param leastExpiry the id cannot have been logged with an earlier expiry, so older pages are passed over */
    public @Nullable Answer find(long high, long low, long leastExpiry) {
        for (RunPage run : runs.pages().reversed()) {
            if (run.expires < leastExpiry) break;
            int at = run.find(high, low);
            if (at >= 0) return answerAt(run.entries, at);
        }
        return answers.find(high, low, leastExpiry);
    }

    /** The same for an id that stands for a caller's key. */
    public @Nullable Answer findKey(long high, long low) {
        return answers.find(high, low, 0);
    }

    /** Brings the slots of a key's answer and fingerprint into the cache. The caller must make some use of the result. */
    public long load(long fingerprint) {
        return answers.load(fingerprint) + fingerprints.load(fingerprint);
    }

    /** The same for an id that is only looked for among the answers. */
    public long loadAnswer(long fingerprint) {
        return answers.load(fingerprint);
    }

    public void expire(long committed, long timeMillis, UncountedEpochs uncounted) {
        if (earliestUntilMillis >= timeMillis) return;
        Predicate<IdPage> over =
                page -> page.untilMillis < timeMillis && uncounted.lapsed(page.firstStamp, page.expires, committed);
        answers.dropWhile(over, page -> {
            keysExpiredThrough = Math.max(keysExpiredThrough, page.lastKeyStamp);
            mayLackAnswersUpTo(page.latestKeyMillis);
            straysInBase = RowTag.widen(straysInBase, page.strays);
        });
        runs.dropWhile(over);
        earliestUntilMillis = Math.min(answers.earliestUntilMillis(), runs.earliestUntilMillis());
    }

    /** Slices of the pages that have an id with a later stamp than that. The caller must close them. */
    public List<IdSlice> slicesAfter(long stamp) {
        return Stream.concat(answers.pages(), runs.pages().stream())
                .filter(page -> page.lastStamp > stamp)
                .map(IdSlice::new)
                .toList();
    }

    /** The entry with which the ids of a checkpoint begin. Its second word is {@link #unansweredMillis}. */
    public byte[] opening() {
        return IdEntries.dateEntry(0, unansweredMillis);
    }

    /** Takes the ids of a checkpoint's first chunk. One of 0.7.0 or before has no {@link #opening}, so it may lack the answer of any earlier key. */
    public void restoreOpening(byte[] encoded, long nowMillis) {
        LongBuffer first = ByteBuffer.wrap(encoded).asLongBuffer();
        boolean isOpening = first.hasRemaining() && first.get(STAMP) == DATE && first.get(LOW) != 0;
        mayLackAnswersUpTo(isOpening ? first.get(LOW) : nowMillis);
    }

    /** Adds the ids of a checkpoint, after its fingerprints. Their exact dates are not known, so they get later ones. */
    public void restore(byte[] encoded) {
        restore(encoded, false, 0);
    }

    /** The same for a checkpoint of 0.6.0 or an earlier release, which has no tags, and had forgotten all older keys. */
    public void restoreReleased(byte[] encoded, long nowMillis) {
        fingerprints.restore(FingerprintPage.forgottenUpTo(nowMillis));
        restore(encoded, true, nowMillis);
    }

    private void restore(byte[] encoded, boolean untagged, long leastMillis) {
        long[] entry = new long[WIDTH];
        long untilMillis = 0;
        for (LongBuffer in = ByteBuffer.wrap(encoded).asLongBuffer(); in.hasRemaining(); ) {
            in.get(entry, 0, untagged ? TAG : WIDTH);
            if (entry[STAMP] == DATE) {
                untilMillis = entry[0];
                continue;
            }
            if (untagged)
                entry[TAG] = IdEntries.mayBeCallersKey(entry[STAMP], entry[LIFE]) ? RowTag.UNKNOWN : RowTag.NONE;
            add(entry, 0, untilMillis, Math.max(untilMillis, leastMillis));
        }
    }
}
