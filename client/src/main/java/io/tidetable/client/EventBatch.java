package io.tidetable.client;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.BatchOptions;
import io.tidetable.wire.batch.KafkaEntry;
import io.tidetable.wire.batch.Packing;
import io.tidetable.wire.batch.Predecessor;
import io.tidetable.wire.batch.TimeRules;
import io.tidetable.wire.catalog.Rename;
import io.tidetable.wire.names.FormerName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Events for one source, packed as they are written, with no object per event. Set fields by their {@link Schema#field}
 * numbers, in any order, and then call {@link #endEvent}. A bad value throws {@link RefusedException}, after which
 * {@link #discardEvent} leaves the earlier events as they were. One thread at a time.
 */
public final class EventBatch {
    private static final int UNSET = -1;
    private static final int NULL = -2;

    /** A dropped field's value that does not fit it, and is not packed. */
    private static final int UNFIT = -3;

    private final Schema source;
    private final BatchKind kind;
    private final long kafkaFormat;
    private final Catalog.Field[] fields;
    private final PackedWriter events = new PackedWriter();
    private final PackedWriter values = new PackedWriter();
    private final int[] starts;
    private final int[] ends;
    private final boolean[] given;
    private final BitSet nulls = new BitSet(0);
    /** How many events since the last {@link #clear} have given the field a value. */
    private final int[] named;

    private final Rename[] renames;
    private final Rename[] formerNames;
    private final List<FormerName> replacements;

    /** The replaced names without a number under which the open event has values. */
    private final List<String> replacedGiven = new ArrayList<>();

    private final int[] required;
    private final int mostEventBytes;
    private int count;
    private long stampMillis = KafkaEntry.NO_STAMP;
    private int mostSourceFields;
    private int catalogVersion;
    private Supplier<List<Predecessor>> predecessors = List::of;

    /** Whether a refused value may have left bytes among the values of this event. */
    private boolean hasStrayBytes;

    private boolean acceptsLate;
    private Optional<Boolean> acceptsLeap = Optional.empty();

    public EventBatch(Schema source) {
        this(source, BatchKind.EVENTS);
    }

    /** For Tidetable's own tools, which send other kinds than events. They add the entries by {@link #addPacked}. */
    public EventBatch(Schema source, BatchKind kind) {
        this(source, kind, 0);
    }

    /**
     * For Tidetable's own reader of Kafka. Here {@link #endEvent} adds a {@link KafkaEntry#EVENT}.
     *
     * @param kafkaFormat see {@link BatchOptions}
     */
    public static EventBatch ofKafkaRecords(Schema source, long kafkaFormat) {
        return new EventBatch(source, BatchKind.KAFKA_RECORDS, kafkaFormat);
    }

    private EventBatch(Schema source, BatchKind kind, long kafkaFormat) {
        this.source = source;
        this.kind = kind;
        this.kafkaFormat = kafkaFormat;
        mostEventBytes = Limits.entryBytes(kind, source.name());
        fields = IntStream.range(0, source.fields().size())
                .mapToObj(source::readAs)
                .toArray(Catalog.Field[]::new);
        starts = new int[fields.length];
        ends = new int[fields.length];
        given = new boolean[fields.length];
        named = new int[fields.length];
        required = IntStream.range(0, fields.length)
                .filter(field -> source.fields().get(field).required())
                .toArray();
        renames = source.dropped().renames().toArray(Rename[]::new);
        formerNames = source.dropped().renamed().toArray(Rename[]::new);
        replacements = source.dropped().declared().former().stream()
                .filter(former -> former.fate() == FormerName.Fate.REPLACED)
                .toList();
        discardEvent();
    }

    /**
     * Says what happens if the watermark has gone on without this batch's stream, and has passed some of its events. By default the
     * batch is refused whole, with {@link Refusal#LATE}. If it is accepted, those events become dead letters. {@link #clear}
     * keeps this setting.
     */
    public EventBatch acceptLate(boolean accept) {
        acceptsLate = accept;
        return this;
    }

    /**
     * Says whether a leap of over a day in the event times at this batch's end is real. By default such a batch is refused whole,
     * with {@link Refusal#LEAP}, unless a bulk producer sends it: the watermark then waits for the next batch to show whether the leap
     * was real. {@link #clear} keeps this setting.
     */
    public EventBatch acceptLeap(boolean accept) {
        acceptsLeap = Optional.of(accept);
        return this;
    }

    /** What its kind and its settings come to. Event time never refuses Kafka's records, because they can go nowhere else. */
    public BatchOptions options(boolean bulk) {
        TimeRules rules = kind == BatchKind.KAFKA_RECORDS
                ? TimeRules.UNREFUSABLE
                : new TimeRules(
                        acceptsLate ? TimeRules.Late.ACCEPTED : TimeRules.Late.REFUSED, !acceptsLeap.orElse(bulk));
        var packing = new Packing(
                catalogVersion,
                fields.length,
                List.of(),
                IntStream.range(0, fields.length)
                        .filter(field -> named[field] == count())
                        .boxed()
                        .toList(),
                source.dropped().replaced().stream().map(Rename::packed).toList());
        return new BatchOptions(kind, kafkaFormat, mostSourceFields, rules, false, false, packing, false, List.of());
    }

    /**
     * Has the batch refused whole once a deploy has given the source more fields than that. It is for a sender that leaves
     * out values for which the source has no field. By default, which is 0, a new field has its default in these events.
     * {@link #clear} keeps this setting.
     */
    public EventBatch mostSourceFields(int fields) {
        mostSourceFields = fields;
        return this;
    }

    /** For Tidetable's own ports. Has the batch refused whole once the job is past the version by whose rules it was checked. */
    public EventBatch checkedBy(int version) {
        catalogVersion = version;
        return this;
    }

    /** For Tidetable's own ports. Has a batch that is sent by itself folded after those events. Each try asks for them anew. */
    public EventBatch following(Supplier<List<Predecessor>> others) {
        predecessors = others;
        return this;
    }

    public Supplier<List<Predecessor>> predecessors() {
        return predecessors;
    }

    public EventBatch setLong(int field, long value) {
        Catalog.Field target = begin(field);
        if (target.type() == FieldType.INTEGER && value < target.least())
            throw RefusedException.invalid(
                    "field '" + target.name() + "' is " + target.least() + " or more, not " + value);
        values.putLong(target, value);
        return end(field);
    }

    public EventBatch setDouble(int field, double value) {
        values.putDouble(begin(field), value);
        return end(field);
    }

    public EventBatch setBoolean(int field, boolean value) {
        values.putBoolean(begin(field), value);
        return end(field);
    }

    /** A string, or a choice's name. */
    public EventBatch setString(int field, CharSequence value) {
        values.putText(begin(field), value);
        return end(field);
    }

    /** A choice by its place among the field's choices. */
    public EventBatch setChoice(int field, int index) {
        values.putChoice(begin(field), index);
        return end(field);
    }

    /** Bytes, or a string's UTF-8. */
    public EventBatch setBytes(int field, byte[] bytes, int from, int length) {
        values.putBytes(begin(field), bytes, from, length);
        return end(field);
    }

    public EventBatch setFloats(int field, float[] value) {
        values.putFloats(begin(field), value);
        return end(field);
    }

    /** Any of the types of {@link Row#values}. */
    public EventBatch set(int field, Object value) {
        if (value instanceof Long || value instanceof Integer) return setLong(field, ((Number) value).longValue());
        values.put(begin(field), value);
        return end(field);
    }

    /** Names a field without giving it a value. It counts as left out, but cannot be set as well. */
    public EventBatch setNull(int field) {
        begin(field);
        starts[field] = NULL;
        nulls.set(field);
        return this;
    }

    /**
     * For a reader whose value for that field has just been refused. If the job has dropped the field, and no other gets its values, the value no longer has to fit,
     * and is left out.
     *
     * @throws RefusedException that refusal, for any other field
     */
    public void forgiveIfDropped(int field, RefusedException refusal) {
        if (!source.isDropped(field) || source.successorOf(field) != field) throw refusal;
        starts[field] = UNFIT;
        hasStrayBytes = true;
    }

    /** For Tidetable's own readers: the event has a value under a replaced name that no job has declared, and that so has no number. */
    public void giveReplaced(String name) {
        replacedGiven.add(name);
    }

    /** Adds the event. Fields that were not set have their defaults, unless they are required. */
    public void endEvent() {
        for (Rename rename : renames)
            if (isNamed(rename.dropped()) && !source.underAnyName(rename.successor(), this::isNamed))
                throw RefusedException.invalid(rename.problem(source.name(), source.fields()));
        if (!replacements.isEmpty()) refuseLostValue();
        for (int field : required)
            if (starts[field] < 0 && !source.underAnyName(field, name -> starts[name] >= 0))
                throw RefusedException.invalid("field '" + fields[field].name() + "' is missing");
        for (Rename pair : formerNames) if (hasValue(pair.dropped())) settle(pair);
        boolean inOrder = true;
        for (int i = 0; i < fields.length; i++) {
            if (starts[i] >= 0) named[i]++;
            if (starts[i] < 0) {
                starts[i] = values.size();
                values.putDefault(fields[i]);
                end(i);
            } else given[i] = true;
            inOrder &= starts[i] == (i == 0 ? 0 : ends[i - 1]);
        }
        // A node reads missing fields as their defaults. Leaving them off keeps a resend's bytes the same across a
        // deploy.
        int width = fields.length;
        int bytes = hasStrayBytes
                ? IntStream.range(0, fields.length)
                        .map(i -> ends[i] - starts[i])
                        .sum()
                : values.size();
        for (; width > source.firstWidth() && isDefault(width - 1); width--)
            bytes -= ends[width - 1] - starts[width - 1];
        if (kind == BatchKind.KAFKA_RECORDS) {
            beginRecord(KafkaEntry.HEADER_BYTES + bytes);
            events.varint(KafkaEntry.EVENT.header());
        } else beginRecord(bytes);
        if (inOrder) events.raw(values.array(), 0, bytes);
        else for (int i = 0; i < width; i++) events.raw(values.array(), starts[i], ends[i] - starts[i]);
        discardEvent();
    }

    /**
     * A node gives a field the first value among its names that is not the default, since a packed event does not show which names were
     * given. So a former name's value is left out if it would beat a given default, and former names must agree.
     */
    private void settle(Rename pair) {
        if (hasValue(pair.successor())) {
            if (isDefault(pair.successor())) leaveOut(pair.dropped());
            return;
        }
        for (Rename other : formerNames) {
            int one = pair.dropped(), two = other.dropped();
            if (other.successor() == pair.successor()
                    && hasValue(two)
                    && !Arrays.equals(values.array(), starts[one], ends[one], values.array(), starts[two], ends[two]))
                throw RefusedException.invalid("field '%s' has different values under its former names '%s' and '%s'"
                        .formatted(
                                source.fields().get(pair.successor()).name(),
                                source.fields().get(one).name(),
                                source.fields().get(two).name()));
        }
    }

    private void leaveOut(int field) {
        starts[field] = NULL;
        hasStrayBytes = true;
    }

    /** For Tidetable's own readers of formats that write every field: a default there counts as no value, if another of the field's names has one. */
    public void yieldToOtherNames(int field) {
        if (hasValue(field)
                && isDefault(field)
                && source.underAnyName(source.successorOf(field), name -> hasValue(name) && !isDefault(name)))
            leaveOut(field);
    }

    /** A null does not stand in for the replaced value, because exports write one in every column that a row lacks. */
    private void refuseLostValue() {
        for (FormerName pair : replacements) {
            int old = source.find(pair.name());
            boolean hasValue =
                    replacedGiven.contains(pair.name()) || (old >= 0 && (starts[old] >= 0 || starts[old] == UNFIT));
            if (hasValue && !source.underAnyName(source.field(pair.successor()), this::hasValue))
                throw RefusedException.invalid(pair.problem(source.name()));
        }
    }

    /** Every type's default packs to zeros. */
    private boolean isDefault(int field) {
        for (int at = starts[field]; at < ends[field]; at++) if (values.array()[at] != 0) return false;
        return true;
    }

    /** For Tidetable's own reader of Kafka: the timestamp of the entries that follow, or {@link KafkaEntry#NO_STAMP}. */
    public void setStamp(long timestampMillis) {
        stampMillis = timestampMillis;
    }

    /** Adds an event that is already packed. One that the job cannot decode becomes a dead letter. */
    public void addPacked(byte[] bytes, int from, int length) {
        beginRecord(length);
        events.raw(bytes, from, length);
    }

    /** Forgets the fields set since the last event. */
    public void discardEvent() {
        values.clear();
        replacedGiven.clear();
        hasStrayBytes = false;
        Arrays.fill(starts, UNSET);
    }

    /** Whether the field has been set, or named as null, since the last event. */
    public boolean isNamed(int field) {
        return starts[field] != UNSET;
    }

    /** Whether the field has been set since the last event. */
    public boolean hasValue(int field) {
        return starts[field] >= 0;
    }

    /** Whether no field has been named since the last event. */
    public boolean isBlank() {
        return Arrays.stream(starts).allMatch(start -> start == UNSET);
    }

    public void clear() {
        events.clear();
        Arrays.fill(named, 0);
        count = 0;
        discardEvent();
    }

    /** Sets the bit of each field that an event has given a value since the last call. */
    public void moveGivenTo(BitSet fieldNumbers) {
        for (int i = 0; i < given.length; i++) {
            if (given[i]) fieldNumbers.set(i);
        }
        Arrays.fill(given, false);
    }

    /** As {@link #moveGivenTo}, and also for each field that an event has named as null. */
    public void moveNamedTo(BitSet fieldNumbers) {
        moveGivenTo(fieldNumbers);
        fieldNumbers.or(nulls);
        nulls.clear();
    }

    public Schema source() {
        return source;
    }

    public int count() {
        return count;
    }

    /** Keep it under {@link Limits#BATCH_BYTES}. Some tens or hundreds of kilobytes make a good batch. */
    public int sizeBytes() {
        return events.size();
    }

    public byte[] toBytes() {
        return events.toBytes();
    }

    private void beginRecord(int length) {
        if (length > mostEventBytes)
            throw RefusedException.invalid("an event takes at most " + mostEventBytes + " bytes, not " + length);
        boolean stamped = stampMillis != KafkaEntry.NO_STAMP && length + KafkaEntry.STAMP_BYTES <= mostEventBytes;
        events.varint(stamped ? length + KafkaEntry.STAMP_BYTES : length);
        if (stamped) events.raw(KafkaEntry.stamp(stampMillis), 0, KafkaEntry.STAMP_BYTES);
        count++;
    }

    private Catalog.Field begin(int field) {
        if (starts[field] != UNSET)
            throw RefusedException.invalid("field '" + fields[field].name() + "' is named twice");
        starts[field] = values.size();
        return fields[field];
    }

    private EventBatch end(int field) {
        ends[field] = values.size();
        return this;
    }
}
