package io.tidetable.system.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import com.google.protobuf.Timestamp;
import com.google.protobuf.WireFormat;
import com.google.type.Date;
import com.google.type.TimeOfDay;
import io.tidetable.client.Row;
import io.tidetable.kafka.common.RecordFormat;
import io.tidetable.kafka.common.RegistrySettings;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.kafka.registry.SchemaRegistry;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.batch.KafkaEntry;
import io.tidetable.wire.frame.Rejected;
import io.tidetable.wire.names.SourceNames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.provider.FileConfigProvider;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values that Avro's and Protobuf's own libraries wrote, through a source's decoder and a registry. */
class RegistryFormatsTest {
    private static final String PLACE = """
            {"type": "record", "name": "Place", "fields": [{"name": "city", "type": "string"}, {"name": "zip", "type": "int"}]}""";
    private static final String FIELDS =
            "n:INTEGER ts:INTEGER place.city:STRING type:CHOICE price:DOUBLE model:FLOATS note:STRING";

    private interface Writing {
        void to(CodedOutputStream out) throws IOException;
    }

    @AutoClose
    private final StubRegistry registry = new StubRegistry();

    private FieldCensus census;
    private RecordDecoder decoder;

    RegistryFormatsTest() throws IOException {}

    @Test
    void avroFillsFieldsByNameAndAnyDamageMakesOneLetterAtMost() throws IOException {
        String text = """
                {"type": "record", "name": "Click", "fields": [
                  {"name": "tags", "type": {"type": "map", "values": {"type": "array", "items": "string"}}},
                  {"name": "count", "aliases": ["n"], "type": "int"},
                  {"name": "next", "type": ["null", "Click"]},
                  {"name": "ts", "type": {"type": "long", "logicalType": "timestamp-micros"}},
                  {"name": "place", "type": ["null", "Place"]},
                  {"name": "type", "type": {"type": "enum", "name": "Type", "symbols": ["LIKE", "VIEW", "SHARE"]}},
                  {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 5, "scale": 2}},
                  {"name": "model", "type": {"type": "array", "items": "float"}},
                  {"name": "note", "type": ["null", "string", "long"]}]}""";
        int id = registry.register("AVRO", text, registry.register("AVRO", PLACE));
        var parser = new Schema.Parser();
        parser.parse(PLACE);
        Schema schema = parser.parse(text);
        String json = """
                {"tags": {"a": ["b"]}, "count": -3, "next": null, "ts": 1234567, "place": {"Place": {"city": "Köln", "zip": 5}},
                 "type": "LIKE", "price": "}", "model": [0.5, 2], "note": {"long": 7}}""";
        use(FIELDS, "format", "avro");

        byte[] value = StubRegistry.avro(id, schema, json);
        assertThat(decode(value)).isEqualTo("[-3, 1234, Köln, like, 1.25, [0.5, 2.0], 7]");
        assertThat(census.unread()).containsExactly("next", "place.zip", "tags");
        assertThat(decode(StubRegistry.avro(id, schema, json.replace("LIKE", "SHARE"))))
                .contains("field 'type'", "SHARE");
        assertThat(decode(Arrays.copyOf(value, value.length + 1))).contains("bytes are left over");
        damage(value);
    }

