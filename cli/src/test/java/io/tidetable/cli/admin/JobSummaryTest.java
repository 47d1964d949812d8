package io.tidetable.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.junit.jupiter.api.Test;

class JobSummaryTest {
    private static String shown(String name, String value) {
        var job = new JobSpec(new byte[0], List.of(new JobSpec.Parameter(name, value)));
        var summary = new JobSummary(new Reply.CurrentJob(0, 1, job, List.of()));
        return summary.text() + summary.json();
    }

    @Test
    void hidesEverySettingThatKafkaCallsAPassword() {
        assertThat(ConsumerConfig.configDef().configKeys().values())
                .filteredOn(key -> key.type == ConfigDef.Type.PASSWORD)
                .isNotEmpty()
                .allSatisfy(key -> assertThat(shown("kafka.events." + key.name, "hunter2"))
                        .contains(key.name)
                        .doesNotContain("hunter2"));
    }

    @Test
    void hidesAJobsOwnSecretsAndShowsTheRest() {
        assertThat(shown("apiKey", "hunter2") + shown("store", "https://ann:hunter2@example.org"))
                .doesNotContain("hunter2");
        assertThat(shown("kafka.auth_events.topic", "logins")).contains("kafka.auth_events.topic=logins");
        assertThat(shown("kafka.posts.field.author", "key")).contains("author=key");
    }
}
