package io.tidetable.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.wire.Catalog;
import java.util.List;
import org.junit.jupiter.api.Test;

class FormerReadingsTest {
    @Test
    void aSourceThatIsStillDeclaredIsAFormerReaderOfEachTopicThatItLacks() {
        SourceSettings reader = FieldSampleTest.source(List.of("id"));
        var kept = new Catalog.Source("kept", reader.source().fields(), true);
        var catalog = new Catalog(2, List.of(), List.of(reader.source(), kept));
        assertThat(FormerReadings.sourcesWithout(reader.topic(), catalog, List.of(reader))
                        .values())
                .containsExactly("kept");
        assertThat(FormerReadings.sourcesWithout("other", catalog, List.of(reader))
                        .values())
                .containsOnly("events", "kept");
    }
}