    @Test
    void protobufFillsFieldsByNameAndAnyDamageMakesOneLetterAtMost() throws IOException {
        int place = registry.register(
                "PROTOBUF", "syntax = \"proto3\"; package shop.geo; message Place { string city = 1; }");
        int id = registry.register("PROTOBUF", """
                syntax = "proto3";
                package shop;
                import "place.proto";
                import "confluent/meta.proto";
                import "google/protobuf/timestamp.proto";
                import "google/protobuf/wrappers.proto";
                enum ClickType { CLICK_TYPE_LIKE = 0; CLICK_TYPE_VIEW = 1; }
                message Other { google.protobuf.Int64Value n = 1; }
                message Outer {
                  message Click {
                    sint32 n = 1 [(confluent.field_meta) = { doc: "how many" }];
                    google.protobuf.Timestamp ts = 2;
                    geo.Place place = 3;
                    ClickType type = 4;
                    uint64 price = 5;
                    repeated float model = 6;
                    oneof remark { string note = 7; Click next = 8; }
                    map<string, string> tags = 9;
                  }
                }""", place);
        use(FIELDS, "format", "protobuf");

        byte[] value = protobuf(id, List.of(1, 0), out -> {
            out.writeSInt32(1, 99);
            out.writeMessage(
                    2,
                    Timestamp.newBuilder().setSeconds(1).setNanos(234_567_000).build());
            out.writeMessage(3, StringValue.of("Köln"));
            out.writeEnum(4, 1);
            out.writeUInt64(5, Long.MIN_VALUE);
            out.writeByteArray(6, new byte[] {0, 0, 0, 0x3f});
            out.writeFloat(6, 2);
            out.writeString(7, "hi");
            out.writeMessage(9, StringValue.of("key"));
            out.writeSInt32(1, -3);
        });
        assertThat(decode(value)).isEqualTo("[-3, 1234, Köln, view, 9.223372036854776E18, [0.5, 2.0], hi]");
        assertThat(census.unread()).containsExactly("next", "tags");
        assertThat(decode(protobuf(id, List.of(1, 0), _ -> {}))).startsWith("[0, 0, , like, 0.0, ");
        assertThat(decode(protobuf(id, List.of(), out -> out.writeMessage(1, Int64Value.of(8)))))
                .startsWith("[8, ");
        assertThat(decode(protobuf(id, List.of(2), _ -> {}))).contains("no message at [2]");
        damage(value);
    }

    @Test
    void proto2GivesItsDeclaredDefaults() throws IOException {
        int id = registry.register(
                "PROTOBUF",
                "message M { optional int32 n = 1 [default = 7]; optional string s = 2 [default = \"x\"]; }");
        use("n:INTEGER s:STRING", "format", "protobuf");
        assertThat(decode(protobuf(id, List.of(), _ -> {}))).isEqualTo("[7, x]");
    }

    @Test
    void proto2DefaultsFollowTheRulesForLiterals() throws IOException {
        int id = registry.register("PROTOBUF", """
                enum click_type { CLICK_TYPE_LIKE = 5; CLICK_TYPE_VIEW = 6; }
                message M {
                  optional int32 octal = 1 [default = 0644];
                  optional sint64 hex = 2 [default = -0x10];
                  optional string s = 3 [default = "\\342\\202\\254é\\u20ac"];
                  optional click_type named = 4 [default = CLICK_TYPE_VIEW];
                  optional click_type first = 5;
                  optional click_type type = 6;
                  optional double low = 7 [default = -inf];
                }""");
        use(
                "octal:INTEGER hex:INTEGER s:STRING named:INTEGER first:INTEGER type:CHOICE low:DOUBLE",
                "format",
                "protobuf");
        assertThat(decode(protobuf(id, List.of(), _ -> {}))).isEqualTo("[420, -16, €é€, 6, 5, like, -Infinity]");
    }

    @Test
    void groupsExtensionsAndBuiltInImportsAreReadAndAOneOfKeepsItsLastMember() throws IOException {
        int id = registry.register("PROTOBUF", """
                import "google/type/money.proto";
                message M {
                  optional group Price = 1 { optional int64 units = 2; }
                  optional google.type.Money cost = 3;
                  oneof v { int64 a = 4; int64 b = 5; int64 other = 6; }
                  extensions 100 to 199;
                }
                extend M { optional int64 more = 100; }""");
        use("price.units:INTEGER cost.currency_code:STRING a:INTEGER b:INTEGER more:INTEGER", "format", "protobuf");
        Writing fields = out -> {
            out.writeTag(1, WireFormat.WIRETYPE_START_GROUP);
            out.writeInt64(2, 9);
            out.writeTag(1, WireFormat.WIRETYPE_END_GROUP);
            out.writeMessage(3, StringValue.of("EUR"));
            out.writeInt64(4, 5);
            out.writeInt64(5, 6);
            out.writeInt64(100, 7);
        };
        assertThat(decode(protobuf(id, List.of(), fields))).isEqualTo("[9, EUR, 0, 6, 7]");
        assertThat(decode(protobuf(id, List.of(), out -> {
                    fields.to(out);
                    out.writeInt64(6, 1);
                })))
                .isEqualTo("[9, EUR, 0, 0, 7]");
        damage(protobuf(id, List.of(), fields));
    }

