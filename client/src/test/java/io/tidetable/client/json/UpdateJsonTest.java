package io.tidetable.client.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.PackedReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateJsonTest {
    private static final Catalog.Field SCORE = new Catalog.Field("score", FieldType.DOUBLE, 0, List.of(), 0, false);
    private static final Catalog.Field MODEL = new Catalog.Field("model", FieldType.FLOATS, 2, List.of(), 0, false);
    private static final Catalog.Field VIEWS = new Catalog.Field("views", FieldType.INTEGER, 0, List.of(), 0, false);
    private static final Schema TABLE = new Schema("t", 1, List.of(SCORE, MODEL, VIEWS));

    @ParameterizedTest
    @ValueSource(strings = {"NaN", "Infinity", "-Infinity"})
    void numbersThatReadsGiveAsStringsAreTaken(String text) {
        assertThat(valueOf(SCORE, "{'set': {'score': '" + text + "'}}")).isEqualTo(Double.valueOf(text));
        assertThat(valueOf(SCORE, "{'add': {'score': '" + text + "'}}")).isEqualTo(Double.valueOf(text));
        assertThat(valueOf(MODEL, "{'set': {'model': [1, '" + text + "']}}"))
                .isEqualTo(new float[] {1, Float.parseFloat(text)});
        assertThatThrownBy(() -> valueOf(VIEWS, "{'add': {'views': '" + text + "'}}"))
                .isInstanceOf(RefusedException.class);
    }

    private static Object valueOf(Catalog.Field field, String json) {
        byte[] value = UpdateJson.parse(
                        RowKey.of("t", "k"), json.replace('\'', '"').getBytes(StandardCharsets.UTF_8))
                .resolve(TABLE)
                .edits()
                .get(0)
                .value();
        return Values.read(field, value, new PackedReader(value, 0, value.length));
    }
}
