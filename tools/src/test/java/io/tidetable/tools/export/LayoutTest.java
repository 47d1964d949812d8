package io.tidetable.tools.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class LayoutTest {
    private static final Catalog.Field USER = field("user", FieldType.STRING, 4);
    private static final Catalog.Field CENTS = field("cents", FieldType.INTEGER, 0);
    private static final Catalog.Field AMOUNT = field("amount", FieldType.INTEGER, 0);
    private static final Catalog.Field KIND = field("kind", FieldType.CHOICE, 0, "thé", "coffee");

    @Test
    void valuesGoByTheNamesOfFieldsAndChoices() {
        Layout other = layout(field("kind", FieldType.CHOICE, 0, "coffee", "thé"), AMOUNT, CENTS, USER);
        assertThat(repack(layout(USER, CENTS, KIND), other, "ann", 5L))
                .hasValue("{\"kind\":\"thé\",\"amount\":0,\"cents\":5,\"user\":\"ann\"}");
        assertThat(layout(KIND).isReadBy(other)).isFalse();
    }

    @Test
    void aRecordStaysOlderThanTheFieldsThatItLacked() {
        assertThat(layout(CENTS, USER, AMOUNT).repack(new byte[] {10, 1, 'a'}, layout(USER, CENTS, AMOUNT)))
                .hasValueSatisfying(record -> assertThat(record).containsExactly(1, 'a', 10));
    }

    @Test
    void onlyADefaultIsLeftOut() {
        Layout both = layout(USER, AMOUNT, CENTS);
        assertThat(repack(both, layout(USER, CENTS), "ann", 5L, 6L)).isEmpty();
        assertThat(repack(both, layout(USER, CENTS), "ann", 0L)).hasValue("{\"user\":\"ann\",\"cents\":0}");
    }

    @Test
    void aRecordThatDoesNotFitIsNotRepacked() {
        assertThat(repack(layout(USER), layout(field("user", FieldType.STRING, 2)), "ann"))
                .isEmpty();
        assertThat(repack(layout(CENTS), layout(field("cents", FieldType.DOUBLE, 0)), 5L))
                .isEmpty();
        assertThat(repack(layout(KIND), layout(field("kind", FieldType.CHOICE, 0, "thé")), "coffee"))
                .isEmpty();
        assertThat(layout(USER, CENTS).repack(new byte[] {9, 'a'}, layout(CENTS, USER)))
                .isEmpty();
    }

    @Test
    void itsJsonIsAsciiAndReadsBack() {
        Layout layout = layout(USER, CENTS, KIND, field("vector", FieldType.FLOATS, 2));
        assertThat(layout.toJson()).isASCII();
        assertThat(Layout.parse(JsonMapper.shared().readTree(layout.toJson()))).isEqualTo(layout);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"null", "{}", "[1]", "[{\"name\":\"a\"}]", "[{\"name\":\"a\",\"type\":\"FLOATS\",\"size\":-1}]"})
    void otherJsonIsRefused(String json) {
        assertThatThrownBy(() -> Layout.parse(JsonMapper.shared().readTree(json)))
                .isInstanceOf(RefusedException.class);
    }

    private static Optional<String> repack(Layout from, Layout to, Object... values) {
        byte[] record =
                Row.of(new Schema("", 0, from.fields()), List.of(values)).packed();
        return from.repack(record, to).map(packed -> new Row(new Schema("", 0, to.fields()), packed).toString());
    }

    private static Layout layout(Catalog.Field... fields) {
        return new Layout(List.of(fields));
    }

    private static Catalog.Field field(String name, FieldType type, int size, String... choices) {
        return new Catalog.Field(name, type, size, List.of(choices), Long.MIN_VALUE, false);
    }
}
