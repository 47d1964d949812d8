package io.tidetable.engine.definition;

import static io.tidetable.engine.definition.Definition.require;

import io.tidetable.api.BooleanField;
import io.tidetable.api.BytesField;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.DoubleField;
import io.tidetable.api.Field;
import io.tidetable.api.FloatsField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.engine.tuple.FieldIds;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.catalog.DeclaredNames;
import io.tidetable.wire.names.SourceNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** The fields that a job declared for one kind of record. */
class DeclaredSchema implements Schema {
    private static final int MAX_FIELDS = 4096;

    final Definition job;
    final String kind;
    final String name;
    final List<Catalog.Field> fields = new ArrayList<>();

    private final List<Field> handles = new ArrayList<>();
    private final int firstId;
    int nextId;

    DeclaredSchema(Definition job, String kind, String name) {
        this.job = job;
        this.kind = kind;
        this.name = name;
        nextId = firstId = FieldIds.firstOf(job.schemaCount++);
    }

    static Catalog.Field plain(String name, FieldType type, int size) {
        return new Catalog.Field(name, type, size, List.of(), Long.MIN_VALUE, false);
    }

    @Override
    public IntegerField integer(String name) {
        return add(plain(name, FieldType.INTEGER, 0), new IntegerField(name, nextId));
    }

    @Override
    public DoubleField real(String name) {
        return add(plain(name, FieldType.DOUBLE, 0), new DoubleField(name, nextId));
    }

    @Override
    public BooleanField bool(String name) {
        return add(plain(name, FieldType.BOOLEAN, 0), new BooleanField(name, nextId));
    }

    @Override
    public StringField string(String name, int maxBytes) {
        return add(sized(name, FieldType.STRING, maxBytes), new StringField(name, nextId));
    }

    @Override
    public BytesField bytes(String name, int maxBytes) {
        return add(sized(name, FieldType.BYTES, maxBytes), new BytesField(name, nextId));
    }

    @Override
    public FloatsField floats(String name, int length) {
        return add(sized(name, FieldType.FLOATS, length), new FloatsField(name, nextId, length));
    }

    @Override
    public <E extends Enum<E>> ChoiceField<E> choice(String name, Class<E> type) {
        List<E> constants = List.of(type.getEnumConstants());
        List<String> choices = constants.stream()
                .map(constant -> constant.name().toLowerCase(Locale.ROOT))
                .distinct()
                .toList();
        require(
                !choices.isEmpty() && choices.size() == constants.size(),
                "field '" + name + "' needs choices, which differ in more than case");
        Catalog.Field field =
                new Catalog.Field(name, FieldType.CHOICE, 0, choices, Long.MIN_VALUE, this instanceof Source);
        return add(field, new ChoiceField<>(name, nextId, constants));
    }

    /** Changes the packed order of its fields. Their handles find them by name. */
    void arrange(Comparator<String> byName) {
        fields.sort(Comparator.comparing(Catalog.Field::name, byName));
    }

    List<Field> handles() {
        return List.copyOf(handles);
    }

    /** Declares a field of the name and type that one of another schema has. */
    Field addLike(DeclaredSchema other, Field field) {
        return add(other.declared(field), DeclaredChanges.handle(field, field.name(), nextId));
    }

    Catalog.Field declared(Field own) {
        return fields.stream()
                .filter(each -> each.name().equals(own.name()))
                .findFirst()
                .orElseThrow();
    }

    boolean declares(Field handle) {
        return handles.contains(handle);
    }

    /** Places this schema's handles among the given fields, by name. */
    Shape shape(List<Catalog.Field> placed, Catalog catalog) {

        List<String> names = placed.stream().map(Catalog.Field::name).toList();
        var ids = new FieldIds(firstId, handles, handle -> names.indexOf(handle.name()));
        return new Shape(
                name, placed, ids, this instanceof Source ? DeclaredNames.of(catalog, name) : SourceNames.NONE);
    }

    <F extends Field> F add(Catalog.Field field, F handle) {
        Definition.checkName(
                "in " + this + ", field", flat(field.name()), fields.stream().map(other -> flat(other.name())));
        require(
                !(this instanceof Table && field.name().equals(Catalogs.KEY.name())),
                "in " + this + ", the name 'key' is kept for the row's key");
        require(fields.size() < MAX_FIELDS, this + " has over " + MAX_FIELDS + " fields");
        fields.add(field);
        handles.add(handle);
        nextId = FieldIds.after(nextId, bytes(field));
        return handle;
    }

    /** The room that a field takes in this schema's tuples. */
    int bytes(Catalog.Field field) {
        return Shape.slotBytes(field);
    }

    @Override
    public String toString() {
        return kind + " '" + name + "'";
    }

    /** A source's field may be a path into nested JSON, such as user.id. */
    private String flat(String field) {
        return this instanceof Source ? field.replaceAll("(?<=\\w)\\.(?=\\w)", "_") : field;
    }

    private Catalog.Field sized(String name, FieldType type, int size) {
        require(size > 0, "in " + this + ", field '" + name + "' needs a size above 0, not " + size);
        return plain(name, type, size);
    }
}
