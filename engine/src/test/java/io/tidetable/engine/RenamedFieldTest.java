package io.tidetable.engine;

import static io.tidetable.engine.DeadLetterTest.resend;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.EventTime;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.wire.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A deploy renames a source's field while records that were packed before it are still about. */
class RenamedFieldTest {
    enum Kind {
        SOUND,
        FILTER_THROWS,
        FOLD_THROWS,
        LATER_FOLD_THROWS,
        IN_EVENT_TIME
    }

    /** Sums the fields of those names. A new name is followed by "=" and the one that it renames, or by "/" and one that it replaces. An ignored name has a minus. */
    private static Job spending(Kind kind, String... names) {
        return job -> {
            Source orders = job.source("orders");
            StringField customer = orders.key("customer");
            IntegerField at = orders.integer("at");
            Stream.of(names).filter(name -> name.startsWith("-")).forEach(name -> orders.ignores(name.substring(1)));
            List<IntegerField> amounts = Stream.of(names)
                    .filter(name -> !name.startsWith("-"))
                    .map(name -> declare(orders, name))
                    .toList();
            Table customers = job.table("customers");
            IntegerField spent = customers.integer("spent");
            KeyedFlow keyed = orders.filter(_ -> {
                        failIf(kind == Kind.FILTER_THROWS);
                        return true;
                    })
                    .keyBy(customer)
                    .lookUp("pass", job.table("other"), (order, _, context) -> {
                        failIf(kind == Kind.FOLD_THROWS);
                        context.emit(order);
                    })
                    .keyBy(customer);
            if (kind == Kind.IN_EVENT_TIME) {
                EventTime clock = orders.eventTime(at, Duration.ofMillis(50)).waitForStreams(Duration.ZERO);
                keyed = keyed.inEventTime(clock, at);
            }
            keyed.fold("spend", customers, (order, row, _) -> {
                failIf(kind == Kind.LATER_FOLD_THROWS);
                for (IntegerField amount : amounts) row.add(spent, order.get(amount));
            });
        };
    }

    private static IntegerField declare(Source orders, String names) {
        String[] pair = names.split("[=/]", 2);
        IntegerField field = orders.integer(pair[0]);
        if (pair.length == 1) return field;
        return names.contains("=") ? orders.formerly(field, pair[1]) : orders.replaces(field, pair[1]);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = ".*THROWS")
    void aLetterGivesItsValueToTheRenamedFieldAlsoAfterARollback(Kind broken) {
        try (Rig rig = new Rig(spending(broken, "amount"), 2, 1)) {
            rig.send("orders", Packing.pack("a", 1L, 250L)).commit();
            rig.deploy(spending(broken, "cents=amount"));
            rig.send("orders", Packing.pack("a", 1L, 20L), Packing.pack("a", 1L, 0L, 3L))
                    .commit();
            rig.deploy(spending(Kind.SOUND, "total=cents"));
            assertThat(rig.scan(Catalog.DEAD_LETTERS, resend(rig).commit())).isEmpty();
            assertThat(rig.read("customers", "a")).containsExactly(273L);

            rig.deploy(spending(broken, "total"));
            rig.send("orders", Packing.pack("b", 1L, 0L, 0L, 7L)).commit();
            rig.deploy(spending(Kind.SOUND, "amount"));
            resend(rig).commit();
            assertThat(rig.read("customers", "b")).containsExactly(7L);
        }
    }

    @Test
    void soDoesARecordThatWaitsForEventTime() {
        try (Rig rig = new Rig(spending(Kind.IN_EVENT_TIME, "amount"), 2, 1)) {
            rig.send("orders", Packing.pack("a", 100L, 250L)).commit();
            rig.deploy(spending(Kind.IN_EVENT_TIME, "cents=amount"));
            rig.send("orders", Packing.pack("b", 900L)).commit();
            assertThat(rig.read("customers", "a")).containsExactly(250L);
        }
    }

