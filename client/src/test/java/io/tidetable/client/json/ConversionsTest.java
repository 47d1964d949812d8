package io.tidetable.client.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values of another type than their field's, and nested ones. */
class ConversionsTest {
    private static final Schema SOURCE = new Schema(
            "orders",
            0,
            List.of(
                    field("note", FieldType.STRING),
                    field("cents", FieldType.INTEGER),
                    field("price", FieldType.DOUBLE),
                    field("paid", FieldType.BOOLEAN),
                    new Catalog.Field("kind", FieldType.CHOICE, 0, List.of("buy", "sell"), 0, false),
                    field("ts", FieldType.INTEGER),
                    field("paid_at_s", FieldType.INTEGER),
                    field("timeUs", FieldType.INTEGER),
                    field("user.id", FieldType.STRING),
                    field("user.home.zip", FieldType.INTEGER)));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            note      | 123456789012345678901234567890       | 123456789012345678901234567890
            note      | 1.50                                 | 1.50
            note      | true                                 | true
            cents     | "250"                                | 250
            cents     | "-9223372036854775808"               | -9223372036854775808
            cents     | "12.00"                              | 12
            cents     | 1.5E3                                | 1500
            price     | "2.5"                                | 2.5
            price     | "-inf"                               | -Infinity
            price     | "nan"                                | NaN
            price     | NaN                                  | NaN
            price     | -Infinity                            | -Infinity
            paid      | "TRUE"                               | true
            paid      | "t"                                  | true
            paid      | 1                                    | true
            cents     | "−40"                                | -40
            kind      | " sell "                             | sell
            kind      | "SELL"                               | sell
            ts        | "2023-11-14T22:13:20.5Z"             | 1700000000500
            ts        | "2023-11-14 23:13:20+01"             | 1700000000000
            ts        | "2023-11-15T03:43:20.000+05:30"      | 1700000000000
            ts        | "2023-11-14T17:13:20-0500"           | 1700000000000
            ts        | "1969-12-31T23:59:59.999Z"           | -1
            paid_at_s | "2023-11-14T22:13:20Z"               | 1700000000
            timeUs    | "2023-11-14T22:13:20.000001+00:00"   | 1700000000000001
            """)
    void aValueThatConvertsWithoutLossIsRead(String field, String json, String value) {
        assertThat(valueOf(field, "{\"" + field + "\":" + json + "}")).hasToString(value);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"cents":"2.5"}                            | takes a 64-bit integer
            {"cents":""}                               | takes a 64-bit integer
            {"cents":1.0000000000000000001}            | takes a 64-bit integer
            {"cents":1e-99999999999}                   | takes a 64-bit integer
            {"cents":true}                             | takes a 64-bit integer
            {"price":"1d"}                             | takes a number
            {"price":"1e999"}                          | takes a number
            {"price":1e999}                            | too large
            {"cents":NaN}                              | takes a 64-bit integer
            {"note":NaN}                               | takes a string
            [{"note":"a"}]                             | not a list; jq
            {"paid":2}                                 | takes true or false
            {"kind":1}                                 | takes one of
            {"cents":"2023-11-14T22:13:20Z"}           | does not say that it is a time
            {"ts":"2023-11-14T22:13:20"}               | have its zone
            {"ts":"2023-02-30T22:13:20Z"}              | in range
            {"ts":"2023-11-14T22:13:20.0005Z"}         | it counts millis
            {"user":"a"}                               | 'user' must be a JSON object
            {"user":{"name":"a"}}                      | unknown field 'user.name'
            {"user":{"id":"a"},"user.id":"b"}          | 'user.id' is named twice
            {"user":{"id":"a"},"user":null}            | 'user.id' is named twice
            """)
    void anyOtherIsRefusedWithItsCause(String json, String cause) {
        assertThatThrownBy(() -> valueOf("note", json))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining(cause);
    }

    @Test
    void aFieldWithDotsIsReadFromNestedObjects() {
        List<String> unknown = new ArrayList<>();
        Row row = read(
                EventJson.ignoringUnknown(unknown::add),
                "{\"user\":{\"home\":{\"zip\":8001,\"town\":{}},\"id\":7},\"cents\":1}");
        assertThat(row.getString("user.id")).isEqualTo("7");
        assertThat(row.getLong("user.home.zip")).isEqualTo(8001);
        assertThat(row.getLong("cents")).isEqualTo(1);
        assertThat(unknown).containsExactly("user.home.town");
        assertThat(valueOf("user.id", "{\"user\":null}")).isEqualTo("");
    }

    private static Object valueOf(String field, String json) {
        return read(EventJson.strict(), json).values().get(SOURCE.field(field));
    }

    private static Row read(EventJson reader, String json) {
        EventBatch batch = new EventBatch(SOURCE);
        byte[] text = json.getBytes(UTF_8);
        reader.add(text, 0, text.length, batch);
        return new Row(SOURCE, Arrays.copyOfRange(batch.toBytes(), 1, batch.sizeBytes()));
    }

    private static Catalog.Field field(String name, FieldType type) {
        return new Catalog.Field(name, type, 64, List.of(), Long.MIN_VALUE, false);
    }
}
