package io.tidetable.wire.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListTextTest {
    private static final List<String> PIECES =
            List.of("", "a", "\"", "\\", ",", "]", "[", "\n", "\0", "u001f", "é", "😀");

    @Test
    void itKeepsTheNewestItemsAsAPlainListDoes() {
        var random = new Random(1);
        List<String> model = new ArrayList<>();
        byte[] list = {};
        for (int step = 0; step < 5000; step++) {
            String item = random.ints(random.nextInt(4), 0, PIECES.size())
                    .mapToObj(PIECES::get)
                    .collect(Collectors.joining());
            int most = 1 + random.nextInt(12);
            if (random.nextBoolean()) {
                model.removeIf(item::equals);
                list = ListText.without(item, list);
                assertThat(list).isEqualTo(ListText.of(model));
            }
            model.add(0, item);
            model.subList(Math.min(most, model.size()), model.size()).clear();
            list = ListText.prepend(item, list, most);
            assertThat(ListText.items(list)).isEqualTo(model);
            assertThat(list).isEqualTo(ListText.of(model));
            assertThat(ListText.isOne(list, 0, list.length)).isTrue();
        }
    }

    @Test
    void aFullListOfEscapesFitsItsField() {
        assertThat(ListText.of(List.of("\1\2", "\3\4"))).hasSize((int) ListText.mostBytes(2, 2));
    }

    /** Such text must not be copied into JSON as it is. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "x",
                "[",
                "[1]",
                "[\"a\"",
                "[\"a\",",
                "[\"a\",]",
                "[\"a\"],\"admin\":[\"b\"]",
                "[\"a\\\"]",
                "[\"\n\"]",
                "[\"\\u00\"]",
                "[\"\\x\"]"
            })
    void otherTextIsNoList(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        assertThat(ListText.isOne(bytes, 0, bytes.length)).isFalse();
        assertThatThrownBy(() -> ListText.items(bytes)).isInstanceOf(MalformedException.class);
    }
}
