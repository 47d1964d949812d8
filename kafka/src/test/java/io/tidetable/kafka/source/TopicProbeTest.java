package io.tidetable.kafka.source;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.kafka.common.SourceSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

class TopicProbeTest {
    @Test
    void aTrustStoreThatIsMissingIsRefused() {
        SourceSettings settings = FieldSampleTest.source(
                List.of("id"), "security.protocol", "SSL", "ssl.truststore.location", "no-such-file");
        assertThatThrownBy(() ->
                        TopicProbe.ofFirstVersion(TopicProbe.Job.WITHOUT_INPUT).require(List.of(settings)))
                .hasMessageContaining("no-such-file");
    }
}
