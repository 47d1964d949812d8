package io.tidetable.core.controller.admin;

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
    void whatTheClustersOwnDeploysDeclaredGivesWayToTheBackups() {
        Catalog own = new Catalog(1, List.of(), List.of()).declaring(draft -> draft.sharedRoundsFrom = 1);
        Catalog backup = new Catalog(9, List.of(), List.of()).declaring(draft -> draft.order = List.of("stage"));

        assertThat(RestoredCatalog.of(own, backup).declarations()).isEqualTo(backup.declarations());
    }
}
