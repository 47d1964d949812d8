package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a pool's reads get around a commit. */
class RevealTest extends AccountScript {
    private static final Ledger.Key OTHER = new Ledger.Key(Ledger.ACCOUNTS, "other");
    private static final String POOL = "pool";
    private static final long STEP = MILLI / 10;

    private long events;
    private boolean reading = true;

    @BeforeEach
    void readAllTheTime() {
        serve();
        world.timeline.every(MILLI, () -> {
            if (reading) pooled(OTHER);
        });
        // A node without a witness would hold up no reveal.
        world.timeline.every(100 * MILLI, () -> {
            for (Server server : world.servers)
                if (server.awake()) ask(server, plain(OTHER).showing(ReadOptions.Updates.OWN, POOL));
        });
        for (int i = 0; i < 2; i++) {
            commitWhileANodeIsBusy();
            world.timeline.runFor(200 * MILLI);
        }
    }

    @Test
    void readsGetNoEpochThatTheyWouldHaveToWaitFor() {
        long before = state.committed();
        List<Reply> told = ask(follower(), new Request.AwaitEpoch(0, before + 1, 2000));
        commitWhileANodeIsBusy();

        while (told.isEmpty()) {
            assertThat(epochOf(pooled(OTHER))).isEqualTo(before);
            world.timeline.runFor(STEP);
        }
        long leftNanos = ((Reply.AtEpoch) told.getFirst()).revealedInNanos();
        assertThat(leftNanos).isGreaterThan(10 * MILLI);
        world.timeline.runFor(leftNanos - 2 * MILLI);
        assertThat(epochOf(pooled(OTHER))).isEqualTo(before);
        world.timeline.runFor(2 * MILLI);
        assertThat(epochOf(pooled(OTHER))).isEqualTo(state.committed());
    }

    @Test
    void aReadThatMustShowAnUpdateOfTheHiddenEpochGetsThatEpoch() {
        long stamp = ((Reply.Saved) answerAs(POOL, addOne(Request.Update.CALLER_KEY))).stamp();
        answer(follower(), new Request.AwaitEpoch(0, stamp, 2000));

        assertThat(epochOf(pooled(OTHER))).isLessThan(stamp);
        List<Reply> own = pooled(ACCOUNT);
        within(1, () -> !own.isEmpty());
        assertThat(epochOf(own)).isEqualTo(stamp);
    }

    @Test
    void otherReadersGetTheHiddenEpochAtOnce() {
        commitWhileANodeIsBusy();
        answer(follower(), new Request.AwaitEpoch(0, state.committed(), 2000));

        assertThat(epochOf(pooled(OTHER))).isLessThan(state.committed());
        assertThat(epochOf(ask(owner(partition(OTHER)), plain(OTHER)))).isEqualTo(state.committed());
    }

    @Test
    void aCallerThatWaitsForItsEventsBeforeItReadsFindsThem() {
        reading = false;
        commitWhileANodeIsBusy();
        Reply spread = answer(follower(), new Request.AwaitEpoch(0, state.committed(), 2000));

        assertThat(spread).isEqualTo(new Reply.AtEpoch(0, state.committed()));
        assertThat(epochOf(pooled(ACCOUNT))).isEqualTo(state.committed());
    }

    @Test
    void aStandbyGivesTheEpochBeforeUnlessTheHiddenOneHasTheAccountsUpdate() {
        long stamp = ((Reply.Saved) answerAs(POOL, addOne(Request.Update.CALLER_KEY))).stamp();
        answer(follower(), new Request.AwaitEpoch(0, stamp, 2000));
        Server standby =
                world.serverAt(state.placement(partition(ACCOUNT)).standby().address());

        assertOnlyThePoolGets(stamp, standby, plain(ACCOUNT).from(ReadOptions.Copy.STANDBY));
    }

