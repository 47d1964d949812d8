package io.tidetable.client.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.FakeCluster;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The quick reader against Jackson, on good records, odd ones and damaged ones. */
class PlainJsonTest {
    private static final Schema TABLE = new Schema(
            "t",
            1,
            Stream.concat(
                            FakeCluster.ROW_FIELDS.stream(),
                            Stream.of(
                                    FakeCluster.EVENT_FIELDS.get(1),
                                    new Catalog.Field(
                                            "in.count", FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false)))
                    .toList());
    private static final Schema IMPORT = new Schema(
            "import:t",
            1,
            Stream.concat(
                            Stream.of(new Catalog.Field("", FieldType.BYTES, 1024, List.of(), 0, true)),
                            TABLE.fields().stream())
                    .toList());
    private static final List<String> NUMBERS = words(
            "0 -0 0.0 -0.0 7 -12 1500.0 2.5 1e3 1E-2 -1.5e+2 16777217 0.1234567890123 999999999999999999",
            "9223372036854775807 -9223372036854775808 9223372036854775808 3.5e38 1e999 1e-999",
            "1.0000000596046447753906250000000000001");
    private static final List<String> STRINGS = words(
            "\"\" \"ann\" \"é😀\" \"a\\n\\\"\" \"\\u00e9\" \"\\ud800\" \"far-too-long\" \"NaN\" \"AQI=\" \"AQI\"");
    private static final List<String> OTHERS = words(
            "NaN -Infinity [Infinity,1] null true false nul truex 01 1. .5 +1 - 1e [] [1] [1,2,3] [0.0,0.0,] [\"NaN\",1] [null,1]",
            "{} {\"a\":[1,{\"b\":\"}\"}]} [[1]] \"view\" \"like\" \"\\x\"",
            "{\"a\":1,} {\"a\"} {\"a\":1] [1,[2}] {\"a\":1,\"a\":[true,\"\\n\"]} {\"\\u0061\":{}}",
            nested(Json.NESTING - 2),
            nested(Json.NESTING - 1),
            nested(Json.NESTING),
            "9".repeat(1001));
    private static final List<String> NAMES =
            words("count score banned name sketch model type extra in in.count in.count1 in.count2 é co\\u0075nt");
    private static final byte[] NOISE = "{}[]\",:\\ \t\n\0-.e0é\uFEFF".getBytes(UTF_8);

    private final Random random = new Random(Long.getLong("seed", 1));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anyRecordHasTheOutcomeThatJacksonGivesIt(boolean strict) {
        EventJson events = strict ? EventJson.strict() : EventJson.ignoringUnknown(name -> {});
        ExportJson rows = new ExportJson(TABLE, events);
        int taken = 0;
        for (int i = 0; i < 60_000; i++) {
            byte[] event = padded(object());
            String outcome = outcome(TABLE, batch -> events.add(event, 1, event.length - 1, batch));
            assertThat(outcome)
                    .as(new String(event, UTF_8))
                    .isEqualTo(outcome(TABLE, batch -> events.parse(event, 1, event.length - 1, TABLE, batch)));
            if (outcome.startsWith("packed")) taken++;
            String epoch = pick(List.of("", "\"epoch\":4,", "\"epoch\":" + pick(OTHERS) + ","));
            byte[] line = padded("{\"key\":" + pick(STRINGS) + "," + epoch + "\"row\":" + object() + "}");
            assertThat(outcome(IMPORT, batch -> rows.add(line, 1, line.length - 1, batch)))
                    .as(new String(line, UTF_8))
                    .isEqualTo(outcome(IMPORT, batch -> rows.parse(line, 1, line.length - 1, batch)));
        }
        assertThat(taken).isGreaterThan(15_000);
    }

    @Test
    void spacesAnotherOrderEscapesAndNestedExtrasDoNotSendARecordToJackson() {
        byte[] text = """
                { "model": [0.0, 2.5], "name": "\\u00e9", "x": {"a": [1]}, "count": 1500.0, "y": "\\n", "score": null, "type": "like" }
                """.getBytes(UTF_8);
        EventJson json = EventJson.ignoringUnknown(name -> {});

        assertThat(PlainJson.addEvent(text, 0, text.length, new EventBatch(TABLE), in -> json.readFields(in, TABLE, 0)))
                .isTrue();
    }

    private String object() {
        StringJoiner members = new StringJoiner(space() + "," + space(), "{" + space(), space() + "}");
        for (int i = random.nextInt(4); i > 0; i--) {
            String name = pick(NAMES);
            members.add("\"" + name + "\"" + space() + ":" + space() + value(name));
        }
        return members.toString();
    }

    private String value(String name) {
        if (name.equals("in") && random.nextInt(4) > 0) return object();
        String fitting = Map.of(
                        "count",
                        pick(NUMBERS),
                        "in.count",
                        pick(NUMBERS),
                        "score",
                        pick(NUMBERS),
                        "banned",
                        Boolean.toString(random.nextBoolean()),
                        "type",
                        "\"like\"",
                        "model",
                        "[" + pick(NUMBERS) + space() + "," + space() + pick(NUMBERS) + "]")
                .getOrDefault(name, pick(STRINGS));
        return random.nextInt(4) > 0 ? fitting : pick(pick(List.of(NUMBERS, STRINGS, OTHERS)));
    }

    /** Damages some, and puts each between bytes that are not to be read. */
    private byte[] padded(String json) {
        byte[] text = ("7" + json + "}").getBytes(UTF_8);
        while (random.nextInt(3) == 0)
            text[random.nextInt(text.length)] =
                    random.nextBoolean() ? NOISE[random.nextInt(NOISE.length)] : (byte) random.nextInt();
        return text;
    }

    private static String outcome(Schema source, Consumer<EventBatch> add) {
        EventBatch batch = new EventBatch(source);
        try {
            add.accept(batch);
            return "packed " + HexFormat.of().formatHex(batch.toBytes());
        } catch (RefusedException e) {
            return e.getMessage() + "; the batch has " + batch.sizeBytes();
        }
    }

    private String space() {
        return random.nextInt(6) == 0 ? " " : "";
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static String nested(int depth) {
        return "[".repeat(depth) + "]".repeat(depth);
    }

    private static List<String> words(String... lines) {
        List<String> words = new ArrayList<>();
        for (String line : lines) words.addAll(List.of(line.split(" ", -1)));
        return words;
    }
}
