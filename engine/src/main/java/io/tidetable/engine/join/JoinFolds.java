package io.tidetable.engine.join;

import static io.tidetable.engine.join.KeptRecords.NONE;

import io.tidetable.api.Context;
import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Row;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.api.Tuple;
import io.tidetable.api.Within;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.tuple.ReplacedFields;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.engine.tuple.Sums;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The three folds of a join. Each side's records come in the order of their times. A record is paired with the kept ones of the other
 * side, and is then kept for as long as a later one can still match it. So each pair is emitted once, by its later record.
 */
public final class JoinFolds {
    /** What the folds need of their {@link Context}, beyond what a job's folds get. */
    public interface Scratch {
        /** A record that only this thread's stage uses. A stage always asks for the same shape. */
        Slots spare(Shape shape);
    }

    private final class Side {
        final KeptRecords.Side kept;
        final IntegerField time;

        /** For how long after a record's time a record of the other side can match it. */
        final long reachMillis;

        private @Nullable Tagging tagging;

        Side(KeptRecords.Side kept, IntegerField time, long reachMillis) {
            this.kept = kept;
            this.time = time;
            this.reachMillis = reachMillis;
        }

        Tagging tagging() {
            return Objects.requireNonNull(tagging);
        }

        long lastMatch(long time) {
            return Sums.saturated(time, reachMillis);
        }

        /** A timer goes before the records of its time, so this is a millisecond after the last that can match. */
        long expiry(RowEditor row) {
            int oldest = records.oldest(row, kept);
            return oldest == NONE ? Long.MAX_VALUE : Sums.saturated(lastMatch(records.time(row, oldest)), 1);
        }

        Slots read(RowEditor row, int place, Context context) {
            Slots record = tagging().read(records.entry(row, place), ((Scratch) context).spare(tagging().shape));
            if (revised) ReplacedFields.check(record);
            return record;
        }
    }

    /** The fold of the right side. */
    public final class TakeRight implements KeyedFlow.Fold {
        @Override
        public void apply(Tuple record, Row row, Context context) {
            long time = record.get(right.time);
            if (revised && time < NOTICES_BELOW) noteTurnedAway(time - Long.MIN_VALUE, (RowEditor) row);
            else take(right, left, (Slots) record, (RowEditor) row, context);
        }

        /**
         * Whether this fold must hear of a record that has become a dead letter instead of being joined. It is a partner all the same,
         * so no left record that it would have met may be given out as having none.
         */
        public boolean wantsNotice() {
            return revised && emitsUnmatched;
        }

        public long timeOf(Slots record) {
            return record.get(right.time);
        }

        /** Turns a record that has only its key into such a notice. As a record of this stage, it gets into lineage. */
        public void makeNotice(Slots record, long time) {
            record.set(right.time, Long.MIN_VALUE + time);
        }
    }

    /** No record that waits has a negative time. One that is sent again may have, but none so far back. */
    private static final long NOTICES_BELOW = Long.MIN_VALUE / 2;

    public final Timer expires;

    private final KeptRecords records;
    private final Side left;
    private final Side right;
    private final KeyedFlow.Joiner joiner;
    private final boolean emitsUnmatched;
    private boolean revised;

    public JoinFolds(
            Table table,
            IntegerField leftTime,
            IntegerField rightTime,
            Within within,
            KeyedFlow.Joiner joiner,
            boolean emitsUnmatched) {
        expires = table.eventTimer("expires");
        records = new KeptRecords(table);
        left = new Side(records.left, leftTime, within.after().toMillis());
        right = new Side(records.right, rightTime, within.before().toMillis());
        this.joiner = joiner;
        this.emitsUnmatched = emitsUnmatched;
    }

    /** Call before any fold runs. */
    public void place(Shape leftInput, Shape rightInput, boolean revisedRules) {
        revised = revisedRules;
        left.tagging = new Tagging(leftInput);
        right.tagging = new Tagging(rightInput);
    }

    public void takeLeft(Tuple record, Row row, Context context) {
        take(left, right, (Slots) record, (RowEditor) row, context);
    }

    @SuppressWarnings("NullAway") // A left join's contract is a null for the missing record.
    public void expire(Tuple firing, Row editor, Context context) {
        var row = (RowEditor) editor;
        long now = firing.get(expires.time());
        while (left.expiry(row) <= now) {
            int oldest = records.oldest(row, left.kept);
            if (emitsUnmatched && !records.isMatched(row, oldest)) emit(left.read(row, oldest, context), null, context);
            records.dropOldest(row, left.kept);
        }
        while (right.expiry(row) <= now) records.dropOldest(row, right.kept);
        records.tidy(row);
        if (row.exists()) setTimer(row);
    }

    private void take(Side own, Side other, Slots record, RowEditor row, Context context) {
        long time = record.get(own.time);
        boolean matched = false;
        for (int place = records.oldest(row, other.kept); place != NONE; place = records.next(row, place)) {
            long otherTime = records.time(row, place);
            if (otherTime > own.lastMatch(time)) break;
            if (time > other.lastMatch(otherTime)) continue;
            matched = true;
            if (records.isTurnedAway(row, place)) continue;
            Slots partner = other.read(row, place, context);
            if (own == left) emit(record, partner, context);
            else emit(partner, record, context);
            records.markMatched(row, place);
        }
        byte[] entry = own.tagging().entry(record, time, matched);
        // The left records of one time go first, so only a letter that is sent again could still meet this one.
        if (revised && own == right && own.reachMillis == 0 && !records.hasRoom(row, entry)) return;
        records.add(row, own.kept, entry);
        setTimer(row);
    }

    private void noteTurnedAway(long time, RowEditor row) {
        for (int place = records.oldest(row, left.kept); place != NONE; place = records.next(row, place)) {
            long leftTime = records.time(row, place);
            if (leftTime <= right.lastMatch(time) && time <= left.lastMatch(leftTime)) records.markMatched(row, place);
        }
        if (right.reachMillis == 0) return;
        records.addTurnedAway(row, time);
        setTimer(row);
    }

    private void setTimer(RowEditor row) {
        row.setTimer(expires, Math.max(1, Math.min(left.expiry(row), right.expiry(row))));
    }

    private void emit(Tuple leftRecord, Tuple rightRecord, Context context) {
        MutableTuple joined = context.blank();
        joiner.join(leftRecord, rightRecord, joined);
        context.emit(joined);
    }
}
