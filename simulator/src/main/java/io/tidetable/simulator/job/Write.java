package io.tidetable.simulator.job;

import io.tidetable.wire.Packed;
import io.tidetable.wire.RowUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/** An update or an event, and what its sender has learned of its fate. */
public abstract sealed class Write {
    public static final long NEVER = Long.MAX_VALUE;

    public final int token;
    public final Ledger.Key key;
    public final long sentAt;
    /** An epoch that had committed before this was first sent, and so cannot hold it. */
    public final long after;

    /** When it arrived at the node that then acknowledged it. */
    public long arrivedAt = NEVER;

    public long acknowledgedAt = NEVER;
    /** Every try was refused, and the sender has given up. */
    public boolean refused;
    /** An update's stamp or an event's epoch; 0 while unknown. */
    public long epoch;

    private Write(History history, Ledger.Key key, long now) {
        this.token = history.add(this);
        this.key = key;
        this.sentAt = now;
        this.after = history.highestEpoch;
    }

    public boolean acknowledged() {
        return acknowledgedAt != NEVER;
    }

    public void acknowledge(long arrived, long now) {
        arrivedAt = Math.min(arrivedAt, arrived);
        acknowledgedAt = Math.min(acknowledgedAt, now);
    }

    @Override
    public String toString() {
        return getClass().getSimpleName() + " " + Tokens.text(token) + " to " + key + " (epoch " + epoch + ")";
    }

    /** A change to a row's chain. */
    public static final class Update extends Write {
        public enum Kind {
            SET,
            ADD,
            DELETE
        }

        public final Kind kind;
        public final long value;
        public long position;

        /** The count that the row must have for this to apply, if it is conditional. */
        public OptionalLong onlyIfCount = OptionalLong.empty();

        /** The verdict that a conditional update's sender got. */
        public boolean applied = true;

        public Update(History history, Ledger.Key key, long now, Kind kind, long value) {
            super(history, key, now);
            this.kind = kind;
            this.value = value;
        }

        public byte[] body() {
            var edit = new RowUpdate.Edit(Ledger.CHAIN, kind == Kind.ADD, Ledger.varint(Packed.zigzag(value)));
            boolean delete = kind == Kind.DELETE;
            List<RowUpdate.Edit> edits = new ArrayList<>();
            onlyIfCount.ifPresent(
                    count -> edits.add(RowUpdate.Edit.condition(Ledger.COUNT, Ledger.varint(Packed.zigzag(count)))));
            if (!delete) edits.add(edit);
            return RowUpdate.CODEC.encode(new RowUpdate(key.table(), key.bytes(), delete, edits));
        }
    }

    /** A move of an amount from the account that is its key. */
    public static final class Event extends Write {
        public record Place(String stream, long offset) {}

        public final Place place;
        public final Ledger.Key target;
        public final long amount;
        public int tries;

        /** P6: whether its producer was known to the cluster when it was given the event. */
        public boolean countsAtOnce;

        /** For one that counts at once: when the nodes that then knew its producer last asked it for a report, in the whole run. */
        public LongSupplier lastAskedAt = () -> sentAt;

        public Event(History history, Ledger.Key account, long now, Place place, Ledger.Key target, long amount) {
            super(history, account, now);
            this.place = place;
            this.target = target;
            this.amount = amount;
        }

        public Ledger.Key receipt() {
            return new Ledger.Key(Ledger.RECEIPTS, Tokens.text(token));
        }

        public byte[] packed() {
            // Its time lies up to 250 ms before it was sent, so that streams are out of order.
            long timeMillis = 1000 + sentAt / 1_000_000 - token * 97L % 250;
            return Ledger.event(Tokens.text(token), key, target, amount, timeMillis);
        }
    }
}
