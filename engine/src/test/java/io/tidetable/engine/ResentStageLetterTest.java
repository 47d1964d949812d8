package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import org.junit.jupiter.api.Test;

/** J4: a stage that was its source's only step gets its own letters, whatever a deploy has put around it. */
class ResentStageLetterTest {
    private static Job spending(String stage, boolean mended, boolean withMoreSteps) {
        return job -> {
            var orders = job.source("orders");
            var customer = orders.key("customer");
            var cents = orders.integer("cents");
            var customers = job.table("customers");
            var spent = customers.integer("spent");
            (withMoreSteps ? orders.filter(order -> order.get(cents) < 100) : orders)
                    .keyBy(customer)
                    .fold(stage, customers, (order, row, _) -> {
                        if (!mended) throw new IllegalStateException();
                        row.add(spent, order.get(cents));
                    });
            var others = job.table("others");
            var seen = others.integer("seen");
            if (withMoreSteps) orders.keyBy(customer).fold("see", others, (_, row, _) -> row.add(seen, 1));
        };
    }

    private static Rig resentAfter(Job mended) {
        Rig rig = new Rig(spending("spend", false, false), 4, 2);
        rig.send("orders", Packing.pack("ann", 500L)).commit();
        rig.deploy(mended);
        DeadLetterTest.resend(rig).commit();
        return rig;
    }

    @Test
    void theLetterPassesNoNewFilterAndReachesNoNewBranch() {
        try (Rig rig = resentAfter(spending("spend", true, true))) {
            assertThat(rig.scan("customers", rig.committed)).containsOnlyKeys("ann");
            assertThat(rig.read("customers", "ann")).containsExactly(500L);
            assertThat(rig.scan("others", rig.committed)).isEmpty();
            assertThat(rig.scan("dead_letters", rig.committed)).isEmpty();
        }
    }

    @Test
    void aRenamedStageTakesItWhileItIsTheOnlyStep() {
        try (Rig rig = resentAfter(spending("renamed", true, false))) {
            assertThat(rig.read("customers", "ann")).containsExactly(500L);
        }
    }

    @Test
    void otherwiseTheLetterOfAStageThatIsGoneStays() {
        try (Rig rig = resentAfter(spending("renamed", true, true))) {
            assertThat(rig.scan("others", rig.committed)).isEmpty();
            assertThat(rig.scan("dead_letters", rig.committed)).hasSize(1);
        }
    }
}
