package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.RowUpdate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An update is packed on the network thread, some time after its caller has gone on. */
class ReusedBuffersTest {
    private static final Schema TABLE = new Schema(
            "t",
            1,
            List.of(
                    field("vector", FieldType.FLOATS),
                    field("list", FieldType.FLOATS),
                    field("bytes", FieldType.BYTES),
                    field("text", FieldType.STRING)));

    private final byte[] key = {1};
    private final float[] vector = {1, 2};
    private final List<Float> list = new ArrayList<>(List.of(3f, 4f));
    private final byte[] bytes = {5, 6};
    private final StringBuilder text = new StringBuilder("a");

    private static Catalog.Field field(String name, FieldType type) {
        return new Catalog.Field(name, type, 2, List.of(), Long.MIN_VALUE, false);
    }

    @Test
    void anUpdateKeepsWhatItWasGiven() {
        Update update = Update.of(new RowKey("t", key))
                .set("vector", vector)
                .set("list", list)
                .onlyIf("bytes", bytes)
                .set("text", text);
        byte[] atOnce = RowUpdate.CODEC.encode(update.resolve(TABLE));

        key[0]++;
        vector[0]++;
        list.set(0, 0f);
        bytes[0]++;
        text.append('b');
        update.row().key()[0]++;

        assertThat(RowUpdate.CODEC.encode(update.resolve(TABLE))).isEqualTo(atOnce);
    }

    @Test
    void aNullValueIsRefusedAtOnce() {
        Update update = Update.of("t", "k");

        assertThatThrownBy(() -> update.set("text", null))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("field 'text' cannot be null");
        assertThatThrownBy(() -> update.add("count", null)).isInstanceOf(RefusedException.class);
        assertThatThrownBy(() -> update.onlyIfText("text", null)).isInstanceOf(RefusedException.class);
    }
}
