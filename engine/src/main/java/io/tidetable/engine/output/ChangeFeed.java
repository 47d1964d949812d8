package io.tidetable.engine.output;

import io.tidetable.api.Changes;
import io.tidetable.core.spi.engine.CopyNews;
import io.tidetable.core.spi.engine.Origins;
import io.tidetable.core.spi.spill.Block;
import io.tidetable.engine.deadletter.DeadLetters;
import io.tidetable.engine.flow.Pipe;
import io.tidetable.engine.flow.Shuffle;
import io.tidetable.engine.guard.Activity;
import io.tidetable.engine.guard.WorkCounts;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Varints;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.step.Step;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.shuffle.RoundBudget;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.store.RowImage;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.catalog.UnnamedChanges;
import io.tidetable.wire.derived.FillRows;
import io.tidetable.wire.derived.PastChange;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Notes one flow of a table's changes on one thread, and sends them on after the last round that writes the table. Sent at once,
 * an update's change would wait in another partition for that round, and could arrive behind a later change of its key.
 */
final class ChangeFeed {
    /** The slot of a change's key. */
    private static final int KEY = 0;
    /** The flags of a noted change: its origin is given up, the job's own steps get it, the table's copies get it, and an update made it. */
    private static final int GIVEN_UP = 1, FOR_JOB = 2, FOR_COPIES = 4, OF_UPDATE = 8;

    final Watch watch;

    private final int place;
    private final ChangeFeeds.Worker worker;
    private final @Nullable ExistingRows existing;
    private final Shuffle shuffle;
    private final DeadLetters letters;
    private final Activity activity;
    private final WorkCounts.Counter counter;
    private final Pipe.Branch next;
    private final Pipe.Branch publisher;
    private final Slots change;
    private final RowImage before;
    private final RowImage after;
    private final RowImage expired;
    private final int[] published;

    /** The packed changes of this round, each behind a header: | the size of both: 32 | its flags: 32 |. */
    private final Buffer noted = new Buffer();

    /** The changes of this round that came before those. */
    private final List<Block> aside = new ArrayList<>();

    /** Changes that were set aside, while they are sent. */
    private final Buffer resumed = new Buffer();
    /** The records of a history, while they are folded. */
    private final Buffer local = new Buffer();

    private List<Integer> newFields = List.of();
    private int[] named;

    private long key;
    private int keyLength;
    private boolean hasExpired;
    private long expiredAtMillis;
    private long epoch;
    private long timeMillis;

    /** @param place that of its watch in the plan */
    ChangeFeed(int place, ChangeFeeds.Worker worker) {
        Plan plan = worker.plan();
        this.place = place;
        this.worker = worker;
        watch = plan.watches().get(place);
        shuffle = worker.shuffle();
        letters = worker.letters();
        activity = worker.activity();
        existing =
                watch.walk().map(walk -> new ExistingRows(watch, walk, worker)).orElse(null);
        counter = activity.counts.add(watch);
        next = new Pipe(watch.change(), watch.then(), plan, shuffle).next;
        publisher = new Pipe(watch.change(), watch.publishes(), plan, shuffle).next;
        change = new Slots(watch.change());
        int[] positions = watch.copies().stream().mapToInt(Watch.Copy::position).toArray();
        before = new RowImage(positions);
        after = new RowImage(positions);
        expired = new RowImage(positions);
        named = indexesOf(watch.copies(), Watch.Copy::named);
        published = indexesOf(watch.copies(), Watch.Copy::published);
    }

    private static int[] indexesOf(List<Watch.Copy> copies, Predicate<Watch.Copy> which) {
        return IntStream.range(0, copies.size())
                .filter(i -> which.test(copies.get(i)))
                .toArray();
    }

    /** Call before a task's writes. */
    void enter(TaskState task) {
        epoch = task.epoch;
        timeMillis = task.timeMillis;
        if (watch.isOfCopy()) leaveOut(task.copies.newFields().getOrDefault(watch.table(), List.of()));
    }

    /** Makes the fields at those positions count as having had their values before. See {@link CopyNews#newFields}. */
    private void leaveOut(List<Integer> positions) {
        if (positions.equals(newFields)) return;
        newFields = positions;
        named = indexesOf(watch.copies(), copy -> copy.named() && !positions.contains(copy.position()));
    }

    /** Opens a row for a fold or an update. The key must stay where it is until {@link #written}. */
    void opening(RowEditor row, long probe, long key, int keyLength) {
        this.key = key;
        this.keyLength = keyLength;
        row.open(probe, key, keyLength);
        before.take(row);
        hasExpired = row.showExpired(watch.sinceMillis());
        if (!hasExpired) return;
        expired.take(row);
        expiredAtMillis = row.shownDeadline();
        row.open(probe, key, keyLength);
    }

    /**
     * Call before the row is committed. An expired row that is only read stays, and is reported when it is removed.
     *
     * @param account null unless a point update wrote it
     */
    void written(RowEditor row, Changes.Cause cause, @Nullable Supplier<String> account) {
        written(row, cause, account, FOR_JOB | FOR_COPIES);
    }

