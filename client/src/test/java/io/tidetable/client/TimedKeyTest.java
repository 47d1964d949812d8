package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimedKeyTest {
    private static long millisOf(String key) {
        return Update.of("viewers", "ann").withKey(key).identity().orElseThrow().keyMillis();
    }

    @ParameterizedTest
    @CsvSource({
        "017F22E2-79B0-7CC3-98C4-DC0C0C07398F, 1645557742000",
        "017f22e2-79b0-7cc3-98c4-dc0c0c07398f, 1645557742000",
        "01ARYZ6S41TSV4RRFFQ69G5FAV, 1469918176385",
        "01aryz6s41tsv4rrffq69g5fav, 1469918176385",
        "00000000-ea60-7cc3-98c4-dc0c0c07398f, 60000",
        "0000000000TSV4RRFFQ69G5FAV, 1",
        "017f22e2-79b0-4cc3-98c4-dc0c0c07398f, 0",
        "00000000000000000000004711, 0",
        "order-2027-01-08-000000017, 0",
        "01f3a9c2d47be8015566aa90cd, 0",
        "02f3a9c2d47be8015566aa90cd, 0",
        "case-17, 0"
    })
    void onlyAUuidOfVersionSevenAndAUlidCarryTheirTime(String key, long millis) {
        assertThat(millisOf(key)).isEqualTo(millis);
    }

    @Test
    void aNewOneCarriesThePresentTime() {
        long before = System.currentTimeMillis();
        String key = TimedKey.next();

        assertThat(millisOf(key)).isBetween(before, System.currentTimeMillis());
        assertThat(TimedKey.next()).isNotEqualTo(key);
    }
}
