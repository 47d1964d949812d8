package io.tidetable.client.internal.update;

import static org.assertj.core.api.Assertions.*;

import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.wire.Refusal;
import java.util.stream.IntStream;
import net.jqwik.api.*;
import net.jqwik.api.constraints.IntRange;

class TokenTest {
    private static final long CLUSTER = 5;

    @Provide
    Arbitrary<Token> tokens() {
        Arbitrary<Long> epochs = Arbitraries.longs().between(0, 20);
        return Combinators.combine(epochs, epochs, Arbitraries.integers().between(0, 9))
                .as((read, stamp, key) -> Token.ofUpdate(key(key), stamp).afterReading(read));
    }

    @Property
    void mergingIsCommutativeAssociativeAndIdempotent(
            @ForAll("tokens") Token a, @ForAll("tokens") Token b, @ForAll("tokens") Token c) {
        assertThat(a.merge(b)).isEqualTo(b.merge(a)).isEqualTo(a.merge(b).merge(a));
        assertThat(a.merge(b).merge(c)).isEqualTo(a.merge(b.merge(c)));
    }

    @Property
    void nothingLowersWhatAReadNeeds(
            @ForAll("tokens") Token a,
            @ForAll("tokens") Token b,
            @ForAll @IntRange(max = 9) int key,
            @ForAll @IntRange(max = 25) int read) {
        Token later = Token.parse(a.merge(b).afterReading(read).print(CLUSTER), CLUSTER);
        assertThat(later.leastEpoch(key(key)))
                .isGreaterThanOrEqualTo(Math.max(read, Math.max(a.leastEpoch(key(key)), b.leastEpoch(key(key)))));
    }

    @Property
    void itHasOneSizeAndAnyChangedCharacterIsNoticed(
            @ForAll("tokens") Token token, @ForAll @IntRange(max = 83) int at, @ForAll char other) {
        String text = token.print(CLUSTER);
        assertThat(text).matches("[\\w-]{84}");
        assertThat(Token.parse(text, CLUSTER)).isEqualTo(token);
        Assume.that(text.charAt(at) != other);
        assertThatThrownBy(() -> Token.parse(text.substring(0, at) + other + text.substring(at + 1), CLUSTER))
                .hasMessageStartingWith("malformed session token");
    }

    @Example
    void aForeignTokenIsRefused() {
        assertThatExceptionOfType(RefusedException.class)
                .isThrownBy(() -> Token.parse(Token.EMPTY.print(CLUSTER + 1), CLUSTER))
                .matches(e -> e.reason() == Refusal.OTHER_CLUSTER);
    }

    @Example
    void withTenKeysInTheFilterFewOtherReadsWait() {
        Token token =
                IntStream.range(0, 10).mapToObj(i -> Token.ofUpdate(key(i), 9)).reduce(Token.EMPTY, Token::merge);
        assertThat(IntStream.range(10, 10_010)
                        .filter(i -> token.leastEpoch(key(i)) > 0)
                        .count())
                .isLessThan(30);
    }

    private static RowKey key(int number) {
        return RowKey.of("t", "k" + number);
    }
}