    /** As {@link #written}, for an import that is no change for the job's own steps. Copies, indexes and histories still need it. */
    void loaded(RowEditor row) {
        if (watch.taker() != Watch.Taker.JOB) written(row, Changes.Cause.UPDATE, null);
        else if (watch.publishes().isEmpty()) noteExpiry();
        else written(row, Changes.Cause.UPDATE, null, FOR_COPIES);
    }

    private void written(RowEditor row, Changes.Cause cause, @Nullable Supplier<String> account, int takers) {
        if (!row.isWritten()) return;
        noteExpiry();
        after.take(row);
        if (!after.sameAs(before)) note(cause, account, before, after, takers);
    }

    /** Call if the row that was opened is written over, which removes what had expired there. */
    void noteExpiry() {
        if (hasExpired) note(Changes.Cause.EXPIRY, null, expired, before, FOR_JOB | FOR_COPIES);
    }

    /** Call at the end of each round. */
    void endRound(TaskState task, int round) {
        if (round < watch.lastRound()) {
            if (noted.size() > 0) setAside();
            if (!aside.isEmpty())
                task.heldChanges.computeIfAbsent(place, _ -> new ArrayList<>()).addAll(aside);
        } else if (round == watch.lastRound()) {
            // They follow from no one record of the input.
            shuffle.sendFrom(task.partition.partition(), round + 1);
            long reached = existing == null ? FillRows.RANKS : existing.reached(task);
            for (Block held : task.heldChanges.getOrDefault(place, List.of())) send(task, held, reached);
            for (Block part : aside) {
                shuffle.noted(-part.size());
                send(task, part, reached);
            }
            shuffle.noted(-noted.size());
            send(task, noted, reached);
            if (existing != null && reached < FillRows.RANKS && !shuffle.overflowed()) walk(task, existing, reached);
            // A record without a key tells the followers to wait for more.
            if (task.unfinishedTables.get(watch.table())) publish(change.clear());
        }
        noted.truncate(0);
        aside.clear();
    }

    /** Each row is an origin of its own, and counts as imported. */
    private void walk(TaskState task, ExistingRows rows, long reached) {
        noted.truncate(0);
        rows.step(task, reached, (name, copies) -> {
            Origins.Treatment treatment =
                    task.origins == null ? Origins.Treatment.RUN : task.origins.meet(name, 0, name.length);
            if (treatment == Origins.Treatment.MUTE) return;
            int start = open(resumed.fill(name, 0, name.length), name.length);
            addCause(Changes.Cause.UPDATE, false, true);
            noted.add(copies.start(), copies.size());
            close(start, FOR_JOB, treatment);
        });
        send(task, noted, FillRows.RANKS);
    }

    /** Apart from the job's own steps, since a copy needs the change even if one of those fails or is given up. */
    private void publish(Slots record) {
        if (watch.publishes().isEmpty()) return;
        Origins.Treatment ofOrigin = shuffle.treatment;
        shuffle.treatment = Origins.Treatment.RUN;
        shuffle.mark();
        publisher.accept(record);
        shuffle.mark();
        shuffle.treatment = ofOrigin;
    }

    private void setAside() {
        RoundBudget budget = shuffle.budget();
        aside.add(budget.spills() ? budget.spill(noted.toArray()) : Block.of(noted.toArray()));
        noted.truncate(0);
    }

    private void note(Changes.Cause cause, @Nullable Supplier<String> account, RowImage from, RowImage to, int takers) {
        if (shuffle.overflowed() || shuffle.treatment == Origins.Treatment.MUTE) return;
        int start = open(key, keyLength);
        if (watch.taker() == Watch.Taker.HISTORY) addPastChange(cause, account, from, to);
        else addChange(cause, from, to);
        int flags = (to.sameAs(from, named) ? 0 : takers & FOR_JOB)
                | (to.sameAs(from, published) ? 0 : takers & FOR_COPIES)
                | (cause == Changes.Cause.UPDATE ? OF_UPDATE : 0);
        close(start, flags, shuffle.treatment);
        shuffle.noted(noted.size() - start);
        if (noted.size() >= shuffle.budget().partBytes && shuffle.budget().spills()) setAside();
    }

    /** Starts to note a change of the row with that key, and returns where the change starts. */
    private int open(long name, int length) {
        int start = noted.size();
        noted.addLong(0);
        noted.addSized(name, length);
        return start;
    }

    private void close(int start, int flags, Origins.Treatment ofOrigin) {
        boolean givenUp = ofOrigin == Origins.Treatment.GIVE_UP && watch.taker() == Watch.Taker.JOB;
        Memory.putInt(noted.start() + start, noted.size() - start);
        Memory.putInt(noted.start() + start + Integer.BYTES, flags | (givenUp ? GIVEN_UP : 0));
    }

    private void addCause(Changes.Cause cause, boolean existed, boolean exists) {
        noted.addSmall(cause.ordinal());
        noted.addSmall(existed ? 1 : 0);
        noted.addSmall(exists ? 1 : 0);
    }

