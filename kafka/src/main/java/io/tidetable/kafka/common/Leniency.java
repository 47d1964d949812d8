package io.tidetable.kafka.common;

import java.util.Map;

/**
 * What an operator has allowed a source to pass. By default a partition stops wherever going on could lose a record.
 *
 * @param skipsExpired offsets that Kafka has deleted unread
 * @param skipsOversized a record that cannot be decoded, and that no dead letter can hold whole
 * @param readsUnverified a log that has none of the last records that were read, and may be another one
 */
public record Leniency(boolean skipsExpired, boolean skipsOversized, boolean readsUnverified) {
    public static final String EXPIRED = "expired", OVERSIZED = "oversized", UNVERIFIED = "unverified";

    /** @throws IllegalArgumentException with the cause */
    static Leniency parse(Map<String, String> values) {
        return new Leniency(
                allows(values, EXPIRED, "skip"), allows(values, OVERSIZED, "skip"), allows(values, UNVERIFIED, "read"));
    }

    private static boolean allows(Map<String, String> values, String name, String word) {
        String value = values.getOrDefault(name, "stop");
        SourceSettings.require(
                value.equals("stop") || value.equals(word), name + " is stop or " + word + ", not '" + value + "'");
        return value.equals(word);
    }
}