    @Test
    void aProtobufFieldIsReadThoughAnotherImportNamesAnOlderVersionOfItsFile() throws IOException {
        int older = registry.registerAs("money.proto", "PROTOBUF", "message Money { optional string currency = 2; }");
        int newer = registry.registerAs(
                "money.proto", "PROTOBUF", "message Money { optional int64 cents = 1; optional string currency = 2; }");
        int coupon = registry.register("PROTOBUF", "message Coupon { optional Money worth = 1; }", older);
        use("price.cents:INTEGER", "format", "protobuf");
        for (int[] imports : new int[][] {{newer, coupon}, {coupon, newer}}) {
            int id = registry.register("PROTOBUF", "message Order { optional Money price = 1; }", imports);
            assertThat(decode(protobuf(id, List.of(), out -> out.writeMessage(1, Int64Value.of(1250)))))
                    .isEqualTo("[1250]");
        }
    }

    @Test
    void ofTwoVersionsOfAnAvroTypeTheFirstCounts() {
        int older = registry.registerAs("Place", "AVRO", PLACE.replace("zip", "code"));
        int newer = registry.registerAs("Place", "AVRO", PLACE);
        String holder =
                "{\"type\": \"record\", \"name\": \"%s\", \"fields\": [{\"name\": \"place\", \"type\": \"Place\"}]}";
        int id = registry.register(
                "AVRO", holder.formatted("Order"), newer, registry.register("AVRO", holder.formatted("Shop"), older));
        use("place.zip:INTEGER", "format", "avro");
        assertThat(decode(StubRegistry.framed(id, new byte[] {2, 'a', 10}))).isEqualTo("[5]");
    }

    @Test
    void anIntegerThatARealFieldWouldRoundIsADeadLetter() throws IOException {
        int id = registry.register("PROTOBUF", "message M { optional int64 x = 1; }");
        use("x:DOUBLE", "format", "protobuf");
        assertThat(decode(protobuf(id, List.of(), out -> out.writeInt64(1, (1L << 53) + 1))))
                .contains("would round");
        assertThat(decode(protobuf(id, List.of(), out -> out.writeInt64(1, (1L << 53) + 2))))
                .isEqualTo("[9.007199254740994E15]");
    }

    @Test
    void aTimestampHasTheUnitThatItsFieldsNameGives() throws IOException {
        int id = registry.register("PROTOBUF", """
                import "google/protobuf/timestamp.proto";
                message M { optional google.protobuf.Timestamp at_s = 1; optional google.protobuf.Timestamp at_us = 2; }""");
        var time = com.google.protobuf.Timestamp.newBuilder()
                .setSeconds(7)
                .setNanos(123_456_789)
                .build();
        use("at_s:INTEGER at_us:INTEGER", "format", "protobuf");
        assertThat(decode(protobuf(id, List.of(), out -> {
                    out.writeMessage(1, time);
                    out.writeMessage(2, time);
                })))
                .isEqualTo("[7, 7123456]");
    }

    @Test
    void eachMessageOfAProtoFileHasItsOwnNames() throws IOException {
        int id = registry.register(
                "PROTOBUF", "message A { optional int64 price = 1; } message B { optional int64 amount = 1; }");
        use("price:INTEGER", "format", "protobuf");
        List<String> shapes = new ArrayList<>();
        for (int message : List.of(0, 1, 0)) {
            var value = ByteBuffer.wrap(protobuf(id, List.of(message), out -> out.writeInt64(1, 5)));
            decoder.add(
                    new ConsumerRecord<>("t", 0, 0, null, value),
                    (_, shape) -> shapes.add(shape.lacking() + " " + shape.unread()));
        }
        assertThat(shapes).containsExactly("{} []", "{0} [amount]", "{} []");
    }

    @Test
    void aServerThatLagsIsNotBelievedAndAMissingReferenceIsAskedForAgain() throws IOException {
        int id = registry.register("PROTOBUF", "message Order { optional Money price = 1; }", 2);
        byte[] value = protobuf(id, List.of(), out -> out.writeMessage(1, Int64Value.of(3)));
        try (var lagging = new StubRegistry()) {
            use(
                    "price.cents:INTEGER",
                    "format",
                    "protobuf",
                    "schema.registry.url",
                    lagging.url() + "," + registry.url());
            assertThat(decode(value)).contains("has no schema at /subjects");
            registry.register("PROTOBUF", "message Money { optional int64 cents = 1; }");
            assertThat(decode(value)).isEqualTo("[3]");
        }
    }

