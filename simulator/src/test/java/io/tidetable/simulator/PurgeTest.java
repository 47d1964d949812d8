package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.message.ToReplicator;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.simulator.client.Eraser;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.erasure.ErasureState;
import io.tidetable.wire.erasure.KeyHolder;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JointErasure;
import io.tidetable.wire.jobs.JointErasure.Kept;
import io.tidetable.wire.jobs.JointErasure.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Erasures under load. The {@link Eraser} searches each disk that is said to be done. */
class PurgeTest extends SettlingScript {
    private final Eraser eraser = new Eraser(trial.clients, state);

    @BeforeEach
    void begin() {
        work();
        world.timeline.runFor(5 * SECOND);
        assertThat(eraser.holders()).isNotEmpty();
    }

    @Test
    void aNodeThatIsDownIsNamedUntilItHasReturnedAndClearedItsDisk() {
        Server down = eraser.holders().getFirst();
        down.cutPower();
        eraser.start();
        world.timeline.runFor(20 * SECOND);
        assertThat(progress(state.purges().wanted()).nodes()).containsExactly(down.name);
        assertThat(eraser.holders()).containsExactly(down);

        down.start();

        within(20, () -> eraser.awaited().isEmpty());
        assertThat(eraser.holders()).isEmpty();
    }

    @Test
    void itGoesOnByItselfAfterAPowerCutOfAll() {
        eraser.start();
        untilSent(ToController.Purged.class, () -> {});
        restartAll();

        within(20, () -> eraser.awaited().isEmpty());
        assertThat(eraser.holders()).isEmpty();
    }

    @Test
    void aPendingErasureOutlastsAPowerCutOfAllAndEndsOnlyWithItsSecondPurge() {
        long number = state.wholeEpoch();
        var pending = new ErasureState(number, 0, number, List.of(new KeyHolder.RequestIds(number, 0)));
        assertThat(record(pending)).isInstanceOf(Reply.Done.class);
        assertThat(record(pending)).as("a repeat").isInstanceOf(Reply.Done.class);
        assertThat(record(new ErasureState(number, 0, number, List.of())))
                .isInstanceOfSatisfying(
                        Reply.Refused.class, rival -> assertThat(rival.reason()).isEqualTo(Refusal.EPOCH_GONE));
        restartAll();
        world.timeline.runFor(20 * SECOND);
        assertThat(progress(number).nodes()).isEmpty();
        assertThat(progress(number).holders()).isEqualTo(pending.holders());

        Server down = follower();
        down.cutPower();
        world.timeline.runFor(5 * SECOND);
        record(pending.next(state.wholeEpoch(), List.of()));
        world.timeline.runFor(20 * SECOND);
        assertThat(progress(number).nodes()).containsExactly(down.name);
        down.start();
        within(20, () -> state.purges().erasure(number).isEmpty());
        assertThat(progress(number).nodes()).isEmpty();
    }

    private Reply record(ErasureState erasure) {
        return answer(leader(), new AdminRequest.RecordErasure(0, erasure, List.of()));
    }

    @Test
    void aSteadyStreamOfPurgesDoesNotKeepTheFirstFromEnding() {
        world.timeline.every(100 * MILLI, () -> ask(leader(), new AdminRequest.Purge(0, state.committed())));
        eraser.start();

        within(20, () -> eraser.awaited().isEmpty());
        assertThat(eraser.holders()).isEmpty();
    }

    @Test
    void piecesAndUpdatesThatArriveAfterwardsAreNotWritten() {
        // Answers to a former incarnation go nowhere, so the repeats confuse no owner.
        Server restarted = follower();
        Peer former = Objects.requireNonNull(state.member(restarted.name)).peer();
        restarted.kill();
        restarted.start();
        within(10, () -> state.nodes().wasRemoved(former));
        trial.awaitWhole();
        world.timeline.runFor(5 * SECOND);
        List<Runnable> repeats = new ArrayList<>();
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (!(message instanceof ToReplicator.Store || message instanceof ToLog.Append)
                        || state.purges().wanted() > 0) return;
                var envelope = new Envelope(state.routingVersion(), message);
                repeats.add(
                        () -> Objects.requireNonNull(to.incarnation()).node().receive(former, envelope));
            }
        });
        world.timeline.runFor(5 * SECOND);
        eraser.start();
        within(20, () -> eraser.awaited().isEmpty());
        quieten();

        repeats.forEach(Runnable::run);

        assertThat(world.timeline.runUntil(() -> !eraser.holders().isEmpty(), 100 * MILLI))
                .isFalse();
    }

    @Test
    void anEpochThatWasNeverPurgedIsNotCalledGone() {
        for (Request request : new Request[] {new Request.GetPurge(0, 1), new AdminRequest.Purge(0, Long.MAX_VALUE)})
            assertThat(answer(follower(), request))
                    .isInstanceOfSatisfying(
                            Reply.Refused.class,
                            refused -> assertThat(refused.reason()).isEqualTo(Refusal.INVALID));
    }

    @Test
    void aClientThatCannotSeeAFurtherTableOrJobIsNotToldThatTheErasureIsDone() {
        long epoch = state.wholeEpoch();
        answer(leader(), new AdminRequest.Purge(0, epoch));
        var joint =
                new JointErasure(epoch, List.of(new Part(JobDirectory.MAIN_NUMBER, epoch)), 1, List.of(), List.of());
        var ofTables = new Request.GetJointErasure(0, epoch, false);
        var ofJobs = new Request.GetPurge(0, epoch, false);
        record(joint);
        assertThat(answer(leader(), ofTables)).isInstanceOf(Reply.ErasureParts.class);
        assertThat(answer(leader(), ofJobs)).isInstanceOf(Reply.PurgeProgress.class);

        record(joint.withKept(List.of(Kept.undecided("accounts"))));
        assertThat(List.of(answer(leader(), ofTables), answer(leader(), ofJobs)))
                .allMatch(Reply.Refused.class::isInstance);
        assertThat(answer(leader(), new Request.GetJointErasure(0, epoch, true)))
                .isInstanceOf(Reply.ErasureParts.class);

        record(joint.withKept(List.of(Kept.spared("accounts"))).withParts(List.of(new Part(7, 1))));
        assertThat(answer(leader(), ofTables)).isInstanceOf(Reply.ErasureParts.class);
        assertThat(answer(leader(), ofJobs)).isInstanceOf(Reply.Refused.class);
        assertThat(progress(epoch).needsKeys()).isFalse();

        record(joint.withKept(List.of(new Kept("receipts", JointErasure.FIRST_NUMBER))));
        assertThat(answer(leader(), ofTables)).isInstanceOf(Reply.Refused.class);
    }

    private void record(JointErasure joint) {
        assertThat(answer(leader(), new AdminRequest.RecordJointErasure(0, joint, List.of())))
                .isInstanceOf(Reply.Done.class);
    }

    private Reply.PurgeProgress progress(long epoch) {
        return (Reply.PurgeProgress) answer(leader(), new Request.GetPurge(0, epoch));
    }
}
