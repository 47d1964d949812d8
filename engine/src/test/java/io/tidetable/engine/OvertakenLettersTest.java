package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Flow;
import io.tidetable.api.Job;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Tuple;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.frame.Resent;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A resent record must not undo what its row has got since. Until the job is mended, it fails at the states "packed" and "shipped". */
class OvertakenLettersTest {
    enum Failing {
        THE_STAGE,
        A_STEP_BEFORE_IT,
        AN_EARLIER_STAGE,
        A_LOOK_UP
    }

    private Failing failing = Failing.THE_STAGE;
    private boolean mended;
    private boolean onlyCounts;
    private boolean inEventTime;
    private boolean checksOldState;
    private final Job job = job -> {
        var states = job.source("states");
        var order = states.key("order");
        var state = states.string("state");
        var at = states.integer("at");
        var orders = job.table("orders");
        var last = orders.string("state");
        var events = orders.integer("events");
        var share = orders.real("share");
        Consumer<Tuple> check = event -> {
            if (!mended && List.of("packed", "shipped").contains(event.get(state))) throw new IllegalStateException();
        };
        KeyedFlow.Fold pass = (event, _, context) -> {
            check.accept(event);
            context.emit(event);
        };
        Flow flow = switch (failing) {
            case THE_STAGE -> states;
            case A_STEP_BEFORE_IT ->
                states.filter(event -> {
                    check.accept(event);
                    return true;
                });
            case AN_EARLIER_STAGE -> states.keyBy(order).fold("pass", job.table("passed"), pass);
            case A_LOOK_UP ->
                states.keyBy(order).lookUp("pass", job.table("passed"), (event, _, context) -> {
                    check.accept(event);
                    context.emit(event);
                });
        };
        KeyedFlow keyed = flow.keyBy(order);
        if (inEventTime)
            keyed = keyed.inEventTime(states.eventTime(at, Duration.ZERO).waitForStreams(Duration.ZERO), at);
        keyed.fold("track", orders, (event, row, context) -> {
            check.accept(event);
            if (checksOldState && !row.get(last).matches("[a-z]*")) throw new IllegalArgumentException();
            row.set(events, row.get(events) + 1);
            row.set(share, row.get(share) + context.random().nextDouble());
            if (event.get(state).equals("purged")) row.delete();
            else if (!onlyCounts) row.set(last, event.get(state));
        });
    };
    private final Rig rig = new Rig(job, 4, 2);

    @AfterEach
    void replayAndClose() {
        rig.recoverAll();
        rig.close();
    }

    @ParameterizedTest
    @EnumSource
    void aRecordThatWouldOverwriteALaterOneStaysALetterUntilThatIsAccepted(Failing where) {
        failing = where;
        start("placed", "packed", "cancelled");
        DeadLetterTest.resend(rig).commit(); // It fails once more, which must not make it look newer.
        mended = true;

        for (int run = 0; run < 2; run++) {
            DeadLetterTest.resend(rig).commit();
            assertThat(row()).startsWith("cancelled", 2L);
            assertThat(causes()).containsExactly(Resent.OVERTAKEN + "overwrite its 'state'");
        }

        DeadLetterTest.resend(rig, true).commit();
        assertThat(row()).startsWith("packed", 3L);
        assertThat(causes()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void lettersGoThroughInOrderIfTheirRowHasNotBeenWrittenSince(Failing where) {
        failing = where;
        start("placed", "packed", "shipped");
        mended = true;
        DeadLetterTest.resend(rig, false).commit();

        assertThat(row().get(1)).isEqualTo(3L);
        assertThat(causes()).isEmpty();
    }

    @Test
    void aLaterEventOfTheSameEpochCountsAndSoDoesOneThatChangedNoValue() {
        start("placed");
        rig.send("states", event("packed", 1), event("placed", 2)).commit();
        mended = true;
        DeadLetterTest.resend(rig).commit();

        assertThat(row()).startsWith("placed");
    }

    @Test
    void aFoldThatOnlyChecksTheOldValueStillOverwritesIt() {
        checksOldState = true;
        start("placed", "packed", "cancelled");
        mended = true;
        DeadLetterTest.resend(rig).commit();

        assertThat(causes()).containsExactly(Resent.OVERTAKEN + "overwrite its 'state'");
    }

    @Test
    void sumsGoThroughWhateverHasComeSince() {
        onlyCounts = true;
        start("placed", "packed", "cancelled");
        mended = true;
        DeadLetterTest.resend(rig).commit();

        assertThat(row()).startsWith("", 3L);
        assertThat(causes()).isEmpty();
    }

    @Test
    void aLateRecordNeitherOverwritesNorDeletes() {
        inEventTime = true;
        start("placed", "cancelled", "refunded");
        rig.send("states", event("paid", 0), event("purged", 0)).commit();
        DeadLetterTest.resend(rig).commit();

        assertThat(row()).startsWith("refunded", 3L);
        assertThat(causes())
                .containsExactlyInAnyOrder(Resent.OVERTAKEN + "overwrite its 'state'", Resent.OVERTAKEN + "delete it");
    }

    @Test
    void aLateRecordDoesNotOverwriteAnotherLateOne() {
        inEventTime = true;
        start("placed", "cancelled", "refunded");
        rig.send("states", Packing.pack("o2", "paid", 1L), Packing.pack("o2", "placed", 0L))
                .commit();
        DeadLetterTest.resend(rig).commit();

        assertThat(causes()).containsExactly(Resent.OVERTAKEN + "overwrite its 'state'");
    }

    /** The README lists this. A deleted row leaves no trace. */
    @Test
    void expectedToFailARecordDoesNotBringBackARowThatHasBeenDeletedSince() {
        start("placed", "packed", "purged");
        mended = true;
        DeadLetterTest.resend(rig).commit();

        var rows = rig.scan("orders", rig.committed);
        assertThatThrownBy(() -> assertThat(rows).isEmpty()).isInstanceOf(AssertionError.class);
    }

    private void start(String... states) {
        rig.deploy(job);
        rig.opened = 1000;
        for (int i = 0; i < states.length; i++)
            rig.send("states", event(states[i], i + 1)).commit();
        rig.commit();
    }

    private static byte[] event(String state, long at) {
        return Packing.pack("o1", state, at);
    }

    private List<Object> row() {
        return rig.read("orders", "o1");
    }

    private List<Object> causes() {
        return rig.scan(Catalog.DEAD_LETTERS, rig.committed).values().stream()
                .map(List::getFirst)
                .toList();
    }
}
