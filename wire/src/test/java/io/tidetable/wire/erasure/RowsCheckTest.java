package io.tidetable.wire.erasure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowsCheckTest {
    private static final String ZOE = "zoe-4711";
    private final RowsCheck check = RowsCheck.of(rows("viewers", ZOE, "max"));

    @Test
    void theSameRowsPassInAnyOrder() {
        assertThat(accepts("max", ZOE)).isTrue();
    }

    @Test
    void noSlipOfOneCharacterOrOfTwoNeighboursPasses() {
        for (int at = 0; at < ZOE.length(); at++) {
            for (char typed = ' '; typed <= '~'; typed++) {
                String key = ZOE.substring(0, at) + typed + ZOE.substring(at + 1);
                assertThat(accepts(key, "max")).as(key).isEqualTo(key.equals(ZOE));
            }
            if (at == 0) continue;
            String key = ZOE.substring(0, at - 1) + ZOE.charAt(at) + ZOE.charAt(at - 1) + ZOE.substring(at + 1);
            assertThat(accepts(key, "max")).as(key).isEqualTo(key.equals(ZOE));
        }
    }

    @Test
    void aTableMustBeGivenUnlessItHasGone() {
        assertThat(check.accepts(rows("videos", ZOE, "max"), table -> true)).isFalse();
        assertThat(check.accepts(rows("videos", ZOE, "max"), table -> false)).isTrue();
    }

    @Test
    void itSinglesNobodyOut() {
        assertThat(IntStream.range(0, 100_000)
                        .filter(id -> accepts("zoe-" + id, "max"))
                        .count())
                .isGreaterThan(200);
    }

    /** The README lists this. A longer check would name people in a log that cannot be purged. */
    @Test
    void expectedToFailNoOtherKeysPass() {
        boolean passes = accepts("ann-1467", "max");
        assertThatThrownBy(() -> assertThat(passes).isFalse()).isInstanceOf(AssertionError.class);
    }

    private boolean accepts(String... keys) {
        return check.accepts(rows("viewers", keys), table -> true);
    }

    private static List<ErasureState.Row> rows(String table, String... keys) {
        return Stream.of(keys)
                .map(key -> new ErasureState.Row(table, key.getBytes(StandardCharsets.UTF_8)))
                .toList();
    }
}
