package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import java.util.stream.Stream;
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

    private static Job mapping(boolean mended, String... amounts) {
        return job -> {
            var orders = job.source("orders");
            var customer = orders.key("customer");
            var cents = orders.integer("cents");
            var sales = job.schema("sales");
            var buyer = sales.string("buyer");
            var fields = Stream.of(amounts).map(sales::integer).toList();
            var customers = job.table("customers");
            var spent = customers.integer("spent");
            orders.map(sales, (order, sale) -> {
                        sale.set(buyer, order, customer);
                        fields.forEach(field -> sale.set(field, order.get(cents)));
                    })
                    .keyBy(buyer)
                    .fold("spend", customers, (sale, row, _) -> {
                        if (!mended) throw new IllegalStateException();
                        row.add(spent, sale.get(fields.getLast()));
                    });
        };
    }

    @Test
    void aLetterStaysIfItsFieldWasRenamedInTwoSteps() {
        try (Rig rig = new Rig(mapping(false, "cents"), 4, 2)) {
            rig.send("orders", Packing.pack("ann", 500L)).commit();
            rig.deploy(mapping(false, "cents", "amount"));
            rig.send("orders", Packing.pack("ann", 7L)).commit();
            rig.deploy(mapping(true, "amount"));
            DeadLetterTest.resend(rig).commit();
            assertThat(rig.read("customers", "ann")).containsExactly(7L);
            assertThat(rig.scan("dead_letters", rig.committed)).hasSize(1);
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
