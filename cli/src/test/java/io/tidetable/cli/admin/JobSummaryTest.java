package io.tidetable.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({
        "max_passes, 3", "author_weight, 0.5", "author, ann", "hot_key_limit, 100000", "max_tokens, 4096",
        "bypass, cache", "private_videos, skip", "passenger_class, first", "require_auth, true", "keyword, cats",
        "minPasswordLength, 12", "tokenizer, words", "second_pass, 1", "api_key, ''"
    })
    void showsAnOrdinaryParameterWhoseNameResemblesASecrets(String name, String value) {
        assertThat(shown(name, value)).contains(name + "=" + value).doesNotContain("***");
    }

    @ParameterizedTest
    @CsvSource({
        "dbpass, hunter2",
        "DB_PASSWORD, 1234",
        "password_prod, 123456",
        "APIKEY, abc",
        "api_key_2, 12345678",
        "api_keys, abc",
        "token_github, abc",
        "githubTokenOld, abc",
        "tokens, abc",
        "salt, -7391",
        "oauth, abc",
        "authorization, Bearer abc",
        "signer, -----BEGIN RSA PRIVATE KEY-----",
        "db, host=a password=b"
    })
    void hidesASecretHoweverItsNameIsWritten(String name, String value) {
        assertThat(shown(name, value)).contains(name + "=***");
    }

    @Test
    void hidesAJobsOwnSecretsAndShowsTheRest() {
        assertThat(shown("apiKey", "hunter2") + shown("store", "https://ann:hunter2@example.org"))
                .doesNotContain("hunter2");
        assertThat(shown("kafka.auth_events.topic", "logins")).contains("kafka.auth_events.topic=logins");
        assertThat(shown("kafka.posts.field.author", "key")).contains("author=key");
    }
}
