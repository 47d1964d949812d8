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
                "note>a and banned"
            })
    void aTestThatMayMeanSomethingElseIsRefused(String test) {
        assertThatThrownBy(() -> Where.parse(test))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining(test);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "note:<b> and x>1 ",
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
