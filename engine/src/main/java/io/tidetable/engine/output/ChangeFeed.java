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
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.shuffle.RoundBudget;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.store.RowImage;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.catalog.UnnamedChanges;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Notes one watched table's changes on one thread, and sends them on after the last round that writes the table. Sent at once,
 * an update's change would wait in another partition for that round, and could arrive behind a later change of its key.
 */
public final class ChangeFeed {
    /** The slot of a change's key. */
    private static final int KEY = 0;
    /** The flags of a noted change: its origin is given up, the job's own steps get it, the table's copies get it, and an update made it. */
    private static final int GIVEN_UP = 1, FOR_JOB = 2, FOR_COPIES = 4, OF_UPDATE = 8;

    public final Watch watch;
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

    private List<Integer> newFields = List.of();
    private int[] named;

    private long key;
    private int keyLength;
    private boolean hasExpired;

    public ChangeFeed(Watch watch, Plan plan, Shuffle shuffle, DeadLetters letters, Activity activity) {
        this.watch = watch;
        this.shuffle = shuffle;
        this.letters = letters;
        this.activity = activity;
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

    /** Makes the fields at those positions count as having had their values before. See {@link CopyNews#newFields}. */
    void leaveOut(List<Integer> positions) {
        if (positions.equals(newFields)) return;
        newFields = positions;
        named = indexesOf(watch.copies(), copy -> copy.named() && !positions.contains(copy.position()));
    }

    /** Opens a row for a fold or an update. The key must stay where it is until {@link #written}. */
    public void opening(RowEditor row, long probe, long key, int keyLength) {
        this.key = key;
        this.keyLength = keyLength;
        row.open(probe, key, keyLength);
        before.take(row);
        hasExpired = row.showExpired(watch.sinceMillis());
        if (!hasExpired) return;
        expired.take(row);
        row.open(probe, key, keyLength);
    }

    /** Call before the row is committed. An expired row that is only read stays, and is reported when it is removed. */
    public void written(RowEditor row, Changes.Cause cause) {
        written(row, cause, FOR_JOB | FOR_COPIES);
    }

    /** As {@link #written}, for a write that is no change for the job's own steps. The table's copies still need it. */
    public void loaded(RowEditor row) {
        if (watch.publishes().isEmpty()) noteExpiry();
        else written(row, Changes.Cause.UPDATE, FOR_COPIES);
    }

    private void written(RowEditor row, Changes.Cause cause, int takers) {
        if (!row.isWritten()) return;
        noteExpiry();
        after.take(row);
        if (!after.sameAs(before)) note(cause, before, after, takers);
    }

    /** Call if the row that was opened is written over, which removes what had expired there. */
    public void noteExpiry() {
        if (hasExpired) note(Changes.Cause.EXPIRY, expired, before, FOR_JOB | FOR_COPIES);
    }

    /** Call at the end of each round. */
    public void endRound(TaskState task, int round) {
        if (round < watch.lastRound()) {
            if (noted.size() > 0) setAside();
            if (!aside.isEmpty())
                task.heldChanges
                        .computeIfAbsent(watch.table(), _ -> new ArrayList<>())
                        .addAll(aside);
        } else if (round == watch.lastRound()) {
            // They follow from no one record of the input.
            shuffle.sendFrom(task.partition.partition(), round + 1);
            for (Block held : task.heldChanges.getOrDefault(watch.table(), List.of())) send(task, held);
            for (Block part : aside) {
                shuffle.noted(-part.size());
                send(task, part);
            }
            shuffle.noted(-noted.size());
            send(task, noted);
            // A record without a key tells the followers to wait for more.
            if (task.unfinishedTables.get(watch.table())) publish(change.clear());
        }
        noted.truncate(0);
        aside.clear();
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

    private void note(Changes.Cause cause, RowImage from, RowImage to, int takers) {
        if (shuffle.overflowed() || shuffle.treatment == Origins.Treatment.MUTE) return;
        int start = noted.size();
        noted.addLong(0);
        noted.addSized(key, keyLength);
        noted.addSmall(cause.ordinal());
        noted.addSmall(from.exists() ? 1 : 0);
        noted.addSmall(to.exists() ? 1 : 0);
        boolean fills = !newFields.isEmpty() && from.exists() && to.exists();
        for (int i = 0; i < watch.copies().size(); i++) {
            Watch.Copy copy = watch.copies().get(i);
            (copy.after() || (fills && newFields.contains(copy.position())) ? to : from).addTo(noted, i);
        }
        Memory.putInt(noted.start() + start, noted.size() - start);
        int flags = (shuffle.treatment == Origins.Treatment.GIVE_UP ? GIVEN_UP : 0)
                | (to.sameAs(from, named) ? 0 : takers & FOR_JOB)
                | (to.sameAs(from, published) ? 0 : takers & FOR_COPIES)
                | (cause == Changes.Cause.UPDATE ? OF_UPDATE : 0);
        Memory.putInt(noted.start() + start + Integer.BYTES, flags);
        shuffle.noted(noted.size() - start);
        if (noted.size() >= shuffle.budget().partBytes && shuffle.budget().spills()) setAside();
    }

    private void send(TaskState task, Block changes) {
        if (shuffle.overflowed()) return;
        resumed.fill(changes.read(), 0, changes.size());
        send(task, resumed);
    }

    private void send(TaskState task, Buffer changes) {
        if (changes.size() == 0) return;
        long startNanos = System.nanoTime();
        int sent = 0;
        for (long at = changes.start(); at < changes.end() && !shuffle.overflowed(); at += Memory.getInt(at)) {
            int flags = Memory.getInt(at + Integer.BYTES);
            if ((flags & GIVEN_UP) != 0) shuffle.treatment = Origins.Treatment.GIVE_UP;
            send(task, flags, at + Long.BYTES, at + Memory.getInt(at));
            shuffle.treatment = Origins.Treatment.RUN;
            if (activity.progressAt(sent++)) shuffle.combine();
        }
        shuffle.combine();
        counter.ran(sent, System.nanoTime() - startNanos);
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
