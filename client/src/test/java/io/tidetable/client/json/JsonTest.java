package io.tidetable.client.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.*;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.EventBatch;
import io.tidetable.client.FakeCluster;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.Update;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.*;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonTest {
    private static final Schema EVENTS = new Schema("events", 0, FakeCluster.EVENT_FIELDS);
    private static final Schema TABLE = new Schema("t", 1, FakeCluster.ROW_FIELDS);
    private static final String GOOD = "{\"ms\":3,\"type\":\"like\",\"viewer\":\"é\"}";

    @Test
    void linesArePackedInSchemaOrder() {
        EventBatch batch = new EventBatch(EVENTS);
        byte[] text = (GOOD + "\r\n \r\n{\"viewer\":\"b\",\"ms\":null}").getBytes(UTF_8);
        EventJson.strict().addLines(text, 0, text.length, 1, batch);
        assertThat(batch.count()).isEqualTo(2);
        assertThat(batch.toBytes()).containsExactly(5, 2, 0xC3, 0xA9, 1, 6, 4, 1, 'b', 0, 0);
    }

    @Test
    void aWholeNumberMayHaveThePointThatDataFramesGiveIt() {
        EventBatch batch = new EventBatch(EVENTS);
        byte[] text = GOOD.replace("3", "3.0").getBytes(UTF_8);
        EventJson.strict().add(text, 0, text.length, batch);
        assertThat(batch.toBytes()).containsExactly(5, 2, 0xC3, 0xA9, 1, 6);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"viewer":"a","colour":1}               | unknown field 'colour'
            {"viewer":1.0}                          | 'viewer' takes a string
            {"viewer":"a","ms":1.5}                 | 'ms' takes a 64-bit integer
            {"viewer":"a","ms":1.5E18}              | integer, not 1.5E18
            {"viewer":"a","ms":9007199254740993.0}  | 'ms' takes a 64-bit integer
            {"viewer":"a","ms":"1.000"}             | 'ms' takes a 64-bit integer
            {"viewer":"a","ms":9223372036854775808} | 'ms' takes a 64-bit integer
            {"viewer":"a","ms":-1}                  | 'ms' is 0 or more
            {"viewer":"a","type":"poke"}            | one of [view, like]
            {"viewer":""}                           | 'viewer' cannot be empty
            {"ms":1}                                | 'viewer' is missing
            {"viewer":"ééééééééé"}                  | at most 16 bytes
            {"viewer":"a","viewer":"b"}             | 'viewer' is named twice
            {"viewer":"a","ms":1,"ms":null}         | 'ms' is named twice
            {"viewer":"a","ms":null,"ms":1}         | 'ms' is named twice
            {"viewer":null}                         | 'viewer' is missing
            {"viewer":"\\ud800"}                    | surrogate
            {"viewer":"a"                           | malformed JSON
            {"viewer":"a"} {"viewer":"b"}           | more follows
            [1]                                     | must be a JSON object
            """)
    void aBadLineIsNamedWithItsCauseAndAddsNothing(String line, String cause) {
        EventBatch batch = new EventBatch(EVENTS);
        byte[] text = (GOOD + "\n\n" + line + "\n" + GOOD).getBytes(UTF_8);
        assertThatThrownBy(() -> EventJson.strict().addLines(text, 0, text.length, 1, batch))
                .isInstanceOf(RefusedException.class)
                .hasMessageStartingWith("line 3: ")
                .hasMessageContaining(cause);
        assertThat(batch.count()).isEqualTo(1);
    }

    @Property
    void damagedJsonIsTakenOrRefusedAndNothingElse(
            @ForAll @IntRange(max = 35) int at, @ForAll @Size(max = 3) byte[] noise) {
        byte[] text = GOOD.getBytes(UTF_8);
        System.arraycopy(noise, 0, text, at, Math.min(noise.length, text.length - at));
        Throwable thrown = catchThrowable(() -> EventJson.strict().add(text, 0, text.length, new EventBatch(EVENTS)));
        assertThat(thrown == null || thrown instanceof RefusedException)
                .as("%s", thrown)
                .isTrue();
    }

    @Property
    void everyValueSurvivesTheWayThroughJson(
            @ForAll long count, @ForAll long scoreBits, @ForAll int floatBits, @ForAll @Size(max = 8) byte[] sketch) {
        Row row = Row.of(TABLE, List.of(count, Double.longBitsToDouble(scoreBits), true, "\"😀\n", sketch, new float[] {
            Float.intBitsToFloat(floatBits), -0f
        }));
        byte[] text = row.toString().getBytes(UTF_8);
        EventBatch batch = new EventBatch(TABLE);
        EventJson.strict().add(text, 0, text.length, batch);
        Row back = new Row(TABLE, Arrays.copyOfRange(batch.toBytes(), 1, batch.sizeBytes()));
        assertThat(back.values().toArray()).isEqualTo(row.values().toArray());
    }

    @Test
    void anExportedLineHasOneRow() {
        byte[] line = "{\"key\":\"a\",\"row\":{\"ms\":1},\"row\":{}}".getBytes(UTF_8);
        var rows = new ExportJson(new Schema("t", 1, EVENTS.fields().subList(1, 3)), EventJson.strict());
        assertThatThrownBy(() -> rows.add(line, 0, line.length, new EventBatch(EVENTS)))
                .hasMessage("'row' is named twice");
    }

    @Test
    void anUpdateIsReadFromJson() {
        RowKey key = RowKey.of("t", "k");
        Update parsed = UpdateJson.parse(key, "{\"add\":{\"score\":2},\"set\":{\"model\":[1,2.5]}}".getBytes(UTF_8));
        Update built = Update.of(key).set("model", new float[] {1, 2.5f}).add("score", 2.0);
        assertThat(parsed.resolve(TABLE)).usingRecursiveComparison().isEqualTo(built.resolve(TABLE));
        assertThatThrownBy(() -> UpdateJson.parse(key, "{\"put\":{}}".getBytes(UTF_8)))
                .hasMessageContaining("'put'");
    }
}
