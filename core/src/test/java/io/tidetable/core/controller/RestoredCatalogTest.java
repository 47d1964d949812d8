package io.tidetable.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Catalog;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoredCatalogTest {
    @Test
    void aMarkOfTheClustersOwnJobGoesAndKeepsItsNumber() {
        var mark = new Catalog.Source("replaced:event-time-1", List.of(), false);
        var backup = new Catalog(9, List.of(), List.of(new Catalog.Source("plays", List.of(), true)));

        Catalog restored = RestoredCatalog.of(new Catalog(1, List.of(), List.of(mark)), backup);

        assertThat(restored.sourceIndex(mark.name())).isNegative();
        assertThat(restored.sourceIndex("plays")).isOne();
        assertThat(RestoredCatalog.of(restored, backup).sources().getFirst())
                .isEqualTo(restored.sources().getFirst());
    }
}
