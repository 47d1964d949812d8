package io.tidetable.kafka.record;

import io.tidetable.client.RefusedException;
import io.tidetable.kafka.common.RecordShape;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.upgrade.FieldHistory;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.names.FieldNames;
import io.tidetable.wire.names.FormerName;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Makes a dead letter of a record that lacks a field and has a name that the job does not know, because that is how a renamed field
 * looks. A letter can be sent again, and a default that was applied cannot be taken back. So it does of a record that has a replaced
 * name without its successor. For an optional field it needs more: a name that is spelt like the field's, or the signs that
 * {@link OptionalFields} looks for. One thread.
 */
public final class NameRule implements RecordDecoder.Watch {
    /** Such a letter's cause has this after the record's place. */
    public static final String MISNAMED = "the record seems misnamed: ";

    private static final int MAX_LOOKALIKES = 1024;
    private static final BitSet NONE = new BitSet();

    private final SourceSettings settings;
    private final List<String> fields;
    private final BitSet read;
    private final BitSet required = new BitSet();

    /** The fields that the job reads from the value, but for those that may be missing. */
    private final BitSet expected = new BitSet();

    /** The unread names that a job or a deploy has declared. */
    private final Set<String> known = new HashSet<>();

    /** The objects that hold such a name. Their members are judged instead. */
    private final Set<String> parents = new HashSet<>();

    /** The other fields that the job reads from the value, by their {@link FieldNames#letters}. */
    private final Map<String, Integer> optionalByLetters = new HashMap<>();

    /** For each unknown name that has come lately, the optional field that is spelt like it, or -1. */
    private final Map<String, Integer> lookalikes = new HashMap<>();

    private final OptionalFields optional;

    private FieldHistory history = FieldHistory.NONE;
    private boolean refused;
    private List<ConsumerRecord<ByteBuffer, ByteBuffer>> fetched = List.of();

    /** Decodes the records that follow one in doubt, to no effect. */
    private @Nullable RecordDecoder scout;

