package io.tidetable.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.Source;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** What senders get whose names differ from the job's, and what a deploy must say of a field that it drops. */
class FormerNamesTest {
    private enum Kind {
        VIEW,
        LIKE
    }

    private static final Job CENTS = summing(orders -> orders.integer("cents"));
    private static final Job AMOUNT = summing(orders -> orders.integer("amount"));
    private static final Job RENAMED = summing(orders -> orders.formerly(orders.integer("amount"), "cents"));
    private static final Job BOTH = summing(orders -> {
        orders.integer("cents");
        return orders.integer("amount");
    });

    private static Job summing(Function<Source, IntegerField> declare) {
        return job -> {
            Source orders = job.source("orders");
            var customer = orders.key("customer");
            IntegerField amount = declare.apply(orders);
            var customers = job.table("customers");
            var spent = customers.integer("spent");
            orders.keyBy(customer).fold("spend", customers, (order, row, _) -> row.set(spent, order.get(amount)));
        };
    }

    @Test
    void aFormerNameGivesItsValueAlsoIfNoJobHasDeclaredIt() {
        try (var tester = new JobTester(RENAMED)) {
            assertThat(valueOf(tester, Map.of("cents", 5))).isEqualTo(5);
            assertThat(valueOf(tester, Map.of("amount", 6))).isEqualTo(6);
            assertThat(valueOf(tester, Map.of("cents", 5, "amount", 7))).isEqualTo(7);
            assertThat(valueOf(tester, Map.of("cents", 8, "amount", 0))).isZero();
        }
    }

    @Test
    void aRenameToAnotherUnitIsRefused() {
        try (var tester = new JobTester(summing(orders -> orders.integer("created_s")))) {
            assertThatThrownBy(() -> tester.deploy(
                            summing(orders -> orders.formerly(orders.integer("banned_at"), "created_s")), Map.of()))
                    .hasMessageContainingAll("counts seconds", "millis", "--replaced orders.created_s=banned_at");
            tester.deploy(summing(orders -> orders.formerly(orders.integer("banned_at_s"), "created_s")), Map.of());
            assertThat(valueOf(tester, Map.of("created_s", 5))).isEqualTo(5);
        }
        try (var tester = new JobTester(summing(orders -> orders.integer("length")))) {
            tester.deploy(summing(orders -> orders.formerly(orders.integer("length_s"), "length")), Map.of());
        }
    }

    @Test
    void aReplacedNameCountsAlsoIfNoJobHasDeclaredIt() {
        try (var tester = new JobTester(summing(orders -> orders.replaces(orders.integer("dollars"), "cents")))) {
            assertThatThrownBy(() -> valueOf(tester, Map.of("cents", 500)))
                    .hasMessageContaining("no longer reads 'cents'");
            assertThat(valueOf(tester, Map.of("cents", 500, "dollars", 5))).isEqualTo(5);
        }
    }

    @Test
    void itsValuesMustMeetTheRulesOfTheField() {
        try (var tester = new JobTester(summing(orders -> orders.formerly(orders.integer("amount", 1), "cents")))) {
            assertThat(valueOf(tester, Map.of("cents", 5))).isEqualTo(5);
            assertThatThrownBy(() -> valueOf(tester, Map.of("cents", -5)))
                    .hasMessageContaining("'amount' is 1 or more");
        }
    }

    @Test
    void namesOutlastTheirDeclarationsThroughRenamesAndBack() {
        try (var tester = new JobTester(CENTS)) {
            tester.deploy(RENAMED, Map.of()).deploy(AMOUNT, Map.of());
            tester.deploy(summing(orders -> orders.integer("total")), Map.of(), Set.of("renamed:orders.amount=total"));
            for (int turn = 0; turn < 2; turn++) {
                for (String name : Set.of("cents", "amount", "total"))
                    assertThat(valueOf(tester, Map.of(name, name.length()))).isEqualTo(name.length());
                tester.deploy(CENTS, Map.of());
            }
            tester.deploy(CENTS, Map.of(), Set.of("field:orders.total"));
            assertThat(valueOf(tester, Map.of("total", 3))).isZero();
        }
    }

