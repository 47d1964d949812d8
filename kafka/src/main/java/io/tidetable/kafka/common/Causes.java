package io.tidetable.kafka.common;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.TimeoutException;

/** Puts the failures of Kafka's clients into words. */
final class Causes {
    private static final Pattern WORD = Pattern.compile("[^\\s\"'=;]{3,}");
    private static final Set<String> LOGIN_KEYWORDS = Set.of("username", "password", "required");

    private Causes() {}

    /** The root cause in words. Kafka quotes parts of a credential that it cannot parse, so those are taken out. */
    static String explain(Throwable failure, Map<String, String> passedOn) {
        Throwable root = failure;
        while (root.getCause() != null) root = root.getCause();
        if (root instanceof TimeoutException)
            return "no broker answers at " + passedOn.get(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG)
                    + ", or a partition has no leader";
        // The message of an error is often only the name of a class or a file.
        String text = root instanceof Error
                ? root.toString()
                : Objects.requireNonNullElse(root.getMessage(), root.toString());
        Map<String, ConfigDef.ConfigKey> known =
                new HashMap<>(ConsumerConfig.configDef().configKeys());
        known.putAll(ProducerConfig.configDef().configKeys());
        for (var setting : asProvided(passedOn).entrySet()) {
            ConfigDef.ConfigKey key = known.get(setting.getKey());
            if (key != null && key.type != ConfigDef.Type.PASSWORD) continue;
            for (Matcher word = WORD.matcher(setting.getValue()); word.find(); ) {
                if (!LOGIN_KEYWORDS.contains(word.group())) text = text.replace(word.group(), "***");
            }
        }
        return text;
    }

    private static Map<String, String> asProvided(Map<String, String> passedOn) {
        try {
            return ConfigProviders.resolve(passedOn);
        } catch (KafkaException e) {
            // Then no client has had the secrets either.
            return passedOn;
        }
    }
}