    @Test
    void soDoesAnOwnerThatTookOverJustAfterTheCommit() {
        Server old = owner(partition(ACCOUNT));
        long stamp = ((Reply.Saved) answerAs(POOL, addOne(Request.Update.CALLER_KEY))).stamp();
        answer(follower(), new Request.AwaitEpoch(0, stamp, 2000));
        assertThat(old).isNotEqualTo(leader());
        old.kill();
        within(1, () -> !owner(partition(ACCOUNT)).equals(old));
        world.timeline.runFor(10 * MILLI);

        assertOnlyThePoolGets(stamp, owner(partition(ACCOUNT)), plain(ACCOUNT));
    }

    /** One node is waited for only while it has a witness, and two for as long as they have read leases. */
    @ParameterizedTest
    @CsvSource({"1, 150", "2, 250"})
    void nodesThatPauseInTheMidstOfACommitPutTheRevealOff(int nodes, int pauseMillis) {
        long before = state.committed();
        List<Server> paused = world.servers.stream()
                .filter(server -> !server.equals(leader()) && !server.equals(owner(partition(OTHER))))
                .limit(nodes)
                .toList();
        produce(leader(), move(events++));
        within(2, () -> state.committed() > before);
        paused.forEach(server -> server.setPaused(true));

        for (int millis = 0; millis < pauseMillis; millis++) {
            assertThat(epochOf(pooled(OTHER))).isEqualTo(before);
            world.timeline.runFor(MILLI);
        }
        paused.forEach(server -> server.setPaused(false));
        world.timeline.runFor(
                ((Reply.AtEpoch) answer(leader(), new Request.AwaitEpoch(0, before + 1, 2000))).revealedInNanos());
        assertThat(epochOf(pooled(OTHER))).isGreaterThan(before);
    }

    @Test
    void aNodeThatStaysPausedHoldsUpNoRead() {
        long before = state.committed();
        Server paused = world.servers.stream()
                .filter(server -> !server.equals(leader()) && !server.equals(owner(partition(OTHER))))
                .findFirst()
                .orElseThrow();
        List<Reply> told = ask(leader(), new Request.AwaitEpoch(0, before + 1, 2000, true));
        produce(leader(), move(events++));
        within(2, () -> state.committed() > before);
        paused.setPaused(true);

        assertNoReadWaitsForTheEpochAfter(before, told, 400);
    }

    @Test
    void aControllerThatIsBusyPastTheMomentDoesNotPutItOff() {
        long before = state.committed();
        produce(leader(), move(events++));
        untilSent(ToController.Follows.class, () -> {});
        assertThat(state.committed()).isGreaterThan(before);
        Objects.requireNonNull(leader().incarnation()).holdUp(150 * MILLI);
        Objects.requireNonNull(follower().incarnation()).holdUp(160 * MILLI);

        assertThat(answer(leader(), new Request.AwaitEpoch(0, before + 1, 2000)))
                .isEqualTo(new Reply.AtEpoch(0, state.committed()));
    }

    /** With a second node lost, that epoch cannot spread before their read leases have ended. */
    @Test
    void aNewControllerHidesItsFirstEpochWhileTheEpochBeforeIsFresh() {
        Server owner = leadWithout(owner(partition(OTHER)));
        long before = state.committed();
        world.servers.stream()
                .filter(server -> !server.equals(leader()) && !server.equals(owner))
                .findFirst()
                .orElseThrow()
                .kill();
        leader().kill();
        produce(owner, move(events++));
        within(1, () -> state.committed() > before);
        untilSent(ToController.Follows.class, () -> {});
        Objects.requireNonNull(leader().incarnation()).holdUp(30 * MILLI);

        for (int millis = 0; millis < 100; millis++) {
            assertThat(epochOf(pooled(OTHER))).isEqualTo(before);
            world.timeline.runFor(MILLI);
        }
    }