    @Test
    void aDeployMustSayWhatBecomesOfTheNewerOfTwoNamesToo() {
        try (var tester = new JobTester(CENTS)) {
            tester.deploy(BOTH, Map.of());
            assertThatThrownBy(() -> tester.deploy(CENTS, Map.of()))
                    .hasMessageContaining("--renamed orders.amount=NEW")
                    .hasMessageEndingWith(" --drop field:orders.amount");
            tester.deploy(CENTS, Map.of(), Set.of("renamed:orders.amount=cents"));
            assertThat(valueOf(tester, Map.of("amount", 5))).isEqualTo(5);
        }
    }

    @Test
    void aReplacedNameAloneIsRefusedAfterTheDeployAndAfterItsRollback() {
        Job text = summing(orders -> {
            orders.string("price");
            return orders.integer("other");
        });
        try (var tester = new JobTester(text)) {
            Function<Source, IntegerField> number = orders -> {
                orders.integer("other");
                return orders.integer("cents");
            };
            assertThatThrownBy(() -> tester.deploy(summing(number), Map.of(), Set.of("renamed:orders.price=cents")))
                    .hasMessageContaining("--replaced orders.price=cents");
            tester.deploy(summing(orders -> orders.replaces(number.apply(orders), "price")), Map.of());
            assertThatThrownBy(() -> valueOf(tester, Map.of("price", "high")))
                    .hasMessageContaining("no longer reads 'price'");
            assertThat(valueOf(tester, Map.of("price", "high", "cents", 5))).isEqualTo(5);

            tester.deploy(text, Map.of());
            assertThatThrownBy(() -> valueOf(tester, Map.of("cents", 5)))
                    .hasMessageContaining("no longer reads 'cents'");
        }
    }

    @Test
    void anIgnoredNameNeedsNoFlagAndHoldsNoEventUp() {
        try (var tester = new JobTester(CENTS)) {
            tester.deploy(
                    summing(orders -> {
                        orders.ignores("cents", "trace");
                        return orders.integer("coupon");
                    }),
                    Map.of());
            assertThat(valueOf(tester, Map.of("cents", 5, "trace", "x"))).isZero();
        }
    }

    @Test
    void aKeyAndAChoiceMayComeUnderTheirFormerNames() {
        Job job = builder -> {
            Source events = builder.source("events");
            var user = events.formerly(events.key("user"), "viewer");
            var kind = events.formerly(events.choice("kind", Kind.class), "type");
            var users = builder.table("users");
            var likes = users.integer("likes");
            events.keyBy(user)
                    .fold("like", users, (event, row, _) -> row.add(likes, event.get(kind) == Kind.LIKE ? 1 : 0));
        };
        try (var tester = new JobTester(job)) {
            tester.send("events", Map.of("viewer", "ann", "type", "like"))
                    .send("events", Map.of("user", "ann", "type", "view"))
                    .send("events", Map.of("viewer", "ann", "kind", "like"))
                    .runEpoch();
            assertThat(tester.row("users", "ann").getLong("likes")).isEqualTo(2);
            assertThatThrownBy(() -> tester.send("events", Map.of("viewer", "ann")))
                    .hasMessageContaining("'kind' is missing");
        }
    }

    @Test
    void declarationsThatContradictTheJobAreRefused() {
        try (var tester = new JobTester(BOTH)) {
            for (String flag : Set.of(
                    "field:orders.amount",
                    "field:order.cents",
                    "renamed:orders.cents=total",
                    "renamed:orders.cents",
                    "replaced:orders.cents=cents"))
                assertThatThrownBy(() -> tester.deploy(AMOUNT, Map.of(), Set.of(flag)))
                        .hasMessageContaining(flag.substring(flag.indexOf(':') + 1));
            assertThatThrownBy(() -> tester.deploy(RENAMED, Map.of(), Set.of("field:orders.cents")))
                    .hasMessageContaining("does not fit");
            Job clash = summing(orders -> orders.formerly(orders.integer("amount"), "customer"));
            assertThatThrownBy(() -> tester.deploy(clash, Map.of())).hasMessageContaining("'customer' is a field");
        }
    }

    private static long valueOf(JobTester tester, Map<String, ?> fields) {
        Map<String, Object> order = new HashMap<>(fields);
        order.put("customer", "ann");
        return tester.send("orders", order).runEpoch().row("customers", "ann").getLong("spent");
    }
}
