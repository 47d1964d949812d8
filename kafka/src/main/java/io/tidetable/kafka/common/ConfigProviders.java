package io.tidetable.kafka.common;

import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;

/** Kafka's clients fill in placeholders by themselves. This does so for the settings that Tidetable reads. */
final class ConfigProviders {
    private ConfigProviders() {}

    /**
     * The settings with what their {@code config.providers} give on this machine just now. Never store the result.
     *
     * @throws org.apache.kafka.common.KafkaException if a provider fails
     */
    static Map<String, String> resolve(Map<String, String> settings) {
        return new AbstractConfig(new ConfigDef(), settings, false).originalsStrings();
    }
}
