package io.tidetable.kafka.common;

import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.catalog.Rename;
import io.tidetable.wire.names.FormerName;
import io.tidetable.wire.names.SourceNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Where a source's fields lie in its records.
 *
 * @param dropped the names of the fields that the source keeps, though the job no longer declares them
 * @param names what has been declared of the source's other names
 * @param parts the fields that do not come from the value
 * @param envelope the path of the object in the value that holds the other fields, with a dot after it; or empty
 * @param registry always present if the values are Avro or Protobuf
 */
public record RecordFormat(
        Catalog.Source source,
        int sourceNumber,
        Set<String> dropped,
        SourceNames names,
        List<RecordPart> parts,
        String envelope,
        Optional<RegistrySettings> registry) {
    public static final String FIELD_PREFIX = "field.";
    public static final String ENVELOPE = "envelope";

    /** @throws IllegalArgumentException with the cause */
    public static RecordFormat parse(
            Catalog.Source source, int number, Set<String> dropped, SourceNames names, Map<String, String> settings) {
        List<RecordPart> parts = new ArrayList<>();
        settings.forEach((name, value) -> {
            if (!name.startsWith(FIELD_PREFIX)) return;
            String field = name.substring(FIELD_PREFIX.length());
            // A parameter carries over a rename, until there is one for the new name.
            String present = names.newName(field).orElse(field);
            if (present.equals(field) || !settings.containsKey(FIELD_PREFIX + present))
                parts.add(RecordPart.parse(source, present, value));
        });
        String path = settings.get(ENVELOPE);
        if (path != null && !path.matches("[^.\\s]+(\\.[^.\\s]+)*"))
            throw new IllegalArgumentException(
                    "envelope is a path such as payload or payload.after, not '" + path + "'");
        var format = new RecordFormat(
                source,
                number,
                dropped,
                names,
                parts,
                path == null ? "" : path + ".",
                RegistrySettings.parse(settings));
        if (path != null && format.rawField() >= 0)
            throw new IllegalArgumentException("a single bytes field takes the whole value, so envelope cannot be set");
        return format;
    }

    public Schema schema() {
        return new Schema(source.name(), sourceNumber, source.fields())
                .with(new Schema.Dropped(
                        dropped, List.of(), List.of(), names, Rename.renamed(names, source.fields()), List.of()));
    }

    /** The name of the field that gets the values of that name. */
    public String presentName(String name) {
        return names.newName(name).orElse(name);
    }

    /** The source's fields by their paths in the value. Those that come from elsewhere, or whose values the job does not take, get a name that no member has. */
    public Schema paths() {
        List<Catalog.Field> fields = new ArrayList<>();
        for (Catalog.Field field : source.fields()) {
            String path = (isRead(presentName(field.name())) ? envelope : "\0") + field.name();
            fields.add(new Catalog.Field(
                    path, field.type(), field.size(), field.choices(), field.least(), field.required()));
        }
        Set<String> former = dropped.stream().map(envelope::concat).collect(Collectors.toSet());
        return new Schema(source.name(), sourceNumber, fields).with(new Schema.Dropped(former, List.of(), List.of()));
    }

    /** The paths of the objects in the value that hold a dropped field or a declared name, at any depth. */
    public Set<String> parentsOfDropped() {
        Set<String> parents = new HashSet<>();
        Set<String> unread = new HashSet<>(dropped);
        for (FormerName former : names.former()) unread.add(former.name());
        for (String name : unread)
            for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1))
                parents.add(envelope + name.substring(0, dot));
        return parents;
    }

    /** The number of the field that takes the value as it is, or -1. */
    public int rawField() {
        int[] left = declaredInValue();
        return isJson() && left.length == 1 && source.fields().get(left[0]).type() == FieldType.BYTES ? left[0] : -1;
    }

    public boolean isJson() {
        return registry.isEmpty() || registry.get().type() == RegistrySettings.SchemaType.JSON;
    }

    public boolean ignoresValue() {
        return !parts.isEmpty() && declaredInValue().length == 0;
    }

    /** An envelope says that the value is still JSON, whatever fields are left. So with one, the dropped fields count too. */
    private int[] declaredInValue() {
        return IntStream.range(0, source.fields().size())
                .filter(field -> inValue(field)
                        && (!envelope.isEmpty()
                                || !dropped.contains(source.fields().get(field).name())))
                .toArray();
    }

    /** The names of the fields that come from the value, with those that the job has dropped. */
    public List<String> valueFields() {
        return IntStream.range(0, source.fields().size())
                .filter(this::inValue)
                .mapToObj(field -> source.fields().get(field).name())
                .toList();
    }

    public boolean takesTombstones() {
        return parts.stream()
                .anyMatch(part -> part.kind() == RecordPart.Kind.TOMBSTONE && !dropped.contains(nameOf(part)));
    }

    /** A parameter outlives its field. That of a replaced one is still filled, so that a record which has only its value is refused. */
    public List<RecordPart> filledParts() {
        return parts.stream()
                .filter(part -> !dropped.contains(nameOf(part)) || names.isReplaced(nameOf(part)))
                .toList();
    }

    private String nameOf(RecordPart part) {
        return source.fields().get(part.number()).name();
    }

    /** What to call a part of the value that is not read. Empty if the source fills that field from elsewhere. */
    public Optional<String> unreadName(String path) {
        String name = path.startsWith(envelope) ? path.substring(envelope.length()) : path;
        return comesFromElsewhere(presentName(name)) ? Optional.empty() : Optional.of(name);
    }

    private boolean comesFromElsewhere(String field) {
        for (RecordPart part : parts) if (nameOf(part).equals(field)) return true;
        return false;
    }

    /** How an operator writes one of this source's settings. */
    public String parameter(String setting) {
        return "kafka." + source.name() + "." + setting;
    }

    /** Whether the field is filled from the value. */
    boolean isRead(String field) {
        return !comesFromElsewhere(field) && !dropped.contains(field);
    }

    private boolean inValue(int field) {
        return parts.stream().noneMatch(part -> part.number() == field);
    }
}