    @Test
    void aConfigProviderFillsInTheRegistrysCredentials(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("provided"), "login=" + StubRegistry.USER_INFO);
        use(
                "city:STRING",
                "format",
                "avro",
                "config.providers",
                "file",
                "config.providers.file.class",
                FileConfigProvider.class.getName(),
                "schema.registry.basic.auth.user.info",
                "${file:" + file + ":login}");
        assertThat(decode(StubRegistry.framed(registry.register("AVRO", PLACE), new byte[] {2, 'a', 0})))
                .isEqualTo("[a]");
    }

    @Test
    void aNullEnvelopeIsATombstone() throws IOException {
        String text =
                "{\"type\": \"record\", \"name\": \"Change\", \"fields\": [{\"name\": \"after\", \"type\": [\"null\", "
                        + PLACE + "]}]}";
        int id = registry.register("AVRO", text);
        Schema schema = new Schema.Parser().parse(text);
        byte[] insert = StubRegistry.avro(id, schema, "{\"after\": {\"Place\": {\"city\": \"Ulm\", \"zip\": 5}}}");
        use("city:STRING gone:BOOLEAN", "format", "avro", "envelope", "after", "field.gone", "tombstone");
        assertThat(decode(insert)).isEqualTo("[Ulm, false]");
        assertThat(decode(StubRegistry.avro(id, schema, "{\"after\": null}"))).isEqualTo("[, true]");
        use("city:STRING", "format", "avro", "envelope", "payload");
        assertThat(decode(insert)).contains("lacks the record that kafka.events.envelope names");
    }

    @Test
    void aRecordWaitsUnlessTheRegistrySpeaksAgainstIt() {
        byte[] value = StubRegistry.framed(registry.register("AVRO", PLACE), new byte[] {2, 'a', 0});
        use("city:STRING", "format", "avro");
        registry.down = true;
        assertThatThrownBy(() -> decode(value))
                .isInstanceOf(KafkaException.class)
                .hasMessageContaining("status 500");
        registry.down = false;
        assertThat(decode(value)).isEqualTo("[a]");
        assertThat(decode(new byte[] {'{', '}'})).contains("does not start with a zero byte");
        assertThat(decode(StubRegistry.framed(77, new byte[0]))).contains("has no schema 77");
        assertThat(decode(StubRegistry.framed(registry.register("JSON", "{}"), new byte[0])))
                .contains("it is JSON");

        use("city:STRING", "format", "avro", "schema.registry.url", registry.url() + "/elsewhere");
        assertThatThrownBy(() -> decode(value)).hasMessageContaining("status 404");
        use("city:STRING", "format", "avro", "schema.registry.url", registry.url() + "/elsewhere," + registry.url());
        assertThat(decode(value)).isEqualTo("[a]");
        use("city:STRING", "format", "avro", "schema.registry.basic.auth.user.info", "reader:guess");
        assertThatThrownBy(() -> decode(value))
                .hasMessageContaining("status 401")
                .hasMessageNotContaining("guess");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            io.debezium.time.MicroTimestamp          | long   | 1799400123456789                   | paid_ms  | [1799400123456]
            io.debezium.time.MicroTimestamp          | long   | -1                                 | paid     | [-1]
            io.debezium.time.MicroTimestamp          | long   | 9223372036825200000                | paid_ns  | too large
            io.debezium.time.NanoTimestamp           | long   | 1799400123456789012                | paid_us  | [1799400123456789]
            io.debezium.time.Timestamp               | long   | 1799400123456                      | paid_s   | [1799400123]
            org.apache.kafka.connect.data.Timestamp  | long   | 1799400123456                      | paid_us  | [1799400123456000]
            io.debezium.time.ZonedTimestamp          | string | "1970-01-01T01:00:01.234567+01:00" | paid     | [1234]
            io.debezium.time.ZonedTimestamp          | string | "infinity"                         | paid     | is no time
            io.debezium.time.IsoTimestamp            | string | "1970-01-01T00:00:02.9Z"           | paid_s   | [2]
            io.debezium.time.Date                    | int    | 2                                  | paid_at  | [172800000]
            io.debezium.time.Date                    | int    | 2                                  | birthday | [2]
            org.apache.kafka.connect.data.Date       | int    | -2                                 | paid_s   | [-172800]
            io.debezium.time.IsoDate                 | string | "1970-01-03Z"                      | paid_ms  | [172800000]
            io.debezium.time.IsoDate                 | string | "1970-01-03Z"                      | birthday | [2]
            io.debezium.time.Time                    | int    | 61500                              | opens_s  | [61]
            org.apache.kafka.connect.data.Time       | int    | 61500                              | opens_us | [61500000]
            io.debezium.time.MicroTime               | long   | 61500000                           | opens    | [61500]
            io.debezium.time.NanoTime                | long   | 61500000000                        | opens_ms | [61500]
            io.debezium.time.ZonedTime               | string | "02:01:01.5+02:00"                 | opens_ms | [61500]
            io.debezium.time.IsoTime                 | string | "00:01:01.5Z"                      | opens_ms | [61500]
            io.debezium.time.MicroDuration           | long   | -1500                              | took_ms  | [-1]
            io.debezium.time.MicroDuration           | double | 2500.0                             | took_ms  | [2]
            io.debezium.time.NanoDuration            | long   | 2500000000                         | took_s   | [2]
            io.debezium.time.Interval                | string | "P0Y0M1DT0H0M1.5S"                 | took_ms  | [86401500]
            io.debezium.time.Interval                | string | "P0Y1M0DT0H0M0S"                   | took_ms  | fixed length
            io.debezium.time.Year                    | int    | 2027                               | paid_at  | [2027]
            com.example.MicroTimestamp               | long   | 5000                               | paid_ms  | [5000]
            """)
    void aTimeOfKafkaConnectHasItsFieldsUnitInEveryFormat(
            String name, String type, String value, String field, String expected) throws IOException {
        String avro = """
                {"type": "record", "name": "R", "fields": [{"name": "%s", "type": ["null", {"type": "%s", "connect.name": "%s"}]}]}""".formatted(field, type, name);
        use(field + ":INTEGER", "format", "avro");
        String datum = "{\"%s\": {\"%s\": %s}}".formatted(field, type, value);
        assertThat(decode(StubRegistry.avro(registry.register("AVRO", avro), new Schema.Parser().parse(avro), datum)))
                .contains(expected);

        int proto = registry.register("PROTOBUF", """
                syntax = "proto3";
                message M { %s %s = 1 [(confluent.field_meta) = {params: [{value: "%s", key: "connect.name"}]}]; }""".formatted(type.replaceAll("long|int", "int64"), field, name));
        use(field + ":INTEGER", "format", "protobuf");
        assertThat(decode(protobuf(proto, List.of(), out -> {
                    switch (type) {
                        case "string" -> out.writeString(1, value.replace("\"", ""));
                        case "double" -> out.writeDouble(1, Double.parseDouble(value));
                        default -> out.writeInt64(1, Long.parseLong(value));
                    }
                })))
                .contains(expected);

        String row = "{\"é\": [1], \"%s\": %s }".formatted(field, value);
        int json = registry.register("JSON", """
                {"properties": {"before": {"$id": "#id1", "properties": {"%s": {"oneOf": [{"type": "null"}, {"title": "%s"}]}}},
                                "after": {"oneOf": [{"type": "null"}, {"$ref": "#id1"}]}}}""".formatted(field, name));
        use(field + ":INTEGER", "envelope", "after");
        assertThat(decode(StubRegistry.framed(json, ("{\"after\":" + row + "}").getBytes(UTF_8))))
                .contains(expected);

        String schema = """
                "schema": {"fields": [{"field": "after", "fields": [{"name": "%s", "field": "%s"}]}]}""".formatted(name, field);
        String payload = "\"payload\": {\"after\": " + row + "}";
        use(field + ":INTEGER", "envelope", "payload.after");
        for (String members : List.of(schema + "," + payload, payload + "," + schema))
            assertThat(decode(("{" + members + "}").getBytes(UTF_8))).contains(expected);
    }

    @Test
    void eachJsonValueHasTheTimesOfItsOwnSchemaAndAStringFieldKeepsItsText() {
        String value = """
                {"schema": {"fields": [{"name": "io.debezium.time.%s", "field": "a_ms"}, {"name": "io.debezium.time.ZonedTimestamp", "field": "zoned"}]},
                 "payload": {"zoned": "1970-01-01T00:00:01Z", "a_ms": %s}}""";
        use("a_ms:INTEGER zoned:STRING", "envelope", "payload");
        assertThat(Stream.of(
                                value.formatted("MicroTimestamp", "7000000"),
                                value.formatted("NanoTimestamp", "7000000"),
                                value.formatted("NanoTimestamp", "null"),
                                "{\"schema\": null, \"payload\": {\"a_ms\": 7000000}}")
                        .map(each -> decode(each.getBytes(UTF_8))))
                .containsExactly(
                        "[7000, 1970-01-01T00:00:01Z]",
                        "[7, 1970-01-01T00:00:01Z]",
                        "[0, 1970-01-01T00:00:01Z]",
                        "[7000000, ]");
    }

    @Test
    void theDatesAndTimesOfDayOfAvroAndProtobufHaveTheirFieldsUnits() throws IOException {
        String avro = """
                {"type": "record", "name": "R", "fields": [{"name": "due_s", "type": {"type": "int", "logicalType": "date"}},
                  {"name": "opens_ms", "type": {"type": "long", "logicalType": "time-micros"}}]}""";
        use("due_s:INTEGER opens_ms:INTEGER", "format", "avro");
        assertThat(decode(StubRegistry.avro(
                        registry.register("AVRO", avro),
                        new Schema.Parser().parse(avro),
                        "{\"due_s\": 2, \"opens_ms\": 3661500000}")))
                .isEqualTo("[172800, 3661500]");

        int id = registry.register("PROTOBUF", """
                syntax = "proto3";
                import "google/type/date.proto";
                import "google/type/timeofday.proto";
                message M { google.type.Date due_s = 1; google.type.TimeOfDay opens_ms = 2; }""");
        use("due_s:INTEGER opens_ms:INTEGER", "format", "protobuf");
        assertThat(decode(protobuf(id, List.of(), out -> {
                    out.writeMessage(
                            1,
                            Date.newBuilder()
                                    .setYear(1970)
                                    .setMonth(1)
                                    .setDay(3)
                                    .build());
                    out.writeMessage(
                            2,
                            TimeOfDay.newBuilder()
                                    .setHours(1)
                                    .setMinutes(1)
                                    .setSeconds(1)
                                    .setNanos(500_000_000)
                                    .build());
                })))
                .isEqualTo("[172800, 3661500]");
    }

    @Test
    void aHeaderMayNameTheSchema() {
        use("city:STRING", "format", "avro");
        assertThat(decode(new byte[] {2, 'a', 0}, guidHeader(registry.register("AVRO", PLACE))))
                .isEqualTo("[a]");

        int id = registry.register(
                "PROTOBUF", "syntax = \"proto3\"; message A { int32 a = 1; } message B { int32 b = 1; }");
        use("a:INTEGER b:INTEGER", "format", "protobuf");
        assertThat(decode(new byte[] {8, 5}, guidHeader(id))).isEqualTo("[5, 0]");
        assertThat(decode(new byte[] {8, 5}, guidHeader(id, (byte) 2, (byte) 2)))
                .isEqualTo("[0, 5]");
    }

    @Test
    void aRecordWaitsWhileOneServerIsDownAndTheOtherLacksItsSchema() throws IOException {
        byte[] value = StubRegistry.framed(registry.register("AVRO", PLACE), new byte[] {2, 'a', 0});
        try (var behind = new StubRegistry()) {
            use("city:STRING", "format", "avro", "schema.registry.url", registry.url() + "," + behind.url());
            registry.down = true;
            assertThatThrownBy(() -> decode(value)).hasMessageContaining("may be behind");
            var _ = behind.register("AVRO", PLACE);
            assertThat(decode(value)).isEqualTo("[a]");
        }
    }

    @Test
    void anAccountWithoutAnyRightIsRefusedButNotOneThatLacksOnlySomeSubject() {
        var login = new SchemaRegistry(new RegistrySettings(
                RegistrySettings.SchemaType.AVRO,
                List.of(registry.url()),
                Map.of("schema.registry.basic.auth.user.info", StubRegistry.USER_INFO)));
        registry.forbidden = "/";
        assertThatThrownBy(login::requireLogin).isInstanceOf(AuthorizationException.class);
        registry.forbidden = "/schemas/ids/1";
        assertThat(catchThrowable(login::requireLogin) instanceof AuthorizationException)
                .isFalse();
    }

    private static Header guidHeader(int id, byte... messageIndexes) {
        return new RecordHeader(
                "__value_schema_id",
                ByteBuffer.allocate(17 + messageIndexes.length)
                        .put((byte) 1)
                        .putLong(0)
                        .putLong(Long.parseLong(Integer.toString(id), 16))
                        .put(messageIndexes)
                        .array());
    }

    @Test
    void wrongSettingsAreRefusedWithoutTheirSecrets() {
        assertThatThrownBy(() -> use(FIELDS, "format", "xml")).hasMessageContaining("json, avro or protobuf");
        assertThatThrownBy(() -> use(
                        FIELDS,
                        "format",
                        "avro",
                        "schema.registry.url",
                        registry.url().replace("//", "//me:secret@")))
                .hasMessageContaining("Credentials go in")
                .hasMessageNotContaining("secret");
    }

    /** Each damaged value must take one place in the batch, and leave nothing behind for the next. */
    private void damage(byte[] value) {
        String whole = decode(value);
        var random = new Random(1);
        for (int i = 0; i < 5000; i++) {
            byte[] damaged =
                    Arrays.copyOf(value, random.nextBoolean() ? value.length : random.nextInt(6, value.length));
            damaged[random.nextInt(5, damaged.length)] = (byte) random.nextInt();
            decode(damaged);
            assertThat(decode(value)).isEqualTo(whole);
        }
    }

    private static byte[] protobuf(int id, List<Integer> indexes, Writing fields) throws IOException {
        var body = new ByteArrayOutputStream();
        CodedOutputStream out = CodedOutputStream.newInstance(body);
        out.writeSInt32NoTag(indexes.size());
        for (int index : indexes) out.writeSInt32NoTag(index);
        fields.to(out);
        out.flush();
        return StubRegistry.framed(id, body.toByteArray());
    }

    private void use(String declared, String... pairs) {
        List<Catalog.Field> fields = Stream.of(declared.split(" ", -1))
                .map(RegistryFormatsTest::field)
                .toList();
        Map<String, String> settings = new HashMap<>(Map.of(
                "schema.registry.url", registry.url(), "schema.registry.basic.auth.user.info", StubRegistry.USER_INFO));
        for (int i = 0; i < pairs.length; i += 2) settings.put(pairs[i], pairs[i + 1]);
        var format =
                RecordFormat.parse(new Catalog.Source("events", fields, true), 0, Set.of(), SourceNames.NONE, settings);
        census = new FieldCensus(format);
        decoder = new RecordDecoder(format, census);
    }

    private static Catalog.Field field(String declared) {
        String[] parts = declared.split(":", 2);
        FieldType type = FieldType.valueOf(parts[1]);
        return new Catalog.Field(
                parts[0],
                type,
                type == FieldType.FLOATS ? 2 : parts[0].equals("zoned") ? 32 : 16,
                type == FieldType.CHOICE ? List.of("view", "like") : List.of(),
                Long.MIN_VALUE,
                false);
    }

    /** The event's values, or the dead letter's cause. What is fetched lies inside a larger array. */
    private String decode(byte[] value, Header... headers) {
        decoder.clear();
        ByteBuffer fetched =
                ByteBuffer.allocate(value.length + 20).put(3, value).slice(3, value.length);
        var record = new ConsumerRecord<ByteBuffer, ByteBuffer>("clicks", 0, 0, null, fetched);
        for (Header header : headers) record.headers().add(header);
        boolean isEvent = decoder.add(record);
        assertThat(decoder.batch().count()).isOne();
        byte[] batch = decoder.batch().toBytes();
        var in = new PackedReader(batch, 0, batch.length);
        int from = in.skip(in.length()) + KafkaEntry.HEADER_BYTES;
        if (!isEvent) return Rejected.unpack(batch, from, batch.length).cause();
        return Arrays.deepToString(new Row(decoder.batch().source(), Arrays.copyOfRange(batch, from, batch.length))
                .values()
                .toArray());
    }
}