    public NameRule(SourceSettings settings) {
        this.settings = settings;
        fields = settings.source().fields().stream().map(Catalog.Field::name).toList();
        read = new RecordShape(settings.format()).lacking();
        read.stream().forEach(field -> {
            required.set(field, settings.source().fields().get(field).required());
            expected.set(field, !settings.missing().fields().contains(fields.get(field)));
        });
        BitSet mayLack = (BitSet) read.clone();
        mayLack.andNot(expected);
        optional = new OptionalFields(mayLack);
        mayLack.stream().forEach(field -> optionalByLetters.put(FieldNames.letters(fields.get(field)), field));
        for (FormerName former : settings.format().names().former()) {
            if (former.fate() == FormerName.Fate.INFERRED) continue;
            String name = former.name();
            known.add(name);
            for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1))
                parents.add(name.substring(0, dot));
        }
    }

    /** For the records of the partition that has this history. */
    public void excuse(FieldHistory released) {
        history = released;
    }

    /** Goes on from what the partition's last reader knew. */
    public void resume(OptionalFields.State state) {
        optional.resume(state);
    }

    /** What the next reader must know, as far as the cluster's format can hold it. */
    public OptionalFields.State state() {
        return settings.missing().keepsArrivals() ? optional.state() : OptionalFields.State.NONE;
    }

    /** Shows it the partition's records that are about to be decoded, in order. A later one can clear an earlier one of doubt. */
    public void expect(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
        fetched = records;
    }

    private boolean comesAfter(ConsumerRecord<?, ?> record, int field) {
        if (scout == null) scout = new RecordDecoder(settings.format(), new FieldCensus(settings.format()));
        var came = new BitSet();
        int next = fetched.indexOf(record) + 1;
        for (var later : fetched.subList(next, Math.min(fetched.size(), next + OptionalFields.LOOK_AHEAD))) {
            var _ = scout.add(later, (_, shape) -> {
                if (!shape.lacking().get(field)) came.set(field);
            });
            scout.clear();
            if (came.get(field)) return true;
        }
        return false;
    }

    /** Whether it has refused a record since the last call. */
    public boolean takeRefused() {
        boolean had = refused;
        refused = false;
        return had;
    }

    @Override
    public void see(ConsumerRecord<?, ?> record, RecordShape shape) {
        if (shape.lost().isPresent())
            throw refusal(shape.lost().get().problem(settings.source().name()));
        BitSet vanished = optional.isEmpty()
                ? NONE
                : optional.renamedIn(shape, unknown(shape), field -> comesAfter(record, field));
        if (shape.lacking().isEmpty() || shape.unread().isEmpty()) return;
        for (FormerName pair : settings.missing().replaced())
            if (shape.unread().contains(pair.name()) && shape.lacking().get(fields.indexOf(pair.successor())))
                throw refusal(pair.problem(settings.source().name()));
        BitSet misnamed = misnamed(shape);
        if (!misnamed.isEmpty()) throw refusal("it " + problem(misnamed, unknown(shape)));
        if (!vanished.isEmpty())
            throw refusal(
                    "it " + problem(vanished, unknown(shape))
                            + ". Those fields have not come since a new name first came. If they were often absent before, earlier records may have been applied with their defaults");
    }

    /** The fields that the record lacks, and may have under a name that the job does not know. */
    public BitSet misnamed(RecordShape shape) {
        BitSet misnamed = new BitSet();
        BitSet lacking = shape.lacking();
        if (lacking.isEmpty()) return misnamed;
        List<String> unknown = unknown(shape);
        for (int field = lacking.nextSetBit(0); field >= 0; field = lacking.nextSetBit(field + 1))
            for (String name : unknown)
                if (expected.get(field) ? !history.excuses(field, name) : lookalikeOf(name) == field)
                    misnamed.set(field);
        return misnamed;
    }

    private int lookalikeOf(String unknown) {
        if (lookalikes.size() > MAX_LOOKALIKES) lookalikes.clear();
        return lookalikes.computeIfAbsent(
                unknown, name -> optionalByLetters.getOrDefault(FieldNames.letters(name), -1));
    }

    /** Whether the record has none of the fields, not even a required one, so that no declaration of optional fields would help. */
    public boolean isForeign(RecordShape shape) {
        return shape.lacking().equals(read) && !required.isEmpty();
    }

    public List<String> unknown(RecordShape shape) {
        return shape.unread().stream()
                .filter(name -> !parents.contains(name) && !isKnown(name))
                .toList();
    }

    /** An object's name stands for its members too. */
    private boolean isKnown(String name) {
        if (known.isEmpty()) return false;
        for (int end = name.length(); end > 0; end = name.lastIndexOf('.', end - 1))
            if (known.contains(name.substring(0, end))) return true;
        return false;
    }

    /** What is wrong with a record and what to do, in words that follow its subject. */
    public String problem(BitSet misnamed, Collection<String> unknown) {
        Set<String> spellings = unknown.stream().map(FieldNames::letters).collect(Collectors.toSet());
        List<String> mayLack = misnamed.stream()
                .filter(field -> expected.get(field) && !required.get(field))
                .mapToObj(fields::get)
                .filter(field -> !spellings.contains(FieldNames.letters(field)))
                .toList();
        String source = settings.source().name();
        String problem =
                ("lacks the fields %s, and the job does not know its %s. If a field has another name, declare that by"
                                + " formerly(), or deploy with --renamed %s.NAME=FIELD. If the job does not need a name, declare"
                                + " that by ignores(), or deploy with --drop field:%<s.NAME")
                        .formatted(
                                FieldCensus.some(
                                        misnamed.stream().mapToObj(fields::get).toList()),
                                FieldCensus.some(
                                        unknown.stream().distinct().sorted().toList()),
                                source);
        if (mayLack.isEmpty()) return problem;
        return problem
                + ". If it may be absent, and is then to have its default, declare that by optional(), or deploy with --param "
                + settings.format().parameter(SourceSettings.MISSING) + "="
                + settings.missing().with(mayLack);
    }

    private RefusedException refusal(String problem) {
        refused = true;
        return RefusedException.invalid(MISNAMED + problem);
    }
}
