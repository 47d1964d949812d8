package io.tidetable.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidetable.core.spi.storage.DamageLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DamageMetersTest {
    @Test
    void damageIsCountedUnderTheNameThatTheAlertUses() throws IOException {
        var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        DamageLog damage = DamageMeters.watch(meters);

        damage.found(DamageLog.Kind.JOURNAL, "a record");

        assertThat(Pattern.compile("tidetable_node_damage_\\w+")
                        .matcher(Files.readString(Path.of("../deploy/alerts.yml")))
                        .results())
                .isNotEmpty()
                .allSatisfy(name -> assertThat(meters.scrape()).contains(name.group() + "{kind=\"journal\"} 1.0"));
        assertThat(damage.count()).isOne();
    }
}
