package io.tidetable.wire;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node holds a capped list to its declaration, whatever the client has checked. */
class FieldChecksTest {
    private static final Catalog.Field KEY =
            new Catalog.Field("key", FieldType.STRING, 8, List.of(), Long.MIN_VALUE, true);
    private static final Catalog.Field LIST =
            new Catalog.Field("recent", FieldType.STRING, 55, List.of(), Long.MIN_VALUE, false, 2, 4);
    private static final Catalog CATALOG = new Catalog(
            1,
            List.of(new Catalog.Table(Catalog.DEAD_LETTERS, List.of(), 0), new Catalog.Table("t", List.of(LIST), 0)),
            List.of());

    @ParameterizedTest
    @ValueSource(strings = {"cats", "[\"a\", \"b\"]", "[\"a\",\"b\",\"c\"]", "[\"kittens\"]"})
    void anUpdateOrAnImportOfAnyOtherTextIsRefusedButAConditionMayNameIt(String text) {
        assertThatThrownBy(() -> update(false, new RowUpdate.Edit(0, false, packed(text))))
                .hasMessageContaining("field 'recent'");
        assertThatThrownBy(() -> imported(text)).hasMessageContaining("field 'recent'");
        assertThatNoException().isThrownBy(() -> update(true, RowUpdate.Edit.condition(0, packed(text))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "[\"cats\",\"\\\"\\u0001\"]"})
    void aListWithinItsLimitsIsTaken(String text) {
        assertThatNoException().isThrownBy(() -> update(false, new RowUpdate.Edit(0, false, packed(text))));
        assertThatNoException().isThrownBy(() -> imported(text));
    }

    private static void update(boolean delete, RowUpdate.Edit edit) {
        new RowUpdate(1, new byte[] {1}, delete, List.of(edit)).check(CATALOG);
    }

    /** The first row ends before its list. */
    private static void imported(String text) {
        FieldChecks.lists(
                List.of(KEY, LIST), joined(Packed.sized(packed("a")), Packed.sized(joined(packed("b"), packed(text)))));
    }

    private static byte[] joined(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }

    private static byte[] packed(String text) {
        return Packed.sized(text.getBytes(StandardCharsets.UTF_8));
    }
}
