package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.wire.Catalog;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job may name a stage with a word that built-in names start with. */
class PrefixNamesTest {
    /** Each edition widens a field of the stage's input, so it gets another retry source. The third is mended. */
    private static Job spending(String stage, int edition) {
        return job -> {
            var orders = job.source("orders");
            var customer = orders.key("customer");
            var sale = job.schema("sale");
            var buyer = sale.string("buyer", 10 * edition);
            var cents = sale.integer("cents");
            var customers = job.table("customers");
            var spent = customers.integer("spent");
            orders.map(sale, (order, out) -> {
                        out.set(buyer, order, customer);
                        out.set(cents, 500);
                    })
                    .keyBy(buyer)
                    .fold(stage, customers, (record, row, _) -> {
                        if (edition < 3) throw new IllegalStateException();
                        row.add(spent, record.get(cents));
                    });
        };
    }

    @ParameterizedTest
    @ValueSource(strings = {"spend", "held", "timer", "output", "changes", "expiry"})
    void aStageGetsItsLettersAfterItsInputHasChangedTwice(String stage) {
        try (Rig rig = new Rig(spending(stage, 1), 2, 1)) {
            rig.deploy(spending(stage, 2));
            rig.send("orders", Packing.pack("ann")).commit();
            rig.deploy(spending(stage, 3));
            DeadLetterTest.resend(rig).commit();

            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).isEmpty();
            assertThat(rig.read("customers", "ann")).containsExactly(500L);
            assertThat(rig.catalog.sourceIndex(Catalog.RETRY_PREFIX + stage + ":3"))
                    .isPositive();
            assertThat(rig.catalog.hasTimers()).isFalse();
        }
    }
}
