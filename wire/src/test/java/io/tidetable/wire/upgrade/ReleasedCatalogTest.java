package io.tidetable.wire.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Declarations;
import io.tidetable.wire.DeployTimes;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.jobs.Feeds;
import io.tidetable.wire.names.Derivations;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReleasedCatalogTest {
    private static final Catalog RELEASED = new Catalog(
            4,
            List.of(new Catalog.Table("former:lifetimes", List.of(), 9000), new Catalog.Table("t", List.of(), 0)),
            List.of(
                    new Catalog.Source("events", List.of(entry("a", 0), entry("b", 0), entry("c", 0)), true),
                    fake("replaced:event-time-1"),
                    fake("declared:order", entry("stage 'x'", 0)),
                    fake("declared:widths", entry("events", 2)),
                    fake("declared:dropped:events", entry("a", 0), entry("b", 0)),
                    fake("declared:absent:events", entry("b", 0)),
                    fake("declared:waiting:x", entry("c", 0)),
                    fake("order:t:held:x", entry("key", 0)),
                    fake("declared:unnamed-changes", entry("t", 7)),
                    fake(
                            "declared:timers",
                            entry("t.due", 10),
                            entry(":backed-up", 11),
                            entry(":restored", 12),
                            entry(":deployed", 13)),
                    fake("declared:watches", entry("t", 14)),
                    fake("declared:floors", entry("output:o", 15)),
                    fake("replaced:3:declared:order", entry("of a job before a restore", 0)),
                    new Catalog.Source("later", List.of(), true)));

    @Test
    void eachFactMovesToItsTypedPlace() {
        Catalog catalog = ReleasedCatalog.converted(RELEASED);

        assertThat(catalog.declarations())
                .isEqualTo(new Declarations(
                        List.of("stage 'x'"),
                        1,
                        Map.of("events", 2),
                        Map.of("events", List.of("a", "b")),
                        Map.of("events", List.of("b")),
                        Map.of("x", List.of("c")),
                        Map.of("t:held:x", List.of(entry("key", 0))),
                        Map.of("t", 7L),
                        Map.of(),
                        Feeds.NONE,
                        false,
                        Map.of(),
                        List.of(),
                        Map.of(),
                        Derivations.NONE,
                        false,
                        Map.of(),
                        List.of(),
                        Map.of()));
        var timers = new TimerDates(TimerDates.Kind.NAMED, Map.of("t.due", 10L), 0, 13, new TimerDates.Gap(11, 12));
        assertThat(catalog.times()).isEqualTo(new DeployTimes(timers, Map.of("t", 14L), Map.of("output:o", 15L), 9000));
    }

    @Test
    void tablesAndSourcesKeepTheirNumbersAndASecondConversionChangesNothing() {
        Catalog catalog = ReleasedCatalog.converted(RELEASED);

        assertThat(catalog.sourceIndex("later")).isEqualTo(RELEASED.sourceIndex("later"));
        assertThat(catalog.tableIndex("t")).isOne();
        assertThat(catalog.sources()).allMatch(source -> source.live() || Catalog.isReplaced(source.name()));
        assertThat(ReleasedCatalog.converted(catalog)).isEqualTo(catalog);
    }

    @Test
    void theOneDateOfUnnamedTimersIsKept() {
        var released = new Catalog(2, List.of(), List.of(fake("declared:timers", entry(":all", 5))));

        assertThat(TimerDates.ofAll(ReleasedCatalog.converted(released))).isEqualTo(5);
    }

    private static Catalog.Source fake(String name, Catalog.Field... entries) {
        return new Catalog.Source(name, List.of(entries), false);
    }

    private static Catalog.Field entry(String name, int value) {
        return new Catalog.Field(name, FieldType.INTEGER, value, List.of(), value, false);
    }
}
