package io.tidetable.core.idempotency;

import static io.tidetable.core.idempotency.IdEntries.BODY;
import static io.tidetable.core.idempotency.IdEntries.HIGH;
import static io.tidetable.core.idempotency.IdEntries.LIFE;
import static io.tidetable.core.idempotency.IdEntries.LOW;
import static io.tidetable.core.idempotency.IdEntries.PAGE_ENTRIES;
import static io.tidetable.core.idempotency.IdEntries.POSITION;
import static io.tidetable.core.idempotency.IdEntries.SHORT_LIFE_EPOCHS;
import static io.tidetable.core.idempotency.IdEntries.STAMP;
import static io.tidetable.core.idempotency.IdEntries.TAG;
import static io.tidetable.core.idempotency.IdEntries.WIDTH;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * R7: the request ids that a partition has applied, with their answers. They lie in append-only pages, which expire
 * whole, so nothing is ever rehashed at length and a checkpoint can read them beside the writer.
 *
 * <p>An id's life is a number of epochs, without the {@link UncountedEpochs}. Only the latest of those are known, so an id
 * also stays until batch time has gone on by as many intervals.
 *
 * <p>Ids that clients made for themselves lie apart, in {@link IdRuns}.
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

    public record Entry(long high, long low, Answer answer, long rowTag) {}

    /**
     * The first entries of a page, which never change, except that an erasure may change a tag.
     *
     * @param untilMillis the batch time until which they stay at least
     */
    public record Slice(long[] entries, int count, long untilMillis) {
        /** The real time for which they must stay, from that batch time on. */
        public long millisLeft(long timeMillis) {
            return (long) ((untilMillis - timeMillis) / BATCH_TIME_PACE);
        }

        public void forEach(Consumer<Entry> visitor) {
            for (int at = 0; at < count * WIDTH; at += WIDTH)
                visitor.accept(
                        new Entry(entries[at + HIGH], entries[at + LOW], answerAt(entries, at), entries[at + TAG]));
        }

        /** The entries that were applied after that committed epoch, behind a {@link #DATE} if there are any. */
        public byte[] encode(long since) {
            int later = 0;
            for (int at = 0; at < count * WIDTH; at += WIDTH) if (entries[at + STAMP] > since) later++;
            ByteBuffer out = ByteBuffer.allocate(later == 0 ? 0 : (later + 1) * WIDTH * Long.BYTES);
            for (int at = 0; at < count * WIDTH; at += WIDTH) {
                if (entries[at + STAMP] <= since) continue;
                if (out.position() == 0) out.put(dateEntry(untilMillis, 0));
                for (int field = 0; field < WIDTH; field++) out.putLong(entries[at + field]);
            }
            return out.array();
        }
    }

    /**
     * In a checkpoint, an entry with this stamp is no id. Its first word is the batch time until which the ids behind it
     * stay. Checkpoints of earlier releases have none. The second word of a checkpoint's {@linkplain #opening first entry} is
     * {@link #unansweredMillis}, and is 0 in all others.
     */
    private static final long DATE = -1;

    /** How fast batch time runs at most, against real time. */
    private static final double BATCH_TIME_PACE = 1 + 1.0 / Restoring.GAIN_DIVISOR;

    private final double intervalMillis;
    private final Fingerprints fingerprints;
    private final List<IdPage> pages = new ArrayList<>(0);

    private final IdRuns runs = new IdRuns();

    // Long-lived keys have pages of their own, or one of them would keep a page of short-lived ids from expiring.
    private @Nullable IdPage openForShort;
    private @Nullable IdPage openForLong;

    // These let the usual look-up and commit leave all pages alone but the last.
    private @Nullable IdPage newest;
    private long expiresBeforeNewest = -1;
    private long earliestExpiry = Long.MAX_VALUE;

    /** The newest stamp of a caller's key whose page has expired. */
    private long keysExpiredThrough;

    /** No caller's key whose answer has expired carries a later time than this, unless it is an early key. It is never 0. */
    private volatile long unansweredMillis = 1;

    /** Whether the fingerprints have changed in another way than by an id, since the last base checkpoint began. */
    private boolean baseDue;

    /** The range of the stray keys that have gone from memory since the last base checkpoint began, which may still hold them. */
    private long straysInBase = RowTag.NONE;

    public IdempotencyTable(long intervalNanos, OffHeap memory) {
        intervalMillis = intervalNanos / 1e6 * BATCH_TIME_PACE;
        fingerprints = new Fingerprints(memory);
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
            long life = expiresAt(applied.entries, at) - applied.entries[at + STAMP];
            add(applied.entries, at, applied.timeMillis + (long) Math.ceil(life * intervalMillis));
            addFingerprint(applied.entries, at, applied.timeMillis);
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
        runs.add(applied.entries, applied.runExpires, applied.timeMillis + (long) Math.ceil(life * intervalMillis));
        earliestExpiry = Math.min(earliestExpiry, applied.runExpires);
    }

    private void addFingerprint(long[] source, int at, long timeMillis) {
        long tag = source[at + TAG];
        if (tag == RowTag.NONE || RowTag.isErased(tag)) return;
        long fingerprint = Fingerprints.of(source[at + HIGH], source[at + LOW]);
        long earlyMillis = 1000 * IdLife.earlySeconds(source[at + LIFE]);
        if (earlyMillis > 0) fingerprints.add(fingerprint, earlyMillis, RowTag.early(tag));
        else fingerprints.add(fingerprint, timeMillis, tag);
    }

    /** Drops the fingerprints of those rows. Their ids stay for their life, under a tag from which a load makes no fingerprint. */
    private void erase(List<Long> tags, List<Long> undatedTags) {
        LongPredicate isUndated = among(undatedTags);
        LongPredicate isErased = among(tags).or(isUndated);
        straysInBase = strays();
        fingerprints.forget(isErased, isUndated);
        for (IdPage page : pages) page.erase(isErased);
        baseDue = true;
    }

    private static LongPredicate among(List<Long> tags) {
        long[] sorted = tags.stream().mapToLong(Long::longValue).sorted().toArray();
        return tag -> Arrays.binarySearch(sorted, tag) >= 0;
    }

    /** A {@link RowTag} whose range covers the rows of all stray keys here, or {@link RowTag#NONE}. */
    public long strays() {
        return pages.stream()
                .mapToLong(page -> page.strays)
                .reduce(RowTag.widen(straysInBase, fingerprints.strays()), RowTag::widen);
    }

    /** The stamp of the oldest id that it holds of an erased row, or the largest long. */
    public long oldestErasedStamp() {
        return pages.stream().mapToLong(page -> page.oldestErasedStamp).min().orElse(Long.MAX_VALUE);
    }

    /** The batch time until which it holds such an id at least, or 0. */
    public long erasedUntilMillis() {
        return pages.stream()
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

    @SuppressWarnings("ReferenceEquality")
    private void add(long[] source, int at, long untilMillis) {
        long life = expiresAt(source, at) - source[at + STAMP];
        IdPage page = life <= SHORT_LIFE_EPOCHS ? openForShort : openForLong;
        // A page spans a third of its ids' life, so a look-up meets few pages however long keys live.
        if (page == null || page.count == PAGE_ENTRIES || source[at + STAMP] > page.firstStamp + life / 3) {
            page = new IdPage(source[at + STAMP]);
            if (life <= SHORT_LIFE_EPOCHS) openForShort = page;
            else openForLong = page;
            pages.add(page);
            earliestExpiry = Math.min(earliestExpiry, expiresAt(source, at));
        }
        if (newest != null && newest != page) expiresBeforeNewest = Math.max(expiresBeforeNewest, newest.expires);
        newest = page;
        page.add(source, at);
        page.untilMillis = Math.max(page.untilMillis, untilMillis);
        if (source[at + TAG] == RowTag.NONE) return;
        long lifeMillis = (long) (life * intervalMillis);
        page.latestKeyMillis = Math.max(page.latestKeyMillis, untilMillis - lifeMillis + clockLeadMillis(lifeMillis));
    }

    /** @param leastExpiry the id cannot have been logged with an earlier expiry, so older pages are passed over */
    public @Nullable Answer find(long high, long low, long leastExpiry) {
        for (IdPage run : runs.pages().reversed()) {
            if (run.expires < leastExpiry) break;
            int at = run.find(high, low);
            if (at >= 0) return answerAt(run.entries, at);
        }
        return findInPages(high, low, leastExpiry);
    }

    /** The same for an id that stands for a caller's key. */
    public @Nullable Answer findKey(long high, long low) {
        return findInPages(high, low, 0);
    }

    private @Nullable Answer findInPages(long high, long low, long leastExpiry) {
        if (newest == null) return null;
        for (IdPage page : expiresBeforeNewest < leastExpiry ? List.of(newest) : pages) {
            int at = page.expires < leastExpiry ? -1 : page.find(high, low);
            if (at >= 0) return answerAt(page.entries, at);
        }
        return null;
    }

    /** Brings what {@link #find} looks at first into the cache. The caller must make some use of the result. */
    public long load(long high, long low) {
        return newest == null ? 0 : newest.load(high, low);
    }

    public void expire(long committed, long timeMillis, UncountedEpochs uncounted) {
        if (earliestExpiry >= committed) return;
        Predicate<IdPage> over =
                page -> page.untilMillis < timeMillis && uncounted.lapsed(page.firstStamp, page.expires, committed);
        for (IdPage page : pages) {
            if (!over.test(page)) continue;
            keysExpiredThrough = Math.max(keysExpiredThrough, page.lastKeyStamp);
            mayLackAnswersUpTo(page.latestKeyMillis);
            straysInBase = RowTag.widen(straysInBase, page.strays);
        }
        pages.removeIf(over);
        runs.dropWhile(over);
        earliestExpiry = runs.earliestExpiry();
        for (IdPage page : pages) earliestExpiry = Math.min(earliestExpiry, page.expires);
        if (openForShort != null && over.test(openForShort)) openForShort = null;
        if (openForLong != null && over.test(openForLong)) openForLong = null;
        if (newest != null && over.test(newest)) newest = pages.isEmpty() ? null : pages.getLast();
    }

    private static Answer answerAt(long[] entries, int at) {
        return new Answer(entries[at + BODY], entries[at + STAMP], entries[at + POSITION], expiresAt(entries, at));
    }

    public List<Slice> slices() {
        return Stream.concat(pages.stream(), runs.pages().stream())
                .map(page -> new Slice(page.entries, page.count, page.untilMillis))
                .toList();
    }

    /** The entry with which the ids of a checkpoint begin. */
    public byte[] opening() {
        return dateEntry(0, unansweredMillis);
    }

    private static byte[] dateEntry(long untilMillis, long unansweredMillis) {
        return ByteBuffer.allocate(WIDTH * Long.BYTES)
                .putLong(untilMillis)
                .putLong(unansweredMillis)
                .putLong(STAMP * Long.BYTES, DATE)
                .array();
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
            add(entry, 0, untilMillis);
            addFingerprint(entry, 0, Math.max(untilMillis, leastMillis));
        }
    }
}
