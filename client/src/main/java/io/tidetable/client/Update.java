package io.tidetable.client;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Condition;
import io.tidetable.wire.Condition.Comparison;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A point update: edits that take effect together, or a delete. Immutable, and checked against the schema when sent.
 * Each sending is a new update, unless it has an {@link #withKey idempotency key} or came from {@link
 * OutcomeUnknownException#retry}.
 */
public final class Update {
    /**
     * What makes two sendings one update (R7).
     *
     * @param doubtful whether an earlier try may have taken effect
     * @param keyMillis when the caller's key was made, if it is a {@link TimedKey}; else 0
     */
    public record Identity(long high, long low, long born, boolean doubtful, long keyMillis) {
        public Identity(long high, long low, long born, boolean doubtful) {
            this(high, low, born, doubtful, 0);
        }
    }

    private enum Verb {
        IF,
        SET,
        ADD
    }

    private record Edit(String field, Verb verb, Object value, boolean isText, Comparison comparison) {
        Edit(String field, Verb verb, Object value, boolean isText) {
            this(field, verb, value, isText, Comparison.EQUAL);
        }

        /** The value is packed later, on the network thread, when the caller may have filled its buffer again. */
        Edit {
            Objects.requireNonNull(field, "field");
            if (value == null) throw RefusedException.invalid("field '" + field + "' cannot be null");
            if (value instanceof byte[] bytes) value = bytes.clone();
            else if (value instanceof float[] floats) value = floats.clone();
            else if (value instanceof List<?> numbers) value = new ArrayList<>(numbers);
            else if (value instanceof CharSequence text) value = text.toString();
        }
    }

    private final RowKey row;
    private final boolean delete;
    private final List<Edit> edits;
    private final @Nullable Identity identity;
    private final @Nullable DatedKey dated;
    private final UpdateOrder.@Nullable Place place;

    private Update(
            RowKey row,
            boolean delete,
            List<Edit> edits,
            @Nullable Identity identity,
            @Nullable DatedKey dated,
            UpdateOrder.@Nullable Place place) {
        this.row = row;
        this.delete = delete;
        this.edits = edits;
        this.identity = identity;
        this.dated = dated;
        this.place = place;
    }

    public static Update of(String table, String key) {
        return of(RowKey.of(table, key));
    }

    public static Update of(RowKey row) {
        return new Update(row, false, List.of(), null, null, null);
    }

    /**
     * @param value any of the types of {@link Row#values}; an array is copied
     * @throws RefusedException if it is null
     */
    public Update set(String field, Object value) {
        return with(new Edit(field, Verb.SET, value, false));
    }

    public Update add(String field, Number amount) {
        return with(new Edit(field, Verb.ADD, amount, false));
    }

    /** Sets a value given as text, which is read by the field's type, as in {@link Values#parse}. */
    public Update setText(String field, String text) {
        return with(new Edit(field, Verb.SET, text, true));
    }

    public Update addText(String field, String text) {
        return with(new Edit(field, Verb.ADD, text, true));
    }

    /**
     * Makes the update apply only if the field has that value when its turn comes in the row's log. A missing row has its
     * defaults. Such an update is answered once its epoch has committed, with {@link UnmetConditionException} if it did not apply.
     */
    public Update onlyIf(String field, Object value) {
        return with(new Edit(field, Verb.IF, value, false));
    }

    public Update onlyIfText(String field, String text) {
        return with(new Edit(field, Verb.IF, text, true));
    }

    /** The same for any test, such as {@code Where.parse("score<10")}. */
    public Update onlyIf(Where test) {
        return with(new Edit(test.field(), Verb.IF, test.value(), true, test.comparison()));
    }

    public Update delete() {
        return new Update(row, true, edits, identity, dated, place);
    }

    /**
     * Sendings of one account to this row with this key are one update, for {@link Saved#keyLifetime}. After that a repeat is
     * refused, for as long as the cluster {@link Saved#keysKnownSince knows the key}. A {@link TimedKey} is refused for good.
     */
    public Update withKey(String idempotencyKey) {
        return withKey(PackedWriter.utf8("an idempotency key", idempotencyKey));
    }

    public Update withKey(byte[] idempotencyKey) {
        if (idempotencyKey.length == 0) throw RefusedException.invalid("an idempotency key cannot be empty");
        var hash = Hashing.xxh3_128()
                .hashStream()
                .putString(row.table())
                .putByteArray(row.key())
                .putByteArray(idempotencyKey)
                .get();
        DatedKey madeUp = DatedKey.parse(idempotencyKey).orElse(null);
        long born = madeUp == null ? Request.Update.CALLER_KEY : Request.Update.datedKey(madeUp.birth());
        return new Update(
                row,
                delete,
                edits,
                new Identity(
                        hash.getMostSignificantBits(),
                        hash.getLeastSignificantBits(),
                        born,
                        false,
                        TimedKey.millisOf(idempotencyKey).orElse(0L)),
                madeUp,
                place);
    }

    /**
     * The same update at a place in an {@link UpdateOrder}, or at none.
     *
     * @throws RefusedException if the place is another row's
     */
    public Update at(UpdateOrder.@Nullable Place other) {
        if (other != null && !other.row.equals(row))
            throw RefusedException.invalid("this place is for row " + other.row);
        return new Update(row, delete, edits, identity, dated, other);
    }

    public Optional<UpdateOrder.Place> place() {
        return Optional.ofNullable(place);
    }

    /** For sending again an update whose identity was stored. */
    public Update withIdentity(Identity same) {
        return new Update(row, delete, edits, same, dated, place);
    }

    /** False if its key was made up for another cluster or job, whose epochs mean nothing in this one. */
    public boolean suits(long cluster) {
        return dated == null || dated.cluster() == cluster;
    }

    /** For another job of the cluster than the one that made its {@link DatedKey}: the key counts as a {@link TimedKey} there, if it has a time. */
    public Update withKeyByTime() {
        long millis = dated == null ? 0 : dated.millis().orElse(0L);
        if (identity == null || millis == 0) return this;
        var timed = new Identity(identity.high, identity.low, Request.Update.CALLER_KEY, identity.doubtful, millis);
        return new Update(row, delete, edits, timed, null, place);
    }

    /** Whether it adds to a field, so that applying it twice would count twice. */
    public boolean adds() {
        return edits.stream().anyMatch(edit -> edit.verb == Verb.ADD);
    }

    public RowKey row() {
        return row;
    }

    public Optional<Identity> identity() {
        return Optional.ofNullable(identity);
    }

    /**
     * The update by field numbers, in their order, so that the same update always has the same body.
     *
     * @throws RefusedException if a field is unknown or a value does not fit it
     */
    public RowUpdate resolve(Schema table) {
        List<RowUpdate.Edit> resolved = new ArrayList<>(edits.size());
        PackedWriter out = new PackedWriter();
        for (Edit edit : edits) {
            int number = table.field(edit.field);
            Catalog.Field field = table.fields().get(number);
            out.clear();
            out.put(field, edit.isText ? Values.parse(field, (String) edit.value) : edit.value);
            resolved.add(
                    edit.verb == Verb.IF
                            ? RowUpdate.Edit.of(new Condition(number, edit.comparison, out.toBytes()))
                            : new RowUpdate.Edit(number, edit.verb == Verb.ADD, out.toBytes()));
        }
        resolved.sort(Comparator.comparingInt(RowUpdate.Edit::field));
        return new RowUpdate(table.number(), row.key(), delete, resolved);
    }

    private Update with(Edit edit) {
        List<Edit> more = new ArrayList<>(edits.size() + 1);
        more.addAll(edits);
        more.add(edit);
        return new Update(row, delete, more, identity, dated, place);
    }
}
