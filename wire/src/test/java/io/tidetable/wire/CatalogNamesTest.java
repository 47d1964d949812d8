package io.tidetable.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.catalog.Outputs;
import org.junit.jupiter.api.Test;

/** The tables in which records wait, of tables that a job has named like a prefix. */
class CatalogNamesTest {
    @Test
    void thatOfATableCalledReplacedHasNotBeenReplaced() {
        String waiting = "replaced" + Catalog.HELD_INFIX + "count";
        assertThat(Catalog.isReplaced(waiting)).isFalse();
        assertThat(Catalog.isReplaced(Catalog.IMPORT_PREFIX + waiting)).isFalse();
        assertThat(Catalog.isReplaced(Catalog.REPLACED_PREFIX + "1:" + waiting)).isTrue();
    }

    @Test
    void thatOfATableCalledOutputIsNoLog() {
        assertThat(Outputs.isLog("output" + Catalog.HELD_INFIX + "count")).isFalse();
        assertThat(Outputs.isLog(Outputs.PREFIX + "held")).isTrue();
    }
}
