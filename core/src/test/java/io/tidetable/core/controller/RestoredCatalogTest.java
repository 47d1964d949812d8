package io.tidetable.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Catalog;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoredCatalogTest {
    /** A deploy gives a timer the date of an upgraded catalog only if its source is live. */
    @Test
    void theBackupsTimersAreLiveAlsoIfTheClusterHadThem() {
        var shared = new Catalog.Source(Catalog.TIMER_PREFIX + "abandon", List.of(), true);
        var dropped = new Catalog.Source(Catalog.TIMER_PREFIX + "remind", List.of(), true);
        var backup = new Catalog(9, List.of(), List.of(shared, new Catalog.Source(dropped.name(), List.of(), false)));

        Catalog restored = RestoredCatalog.of(new Catalog(1, List.of(), List.of(shared, dropped)), backup);

        assertThat(restored.sources()).isEqualTo(backup.sources());
    }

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
