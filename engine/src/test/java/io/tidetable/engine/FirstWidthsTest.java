package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.wire.Catalog;
import org.junit.jupiter.api.Test;

class FirstWidthsTest {
    private static Job withFields(int count) {
        return job -> {
            var events = job.source("events");
            var key = events.key("key");
            var table = job.table("rows");
            for (int i = 0; i < count; i++) {
                events.integer("f" + i);
                table.integer("f" + i);
            }
            events.keyBy(key).fold("keep", table, (_, _, _) -> {});
        };
    }

    @Test
    void aSourceKeepsItsFirstWidthThroughDeploysAndRollbacks() {
        try (Rig rig = new Rig(withFields(1), 1, 1)) {
            for (int count : new int[] {1, 2, 4, 1, 5}) {
                rig.deploy(withFields(count));

                assertThat(rig.catalog.firstWidth("events")).isEqualTo(2);
                assertThat(rig.catalog.firstWidth(Catalog.IMPORT_PREFIX + "rows"))
                        .isEqualTo(2);
            }
        }
    }
}