    private static void failIf(boolean broken) {
        if (broken) throw new IllegalStateException("not mended");
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = ".*THROWS")
    void aLetterWithAReplacedFieldStaysUntilTheJobReadsItsValue(Kind broken) {
        try (Rig rig = new Rig(spending(broken, "amount"), 2, 1)) {
            rig.send("orders", Packing.pack("a", 1L, 250L), Packing.pack("free", 1L, 0L))
                    .commit();
            rig.deploy(spending(Kind.SOUND, "cents/amount"));
            assertThat(rig.scan("customers", resend(rig).commit())).containsOnlyKeys("free");

            rig.deploy(spending(Kind.SOUND, "cents", "amount"));
            assertThat(rig.scan(Catalog.DEAD_LETTERS, resend(rig).commit())).isEmpty();
            assertThat(rig.read("customers", "a")).containsExactly(250L);
        }
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = ".*THROWS")
    void soDoesOneThatWasMadeWhileTheJobReadBothNames(Kind broken) {
        try (Rig rig = new Rig(spending(Kind.SOUND, "amount"), 2, 1)) {
            rig.deploy(spending(broken, "amount", "cents"));
            rig.send(
                            "orders",
                            Packing.pack("old", 1L, 250L, 0L),
                            Packing.pack("new", 1L, 0L, 250L),
                            Packing.pack("both", 1L, 250L, 250L))
                    .commit();
            rig.deploy(spending(Kind.SOUND, "cents/amount"));
            assertThat(rig.scan("customers", resend(rig).commit())).containsOnlyKeys("new", "both");

            rig.deploy(spending(Kind.SOUND, "cents", "amount"));
            assertThat(rig.scan(Catalog.DEAD_LETTERS, resend(rig).commit())).isEmpty();
            assertThat(rig.read("customers", "old")).containsExactly(250L);
        }
    }

    @Test
    void soDoesOneAfterTheReplacementIsRolledBack() {
        try (Rig rig = new Rig(spending(Kind.SOUND, "amount"), 2, 1)) {
            rig.deploy(spending(Kind.FOLD_THROWS, "cents/amount"));
            rig.send("orders", Packing.pack("a", 1L, 0L, 250L)).commit();
            rig.deploy(spending(Kind.SOUND, "amount"));
            assertThat(rig.scan(Catalog.DEAD_LETTERS, resend(rig).commit())).hasSize(1);
        }
    }

    @Test
    void aFieldThatIsOnlyDroppedHoldsNoLetterBack() {
        try (Rig rig = new Rig(spending(Kind.FOLD_THROWS, "tip", "amount", "fee"), 2, 1)) {
            rig.send("orders", Packing.pack("a", 1L, 7L, 250L, 9L)).commit();
            rig.deploy(spending(Kind.SOUND, "amount"));
            resend(rig).commit();
            assertThat(rig.read("customers", "a")).containsExactly(250L);
        }
    }

    @Test
    void aLetterThatWasMadeAfterTheDropMayGiveTheNewFieldAsZero() {
        try (Rig rig = new Rig(spending(Kind.SOUND, "fee"), 2, 1)) {
            rig.deploy(spending(Kind.SOUND, "fee", "tip"));
            rig.deploy(spending(Kind.FOLD_THROWS, "tip", "-fee"));
            rig.send("orders", Packing.pack("a", 1L, 9L, 0L)).commit();
            rig.deploy(spending(Kind.SOUND, "tip"));
            assertThat(rig.scan(Catalog.DEAD_LETTERS, resend(rig).commit())).isEmpty();
        }
    }

    @Test
    void aReplacementIsRefusedWhereRecordsMayWaitForEventTime() {
        try (Rig rig = new Rig(spending(Kind.IN_EVENT_TIME, "amount"), 2, 1)) {
            rig.send("orders", Packing.pack("a", 100L, 250L)).commit();
            assertThatThrownBy(() -> rig.deploy(spending(Kind.IN_EVENT_TIME, "cents/amount")))
                    .hasMessageContaining("stage 'spend' have [amount] and lack [cents]");

            rig.deploy(spending(Kind.IN_EVENT_TIME, "amount", "cents"));
            rig.send("orders", Packing.pack("b", 900L)).commit();
            assertThat(rig.read("customers", "a")).containsExactly(250L);
            rig.deploy(spending(Kind.IN_EVENT_TIME, "cents"));
            rig.deploy(spending(Kind.IN_EVENT_TIME, "cents", "tip"));
        }
    }
}