    private void addChange(Changes.Cause cause, RowImage from, RowImage to) {
        addCause(cause, from.exists(), to.exists());
        boolean fills = !newFields.isEmpty() && from.exists() && to.exists();
        for (int i = 0; i < watch.copies().size(); i++) {
            Watch.Copy copy = watch.copies().get(i);
            (copy.after() || (fills && newFields.contains(copy.position())) ? to : from).addTo(noted, i);
        }
    }

    private void addPastChange(Changes.Cause cause, @Nullable Supplier<String> account, RowImage from, RowImage to) {
        List<PastChange.Value> values = new ArrayList<>(watch.copies().size());
        for (int i = 0; i < watch.copies().size(); i++)
            values.add(new PastChange.Value(watch.copies().get(i).position(), from.value(i), to.value(i)));
        PastChange.Cause kept = switch (cause) {
            case FOLD -> PastChange.Cause.FOLD;
            case UPDATE -> account == null ? PastChange.Cause.IMPORT : PastChange.Cause.UPDATE;
            case EXPIRY -> PastChange.Cause.EXPIRY;
        };
        // The row was gone from its deadline on, however much later an epoch has come to report that.
        boolean backdated = cause == Changes.Cause.EXPIRY && worker.plan().revisedRules();
        byte[] encoded = new PastChange(
                        backdated ? expiredAtMillis : timeMillis,
                        epoch,
                        kept,
                        from.exists(),
                        to.exists(),
                        account == null ? "" : account.get(),
                        values)
                .encode();
        noted.addVarint(encoded.length);
        noted.add(encoded, 0, encoded.length);
    }

    private void send(TaskState task, Block changes, long reached) {
        if (shuffle.overflowed()) return;
        resumed.fill(changes.read(), 0, changes.size());
        send(task, resumed, reached);
    }

    /** @param reached the changes of rows from this rank on are dropped */
    private void send(TaskState task, Buffer changes, long reached) {
        if (changes.size() == 0) return;
        if (watch.taker() == Watch.Taker.HISTORY) {
            foldHere(task, changes);
            return;
        }
        long startNanos = System.nanoTime();
        int sent = 0;
        for (long at = changes.start(); at < changes.end() && !shuffle.overflowed(); at += Memory.getInt(at)) {
            if (reached < FillRows.RANKS && rankOf(at + Long.BYTES) >= reached) continue;
            int flags = Memory.getInt(at + Integer.BYTES);
            if ((flags & GIVEN_UP) != 0) shuffle.treatment = Origins.Treatment.GIVE_UP;
            send(task, flags, at + Long.BYTES, at + Memory.getInt(at));
            shuffle.treatment = Origins.Treatment.RUN;
            if (activity.progressAt(sent++)) shuffle.combine();
        }
        shuffle.combine();
        counter.ran(sent, System.nanoTime() - startNanos);
    }

    private static long rankOf(long sizedKey) {
        return Integer.toUnsignedLong((int) KeyHash.of(Varints.after(sizedKey), (int) Varints.get(sizedKey)));
    }

    /** The records need no shuffle, and so no further round. As input they are in lineage, with the accounts that they name. */
    private void foldHere(TaskState task, Buffer changes) {
        int stage = ((Step.Send) watch.then().getFirst()).stage();
        local.truncate(0);
        for (long at = changes.start(); at < changes.end(); at += Memory.getInt(at)) {
            local.addVarint(stage);
            local.add(at + Long.BYTES, Memory.getInt(at) - Long.BYTES);
        }
        worker.folding().fold(task, watch.lastRound(), local);
    }

    /** R5: if a function throws on a change, the change becomes a dead letter, and the row keeps what was written. */
    private void send(TaskState task, int flags, long from, long end) {
        shuffle.mark();
        try {
            change.decodeChecked(from, end);
            activity.at(watch.expiryStage(), change, KEY);
            if ((flags & FOR_COPIES) != 0) publish(change);
            if ((flags & FOR_JOB) == 0) return;
            if ((flags & OF_UPDATE) != 0 && watch.looksUpCopy() && task.copies.updatesAreEarly())
                throw new IllegalStateException(
                        "the update was saved before the deploy, and the job's copies had not loaded yet");
            Throwable failure = shuffle.attempt(next, change);
            if (failure != null) throw failure;
        } catch (Throwable e) {
            shuffle.rollBack();
            counter.failed();
            byte[] packed = Memory.read(from, (int) (end - from));
            String name = new String(Memory.read(change.address(KEY), change.length(KEY)), StandardCharsets.UTF_8);
            String cause = "the change of key '%s': %s".formatted(name, DeadLetters.describe(e));
            shuffle.sendLetter(
                    task.partition.partition(),
                    letters.of(
                            cause,
                            UnnamedChanges.stage(watch.change().name()),
                            watch.letterSource(),
                            packed,
                            0,
                            packed.length));
        }
    }
}
