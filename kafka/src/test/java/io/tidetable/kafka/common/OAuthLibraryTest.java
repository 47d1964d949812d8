package io.tidetable.kafka.common;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class OAuthLibraryTest {
    /** Kafka's OAuth login makes one by its name. */
    @Test
    void theDefaultValidatorOfTokensCanBeMade() {
        assertThatNoException()
                .isThrownBy(() -> Class.forName("org.apache.kafka.common.security.oauthbearer.DefaultJwtValidator")
                        .getConstructor()
                        .newInstance());
    }
}
