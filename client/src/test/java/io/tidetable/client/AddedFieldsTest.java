package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A resend is known by the checksum of its packed events, so a deploy that adds fields must not change those. */
class AddedFieldsTest {
    private static final List<Catalog.Field> FIRST =
            List.of(field("name", FieldType.STRING), field("count", FieldType.INTEGER));

    private static Catalog.Field field(String name, FieldType type) {
        return new Catalog.Field(name, type, 2, List.of("no", "yes"), Long.MIN_VALUE, false);
    }

    private static byte[] pack(List<Catalog.Field> added, Consumer<EventBatch> fill) {
        var fields = Stream.concat(FIRST.stream(), added.stream()).toList();
        EventBatch batch = new EventBatch(new Schema("events", 0, fields, FIRST.size()));
        fill.accept(batch);
        batch.endEvent();
        return batch.toBytes();
    }

    @Test
    void anEventPacksAsBeforeWhateverIsAdded() {
        List<Catalog.Field> added = Stream.of(FieldType.values())
                .map(type -> field(type.name(), type))
                .toList();
        for (Consumer<EventBatch> fill : List.<Consumer<EventBatch>>of(
                batch -> batch.setString(0, "a"), batch -> batch.setLong(1, 7).setString(0, "a"), batch -> {}))
            for (int count = 1; count <= added.size(); count++)
                assertThat(pack(added.subList(0, count), fill)).isEqualTo(pack(List.of(), fill));
    }

    @Test
    void anAddedFieldThatHasAValueIsPackedWithAllBeforeIt() {
        var added = List.of(field("a", FieldType.INTEGER), field("b", FieldType.DOUBLE), field("c", FieldType.STRING));

        assertThat(pack(added, batch -> batch.setLong(2, 1))).containsExactly(3, 0, 0, 2);
        assertThat(pack(added, batch -> batch.setDouble(3, -0.0)))
                .containsExactly(11, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -128);
    }
}
