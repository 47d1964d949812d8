package io.tidetable.client.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog.Field;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.PackedReader;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.SerializedString;

/**
 * One core's time for each way of reading and writing Tidewater's JSON. From a built checkout:
 *
 * <pre>
 * javac -cp 'cli/target/lib/*' -d /tmp/json-cost experiments/json-cost/JsonCost.java
 * java -cp '/tmp/json-cost:cli/target/lib/*' io.tidetable.client.json.JsonCost events|rows WAY
 * </pre>
 */
public final class JsonCost {
    private static final int RECORDS = 10_000;
    private static final Random RANDOM = new Random(1);
    private static final SerializedString ZERO = new SerializedString("0.0");

    public static void main(String[] args) {
        boolean events = args[0].equals("events");
        Schema schema = new Schema("t", 0, events ? eventFields() : rowFields());
        byte[] text = IntStream.range(0, RECORDS)
                .mapToObj(_ -> events ? event() : row())
                .collect(Collectors.joining("\n"))
                .getBytes(UTF_8);
        EventJson json = EventJson.strict();
        EventBatch batch = new EventBatch(schema);
        json.addLines(text, 0, text.length, 1, batch);
        List<Row> rows = new ArrayList<>();
        byte[] packed = batch.toBytes();
        for (var in = new PackedReader(packed, 0, packed.length); in.hasMore(); )
            rows.add(new Row(schema, Arrays.copyOfRange(packed, in.skip(in.length()), in.position())));

        IntSupplier way = switch (args[1]) {
            case "read-plain" -> () -> Lines.forEach(text, 0, text.length, (from, to) -> json.add(text, from, to, batch), null);
            case "read-parser-each" -> () -> Lines.forEach(text, 0, text.length, (from, to) -> json.parse(text, from, to, batch), null);
            case "read-parser-shared" -> () -> {
                try (JsonParser in = Json.parser(text, 0, text.length)) {
                    for (; in.nextToken() != null; batch.endEvent()) json.readFields(in, schema, 0, batch);
                }
                return batch.count();
            };
            case "write-text" -> () -> {
                JsonText out = new JsonText(text.length);
                rows.forEach(out::row);
                return out.toBytes().length;
            };
            case "write-generator" -> () -> generate(schema, rows, text.length);
            default -> throw new IllegalArgumentException(args[1]);
        };
        long[] nanos = new long[400];
        long sum = 0;
        for (int i = 0; i < nanos.length; i++) {
            batch.clear();
            long start = System.nanoTime();
            sum += way.getAsInt();
            nanos[i] = (System.nanoTime() - start) / RECORDS;
        }
        long firstMillion = Arrays.stream(nanos, 0, 100).sum() / 100;
        Arrays.sort(nanos);
        System.out.printf("%s %s: %d ns a record, %d in the first million (%d)%n", args[0], args[1], nanos[200], firstMillion, sum);
    }

    /** Jackson at its best: one generator, and names quoted beforehand. */
    private static int generate(Schema schema, List<Row> rows, int expectedBytes) {
        List<SerializedString> names = schema.fields().stream().map(field -> new SerializedString(field.name())).toList();
        var bytes = new ByteArrayOutputStream(expectedBytes);
        try (JsonGenerator out = Json.FACTORY.createGenerator(ObjectWriteContext.empty(), bytes)) {
            for (Row row : rows) {
                var in = new PackedReader(row.packed(), 0, row.packed().length);
                out.writeStartObject();
                for (int i = 0; i < names.size(); i++) {
                    out.writeName(names.get(i));
                    switch (Values.read(schema.fields().get(i), row.packed(), in)) {
                        case Long number -> out.writeNumber(number.longValue());
                        case Boolean flag -> out.writeBoolean(flag);
                        case float[] floats -> {
                            out.writeStartArray();
                            for (float each : floats) {
                                if (Float.floatToRawIntBits(each) == 0) out.writeRawValue(ZERO);
                                else out.writeNumber(each);
                            }
                            out.writeEndArray();
                        }
                        case Object other -> out.writeString((String) other);
                    }
                }
                out.writeEndObject();
            }
        }
        return bytes.toByteArray().length;
    }

    private static final List<String> COUNTERS =
            List.of("views watches likes reports watch_ms dropped label strikes watch_avg abuse_score last_ts".split(" "));

    private static List<Field> eventFields() {
        return List.of(
                field("viewer", FieldType.STRING, 1024),
                field("video", FieldType.STRING, 1024),
                new Field("type", FieldType.CHOICE, 0, List.of("view", "watch", "like", "report"), 0, false),
                field("watch_ms", FieldType.INTEGER, 0),
                field("ts", FieldType.INTEGER, 0));
    }

    private static List<Field> rowFields() {
        List<Field> fields = new ArrayList<>();
        for (String name : COUNTERS) fields.add(field(name, FieldType.INTEGER, 0));
        fields.addAll(List.of(
                field("banned", FieldType.BOOLEAN, 0), field("last_video", FieldType.STRING, 1024), field("model", FieldType.FLOATS, 32)));
        return fields;
    }

    private static Field field(String name, FieldType type, int size) {
        return new Field(name, type, size, List.of(), 0, false);
    }

    private static String event() {
        return "{\"viewer\":\"viewer-%d\",\"video\":\"video-%d\",\"type\":\"watch\",\"watch_ms\":%d,\"ts\":17000%08d}"
                .formatted(RANDOM.nextInt(1_000_000), RANDOM.nextInt(100_000), RANDOM.nextInt(60_000), RANDOM.nextInt(99_999_999));
    }

    private static String row() {
        String counters = COUNTERS.stream()
                .map(name -> "\"" + name + "\":" + RANDOM.nextInt(name.contains("_") ? 1_000_000 : 10))
                .collect(Collectors.joining(","));
        String model = IntStream.range(0, 32)
                .mapToObj(_ -> Float.toString(RANDOM.nextInt(3) == 0 ? RANDOM.nextInt(60_000) / 8f : 0))
                .collect(Collectors.joining(","));
        return "{" + counters + ",\"banned\":false,\"last_video\":\"video-" + RANDOM.nextInt(100_000) + "\",\"model\":[" + model + "]}";
    }
}
