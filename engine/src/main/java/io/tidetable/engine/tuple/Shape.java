package io.tidetable.engine.tuple;

import io.tidetable.api.Field;
import io.tidetable.engine.memory.Varints;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.catalog.Rename;
import io.tidetable.wire.names.SourceNames;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of a kind of record, in their packed order: where their {@link Slots} lie, and which a job's handles name. */
public final class Shape {

    private final String name;
    private final Catalog.Field[] fields;
    private final int[] slots;
    private final FieldIds ids;
    final int[] slotOfIndex;
    private final int[] sizeOfIndex;
    private final SourceNames names;
    final List<Rename> renamed;
    final List<Rename> replaced;

    /** Those that a job or a deploy has declared. The others were inferred, and a sender may be excused from them. */
    final List<Rename> declaredReplaced;

    private final int mostPackedBytes;

    // Made on first use, since most shapes need few of them. A race only makes one twice.
    private @Nullable FieldLoop decoding;
    private @Nullable FieldLoop checkedDecoding;
    private @Nullable FieldLoop packing;
    private @Nullable FieldLoop copying;

    /** @param names those of a source */
    public Shape(String name, List<Catalog.Field> fields, FieldIds ids, SourceNames names) {
        this.names = names;
        renamed = Rename.renamed(names, fields);
        replaced = Rename.replaced(names, fields);
        declaredReplaced = replaced.stream()
                .filter(pair -> names.isReplaced(fields.get(pair.dropped()).name()))
                .toList();
        this.name = name;
        this.fields = fields.toArray(Catalog.Field[]::new);
        this.ids = ids;
        slots = new int[fields.size() + 1];
        for (int i = 0; i < fields.size(); i++) slots[i + 1] = slots[i] + slotBytes(field(i));
        slotOfIndex = ids.byIndex(this::slot);
        sizeOfIndex = ids.byIndex(position -> field(position).size());
        mostPackedBytes = fields.stream()
                .mapToInt(field -> Varints.MAX_BYTES + mostRunBytes(field))
                .sum();
    }

    /** A shape that no user code sees. */
    public Shape(String name, List<Catalog.Field> fields) {
        this(name, fields, FieldIds.NONE, SourceNames.NONE);
    }

    /** The same fields, for records that are past the rules for events: that a key is given, and an integer's lowest value. */
    public Shape withoutRules() {
        return new Shape(
                name,
                Arrays.stream(fields)
                        .map(field -> new Catalog.Field(
                                field.name(), field.type(), field.size(), field.choices(), Long.MIN_VALUE, false))
                        .toList(),
                ids,
                names);
    }

    /** The other names under which a source's events give that field's values. */
    public Stream<String> formerNamesOf(String field) {
        return renamed.stream()
                .filter(pair -> fields[pair.successor()].name().equals(field))
                .map(pair -> fields[pair.dropped()].name());
    }

    public String name() {
        return name;
    }

    public int width() {
        return fields.length;
    }

    public FieldType type(int position) {
        return fields[position].type();
    }

    public Catalog.Field field(int position) {
        return fields[position];
    }

    /** Where that field's slot lies among a record's. */
    public int slot(int position) {
        return slots[position];
    }

    public static int slotBytes(Catalog.Field field) {
        return (isRun(field.type()) ? 2 : 1) * Long.BYTES;
    }

    public int slotBytes() {
        return slots[fields.length];
    }

    public FieldIds ids() {
        return ids;
    }

    /**
     * What a table {@linkplain FieldIds#byIndex by index} has for a handle.
     *
     * @throws IllegalArgumentException if the handle is another schema's
     */
    public int lookUp(int[] byIndex, int index, Field field) {
        if (FieldIds.isBelow(index, byIndex.length) && byIndex[index] != FieldIds.FOREIGN) return byIndex[index];
        throw new IllegalArgumentException("field '" + field.name() + "' was not declared by '" + name + "'");
    }

    public int[] sizeOfIndex() {
        return sizeOfIndex;
    }

    /** @throws IllegalArgumentException if the value is longer than the field's size */
    public static void checkFits(Field field, int size, long length) {
        if (length > size)
            throw new IllegalArgumentException(
                    "field '" + field.name() + "' holds at most " + size + " bytes, not " + length);
    }

    /** Whether values of this type are runs of bytes in a record. */
    static boolean isRun(FieldType type) {
        return type == FieldType.STRING || type == FieldType.BYTES || type == FieldType.FLOATS;
    }

    public boolean isRun(int position) {
        return slots[position + 1] - slots[position] > Long.BYTES;
    }

    static int unitBytes(Catalog.Field run) {
        return run.type() == FieldType.FLOATS ? Float.BYTES : 1;
    }

    static int mostRunBytes(Catalog.Field field) {
        return isRun(field.type()) ? field.size() * unitBytes(field) : 0;
    }

    int mostPackedBytes() {
        return mostPackedBytes;
    }

    public Catalog.Field fieldAt(int slot) {
        return fields[Arrays.binarySearch(slots, slot)];
    }

    /** A turn for each field, from its declaration and its slot. */
    List<FieldLoop.Turn> turns(BiFunction<Catalog.Field, Integer, FieldLoop.Turn> turn) {
        return IntStream.range(0, width())
                .mapToObj(i -> turn.apply(fields[i], slots[i]))
                .toList();
    }

    /** The loop of {@link Slots#decode}. */
    public FieldLoop decoding() {
        if (decoding == null) decoding = Decoding.of(this);
        return decoding;
    }

    /** The loop of {@link Slots#decodeChecked}. */
    public FieldLoop checkedDecoding() {
        if (checkedDecoding == null) checkedDecoding = Decoding.checked(this);
        return checkedDecoding;
    }

    FieldLoop packing() {
        if (packing == null) packing = Encoding.packing(this);
        return packing;
    }

    FieldLoop copying() {
        if (copying == null) copying = Encoding.copying(this);
        return copying;
    }
}
