package io.tidetable.client.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.RowUpdate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a read shows of a value can be written back, and is then the same value. */
class ExactValuesTest {
    private static final Schema TABLE = new Schema(
            "t",
            1,
            List.of(
                    new Catalog.Field("text", FieldType.STRING, 2, List.of(), Long.MIN_VALUE, false),
                    new Catalog.Field("vector", FieldType.FLOATS, 1, List.of(), Long.MIN_VALUE, false)));
    private static final byte[] BINARY = {(byte) 0xfe, 1};

    /** Rounding this number to a double first gives the next float. */
    private static final Row ROW = Row.of(TABLE, List.of(BINARY, new float[] {7.038531e-26f}));

    @Test
    void asAnEvent() {
        assertThat(ROW.toString()).contains("\"text\":{\"base64\":\"/gE=\"}");
        assertThat(ROW.getBytes("text")).isEqualTo(BINARY);
        byte[] json = ROW.toString().getBytes(UTF_8);
        var batch = new EventBatch(TABLE);
        EventJson.strict().add(json, 0, json.length, batch);
        assertThat(batch.toBytes()).endsWith(ROW.packed());
    }

    @Test
    void asAnUpdate() {
        RowUpdate update = UpdateJson.parse(RowKey.of("t", "k"), ("{\"set\":" + ROW + "}").getBytes(UTF_8))
                .resolve(TABLE);
        assertThat(ROW.packed())
                .startsWith(update.edits().get(0).value())
                .endsWith(update.edits().get(1).value());
    }

    @Test
    void asText() {
        Object vector = Values.parse(TABLE.fields().get(1), "7.038531e-26");
        assertThat(Row.of(TABLE, List.of(BINARY, vector)).packed()).isEqualTo(ROW.packed());
    }

    @Test
    void aKeyThatIsNotTextIsBase64() {
        assertThat(new JsonText(0).raw("{").key(BINARY, 0, 2)).hasToString("{\"key_base64\":\"/gE=\"");
    }
}
