package io.tidetable.tools.export;

import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Limits;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The fields by which a record is packed, without the rules that bind events. */
public record Layout(List<Catalog.Field> fields) {
    private static final JsonMapper MAPPER =
            JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

    public static Layout of(Catalog.Source source) {
        return new Layout(source.fields().stream()
                .map(field -> plain(field.name(), field.type(), field.size(), field.choices()))
                .toList());
    }

    /** @throws RefusedException unless {@link #toJson} could have written it */
    static Layout parse(JsonNode json) {
        try {
            List<Catalog.Field> fields = new ArrayList<>();
            for (JsonNode field : json.asArray()) {
                FieldType type = FieldType.valueOf(field.required("type").asString());
                int size = field.path("size").asInt(0);
                if (size < 0 || size > Limits.EVENT_BYTES) throw new IllegalArgumentException();
                List<String> choices = field.path("choices")
                        .valueStream()
                        .map(JsonNode::asString)
                        .toList();
                fields.add(plain(field.required("name").asString(), type, size, choices));
            }
            return new Layout(fields);
        } catch (JacksonException | IllegalArgumentException _) {
            throw RefusedException.invalid("'fields' is not as an export writes it");
        }
    }

    /** In ASCII. */
    public String toJson() {
        var json = MAPPER.createArrayNode();
        for (Catalog.Field field : fields) {
            var entry = json.addObject()
                    .put("name", field.name())
                    .put("type", field.type().name());
            if (field.size() > 0) entry.put("size", field.size());
            if (!field.choices().isEmpty()) field.choices().forEach(entry.putArray("choices")::add);
        }
        return MAPPER.writeValueAsString(json);
    }

    /** Whether each of its records means the same by the other's fields. */
    boolean isReadBy(Layout other) {
        return fields.size() <= other.fields.size()
                && IntStream.range(0, fields.size()).allMatch(i -> isReadBy(fields.get(i), other.fields.get(i)));
    }

    /**
     * The record by the other's fields, matched by their names and those of their choices. Empty if it is malformed, or if a
     * value does not fit. None is left out, since its field may have a new name there, or come with the next deploy.
     */
    Optional<byte[]> repack(byte[] record, Layout other) {
        List<String> names = names();
        if (names.stream().distinct().count() < names.size()) return Optional.empty();
        try {
            List<Object> defaults = other.defaults();
            List<Object> values = new ArrayList<>(defaults);
            // The engine tells by a record's length that it is older than a field, so none is added at its end.
            int width = 0;
            var in = new PackedReader(record, 0, record.length);
            for (Catalog.Field field : fields) {
                boolean present = in.hasMore();
                Object value = Values.readExact(field, record, in);
                int place = other.names().indexOf(field.name());
                if (place < 0) {
                    if (!Objects.deepEquals(value, defaultOf(field))) return Optional.empty();
                } else {
                    if (other.fields.get(place).type() != field.type()) return Optional.empty();
                    values.set(place, value);
                    if (present || !Objects.deepEquals(value, defaults.get(place))) width = Math.max(width, place + 1);
                }
            }
            return Optional.of(Row.of(new Schema("", 0, other.fields), values.subList(0, width))
                    .packed());
        } catch (MalformedException | RefusedException _) {
            return Optional.empty();
        }
    }

    List<String> names() {
        return fields.stream().map(Catalog.Field::name).toList();
    }

    private List<Object> defaults() {
        return fields.stream().map(Layout::defaultOf).toList();
    }

    private static Object defaultOf(Catalog.Field field) {
        return Values.readExact(field, new byte[0], new PackedReader(new byte[0], 0, 0));
    }

    private static boolean isReadBy(Catalog.Field field, Catalog.Field other) {
        List<String> choices = other.choices();
        return field.name().equals(other.name())
                && field.type() == other.type()
                && (field.type() == FieldType.FLOATS ? field.size() == other.size() : field.size() <= other.size())
                && field.choices()
                        .equals(choices.subList(
                                0, Math.min(choices.size(), field.choices().size())));
    }

    private static Catalog.Field plain(String name, FieldType type, int size, List<String> choices) {
        return new Catalog.Field(name, type, size, choices, Long.MIN_VALUE, false);
    }
}