    /** Planning holds a real controller's thread for a tenth of a second. Here a node that has paused gets its places back. */
    @Test
    void noMoveIsPlannedWhileACommitSpreads() {
        Server paused = world.servers.stream()
                .filter(server -> !server.equals(leader()) && !server.equals(follower()))
                .filter(server -> !server.equals(owner(partition(OTHER))))
                .findFirst()
                .orElseThrow();
        List<Long> sinceCommit = new ArrayList<>();
        world.timeline.every(100 * MILLI, () -> ask(leader(), move(events++)));
        world.timeline.runFor(2 * SECOND);
        paused.setPaused(true);
        within(2, () -> !state.nodes().fenced().isEmpty());
        world.timeline.runFor(300 * MILLI);
        world.watch(new Watcher() {
            private long committedAt;

            @Override
            public void committed(byte[] record) {
                for (Decision decision : Proposal.CODEC.decode(record).decisions()) {
                    if (decision instanceof Decision.Commit) {
                        Objects.requireNonNull(follower().incarnation()).holdUp(30 * MILLI);
                        committedAt = world.now();
                    } else if (decision instanceof Decision.Assign) sinceCommit.add(world.now() - committedAt);
                }
            }
        });

        paused.setPaused(false);
        within(10, () -> !sinceCommit.isEmpty());

        assertThat(sinceCommit).allMatch(nanos -> nanos >= 30 * MILLI);
    }

    @Test
    void theDeathOfTheControllerAloneHoldsUpNoRead() {
        Server owner = leadWithout(owner(partition(OTHER)));
        long before = state.committed();
        List<Reply> told = ask(owner, new Request.AwaitEpoch(0, before + 1, 2000, true));
        leader().kill();
        produce(owner, move(events++));
        within(1, () -> state.committed() > before);
        untilSent(ToController.Follows.class, () -> {});
        Objects.requireNonNull(leader().incarnation()).holdUp(30 * MILLI);

        assertNoReadWaitsForTheEpochAfter(before, told, 400);
    }

    /** Has another node than that one lead, and an epoch spread under it. */
    private Server leadWithout(Server owner) {
        while (world.control.leader().orElse(owner).equals(owner)) {
            world.control.depose();
            world.timeline.runFor(3 * SECOND);
        }
        answer(owner, move(events++));
        answer(owner, new Request.AwaitEpoch(0, state.committed(), 2000));
        return owner;
    }

    /** Each read is answered at once, and gets the new epoch only when a port may show it. By the end it does. */
    private void assertNoReadWaitsForTheEpochAfter(long before, List<Reply> told, int millis) {
        long shownNanos = Long.MAX_VALUE;
        for (int step = 0; step < millis; step++) {
            if (shownNanos == Long.MAX_VALUE && !told.isEmpty())
                shownNanos = world.now() + ((Reply.AtEpoch) told.getFirst()).revealedInNanos();
            // The two clocks are a round trip apart.
            if (epochOf(pooled(OTHER)) > before) assertThat(shownNanos).isLessThan(world.now() + 3 * MILLI);
            world.timeline.runFor(MILLI);
        }
        assertThat(epochOf(pooled(OTHER))).isGreaterThan(before);
    }

    private void assertOnlyThePoolGets(long stamp, Server server, Request.Read read) {
        Request.Read pooled = read.with(read.options().forPool());
        assertThat(epochOf(List.of(answer(server, pooled.showing(ReadOptions.Updates.OWN, POOL)))))
                .isEqualTo(stamp);
        assertThat(epochOf(List.of(answer(server, pooled.showing(ReadOptions.Updates.OWN, "another")))))
                .isLessThan(stamp);
    }

    private void commitWhileANodeIsBusy() {
        long before = state.committed();
        produce(leader(), move(events++));
        within(2, () -> state.committed() > before);
        Objects.requireNonNull(follower().incarnation()).holdUp(30 * MILLI);
    }

    private List<Reply> pooled(Ledger.Key key) {
        ReadOptions options = ReadOptions.PLAIN.forPool().showing(ReadOptions.Updates.OWN, POOL);
        return ask(owner(partition(key)), plain(key).with(options));
    }

    private static Request.Read plain(Ledger.Key key) {
        return new Request.Read(0, 0, key.table(), key.bytes(), 0, false, 1000);
    }

    private static long epochOf(List<Reply> replies) {
        assertThat(replies)
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Row.class, row -> assertThat(row.stale()).isFalse());
        return ((Reply.Row) replies.getFirst()).epoch();
    }
}
