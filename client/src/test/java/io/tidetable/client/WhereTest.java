package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WhereTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "note<>2027",
                "note><a",
                "note>>a",
                "note<==a",
                "note<=>a",
                "note>= tea",
                "note<tea ",
                "note>'a'",
                "note>a and sum>100",
                "note>a OR sum=1",
                "note>a&&sum:1",
                "note>a,sum>100",
                "note>a sum<3",
                "note>a&sum>1",
                "note>a,sum=100",
                "note>a sum!=1",
                "note>a and banned",
                "tier:'pro'",
                "tier:\"pro\"",
                "tier:`pro`",
                "tier:pro or tier:free",
                "tier:pro OR free",
                "tier:pro,banned:true",
                "tier:pro&banned:true",
                "tier:pro||free",
                "tier:=pro",
                "tier:!pro",
                "tier:>pro",
                "tier: pro",
                "tier:pro "
            })
    void aTestThatMayMeanSomethingElseIsRefused(String test) {
        assertThatThrownBy(() -> Where.parse(test))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining(test);

        String literal = test.replaceFirst("^[a-z]+", "literal($0)");
        assertThatThrownBy(() -> Where.parse(test)).hasMessageContaining(literal);
        Where meant = Where.parse(literal);
        assertThat(meant.field() + meant.comparison().symbol() + meant.value()).isEqualTo(test);
        assertThat(meant).hasToString(literal);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "note:",
                "note:O'Brien",
                "note:a:b",
                "note:green tea, hot",
                "model:[1, 2]",
                "note>",
                "sum>=-5",
                "note<green tea, hot",
                "day>2027-01-09 10:00:00",
                "url>=https://example.org/?a=1",
                "blob<AAE="
            })
    void anyOtherKeepsItsValue(String test) {
        assertThat(Where.parse(test)).hasToString(test);
    }
}
