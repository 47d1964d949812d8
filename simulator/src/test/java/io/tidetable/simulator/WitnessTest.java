package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToMember;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Projection;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Selection;
import io.tidetable.wire.frame.ReadList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R16: nothing that a pool needs waits for one silent node's read lease, and that node still contradicts nothing. */
class WitnessTest extends AccountScript {
    private static final String SERVICE = "moderation";
    private static final ReadOptions OWN = ReadOptions.PLAIN.showing(ReadOptions.Updates.OWN, SERVICE);

    /** The row's owner at the start. A pool reads there all the time, so it has a witness. */
    private Server former;

    /** One of the nodes that it asks. */
    private Server neighbour;

    private boolean poolReads = true;
    private int requestsToVouch;

    WitnessTest() {
        super(setup(8, 16, 2, true));
    }

    @BeforeEach
    void begin() {
        serve();
        world.timeline.runFor(4 * SECOND);
        former = owner(partition(ACCOUNT));
        assertThat(former).isNotEqualTo(leader());
        neighbour = world.servers.get((former.index + 1) % world.servers.size());
        assertThat(neighbour).isNotEqualTo(leader());
        world.timeline.every(20 * MILLI, () -> {
            if (poolReads && former.awake()) read(former, OWN);
        });
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToMember.AskToVouch) requestsToVouch++;
            }
        });
        world.timeline.runFor(SECOND);
    }

    @Test
    void readsCostNoMessagesOfTheirOwn() {
        requestsToVouch = 0;
        for (int i = 0; i < 1000; i++) {
            assertThat(read(former, OWN)).singleElement().isInstanceOf(Reply.Row.class);
            world.timeline.runFor(MILLI);
        }
        assertThat(requestsToVouch).isBetween(19, 21);
    }

    @Test
    void noWitnessIsAskedWithoutSuchReadsAndTheNextWaitsForOne() {
        poolReads = false;
        world.timeline.runFor(11 * SECOND);
        requestsToVouch = 0;
        assertThat(read(former, ReadOptions.PLAIN)).singleElement().isInstanceOf(Reply.Row.class);
        world.timeline.runFor(SECOND);
        assertThat(requestsToVouch).isZero();

        List<Reply> replies = read(former, OWN);
        assertThat(replies).isEmpty();
        within(1, () -> !replies.isEmpty());
        assertThat(replies).singleElement().matches(reply -> reply instanceof Reply.Row row && !row.stale());
    }

    @Test
    void aSilentWitnessHoldsUpNoRead() {
        neighbour.setPaused(true);
        for (int i = 0; i < 600; i++) {
            assertThat(read(former, OWN)).singleElement().isInstanceOf(Reply.Row.class);
            world.timeline.runFor(MILLI);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 130, 260, 390})
    void aFormerOwnerThatIsCutOff(int millisIntoInterval) {
        world.timeline.runFor(millisIntoInterval * MILLI);
        removeAlive(former);

        saveAnUpdate();

        assertThat(holdsReadLease(former)).isTrue();
        assertNoReadLacksTheUpdate();
    }

    /** Its witnesses answer it, and no epoch commits, so only their routing version tells it that it is behind. */
    @Test
    void aFormerOwnerThatStillReachesItsWitnesses() {
        for (int i = 0; i < 60 && !world.timeline.runUntil(this::isFenced, 900 * MILLI); i++) {
            former.setPaused(true);
            world.timeline.after(100 * MILLI, () -> former.setPaused(false));
        }
        assertThat(isFenced()).isTrue();
        world.network.cut(leader(), former);

        saveAnUpdate();

        assertThat(holdsReadLease(former)).isTrue();
        assertNoReadLacksTheUpdate();
    }

    @Test
    void twoNodesThatVouchForEachOther() {
        removeAlive(former, neighbour);

        saveAnUpdate();

        assertNoReadLacksTheUpdate();
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 100, 150, 200, 250, 300, 350, 400, 450, 500, 550, 600})
    void aWitnessThatLosesItsReadLeaseFirst(int millisEarlier) {
        world.network.cut(leader(), neighbour);
        world.network.cut(neighbour, leader());
        world.timeline.runFor(millisEarlier * MILLI);
        removeAlive(former, neighbour);

        saveAnUpdate();

        assertNoReadLacksTheUpdate();
    }

    @Test
    void twoNodesThatAnEarlierControllerRemoved() {
        removeAlive(former, neighbour);
        world.control.depose();

        saveAnUpdate();

        assertNoReadLacksTheUpdate();
    }

    @Test
    void onlyPoolsAreShownAnEpochBeforeTheLeaseOfALostNodeEnds() {
        removeAlive(former);
        long next = state.committed() + 1;
        Server port = leader();
        ask(port, move(0));
        List<Reply> everywhere = ask(port, new Request.AwaitEpoch(0, next, 5000));

        Reply revealed = answer(port, new Request.AwaitEpoch(0, next, 5000, true));

        assertThat(revealed).isInstanceOf(Reply.AtEpoch.class);
        assertThat(holdsReadLease(former)).isTrue();
        assertThat(everywhere).isEmpty();
        List<Reply> replies = read(former, ReadOptions.PLAIN.forPool());
        within(5, () -> !replies.isEmpty() && !everywhere.isEmpty());
        assertThat(replies).noneMatch(Reply.Row.class::isInstance);
    }

    /** A new kind of request that can be made for a pool fails here until it has a sample. */
    @Test
    void aNodeWithoutAReadLeaseGivesAPoolNoRowsByAnyRequest() {
        ReadOptions pooled = ReadOptions.PLAIN.forPool();
        List<Request> samples = new ArrayList<>(List.of(
                listedRead(pooled),
                new Request.Query(
                        0,
                        new Request.Query.Recent(0, false),
                        Selection.allOf(ACCOUNT.table(), false),
                        List.of(partition(ACCOUNT)),
                        new Request.Query.FromRank(0),
                        10,
                        true)));
        for (ReadOptions.Copy copy : ReadOptions.Copy.values())
            samples.add(new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0).with(pooled.from(copy)));
        assertThat(samples.stream().<Class<?>>map(Object::getClass))
                .hasSameElementsAs(Arrays.stream(Request.class.getPermittedSubclasses())
                        .filter(Class::isRecord)
                        .filter(type -> Arrays.stream(type.getRecordComponents())
                                .anyMatch(part -> part.getType() == ReadOptions.class
                                        || part.getName().equals("needsLease")))
                        .toList());
        for (Request sample : samples)
            assertThat(givesRows(answer(former, sample))).as("%s", sample).isTrue();

        removeAlive(former);
        within(5, () -> !holdsReadLease(former));

        for (Request sample : samples)
            assertThat(givesRows(answer(former, sample))).as("%s", sample).isFalse();
    }

    private static boolean givesRows(Reply reply) {
        return reply instanceof Reply.Rows listed ? listed.answered() > 0 : !(reply instanceof Reply.Refused);
    }

    @Test
    void aNewControllerStillWaitsForTheLeaseOfANodeWhoseRemovalHasOnlySpreadNearly() {
        poolReads = false;
        world.timeline.runFor(11 * SECOND);
        removeAlive(former);
        saveAnUpdate();
        long takeovers = state.takeovers();
        world.control.depose();
        within(5, () -> state.takeovers() > takeovers);

        Reply everywhere = answer(leader(), new Request.AwaitEpoch(0, state.committed() + 1, 5000));
        assertThat(everywhere).isInstanceOf(Reply.AtEpoch.class);
        assertThat(holdsReadLease(former)).isFalse();
    }

    @Test
    void aControllerThatIsRemovedByItsSuccessorIsOneSilentNodeLikeAnyOther() {
        Server controller = leader();
        long takeovers = state.takeovers();
        long killedNanos = world.now();
        controller.kill();
        within(5, () -> state.takeovers() > takeovers);

        Reply revealed = answer(leader(), new Request.AwaitEpoch(0, state.committed() + 1, 5000, true));

        assertThat(revealed).isInstanceOf(Reply.AtEpoch.class);
        assertThat(world.now() - killedNanos).as("simulated time").isLessThan(Limits.READ_LEASE_MILLIS * MILLI);
    }

    private boolean isFenced() {
        return state.nodes().fencedWithHistory(former.name);
    }

    /** As behind a firewall that rejects connections. They still reach each other, and do not hear of their removal. */
    private void removeAlive(Server... cutOff) {
        List<Server> side = List.of(cutOff);
        side.forEach(server -> server.handicaps.slandered = true);
        within(5, () -> side.stream().anyMatch(server -> state.member(server.name) == null));
        for (Server inside : side)
            for (Server other : world.servers) {
                if (side.contains(other)) continue;
                world.network.cut(other, inside);
                world.network.cut(inside, other);
            }
    }

    private void saveAnUpdate() {
        within(5, () -> !owner(partition(ACCOUNT)).equals(former));
        List<List<Reply>> tries = new ArrayList<>();
        BooleanSupplier saved = () -> tries.stream().flatMap(List::stream).anyMatch(Reply.Saved.class::isInstance);
        while (!saved.getAsBoolean()) {
            assertThat(tries).hasSizeLessThan(1000);
            if (owner(partition(ACCOUNT)).awake()) tries.add(askAs(SERVICE, addOne(Request.Update.CALLER_KEY)));
            world.timeline.runFor(5 * MILLI);
        }
    }

    private void assertNoReadLacksTheUpdate() {
        List<Reply> own = read(former, OWN);
        List<Reply> orStale = read(former, OWN.showing(ReadOptions.Updates.OWN_OR_STALE, SERVICE));
        List<Reply> listed = askAs(former, SERVICE, listedRead(OWN));
        List<Reply> settled = ask(former, settledEpoch());
        within(5, () -> !own.isEmpty() && !orStale.isEmpty() && !listed.isEmpty() && !settled.isEmpty());

        assertThat(own).noneMatch(reply -> reply instanceof Reply.Row row && !row.found());
        assertThat(orStale).noneMatch(reply -> reply instanceof Reply.Row row && !row.found() && !row.stale());
        assertThat(listed).noneMatch(reply -> reply instanceof Reply.Rows rows && rows.answered() > 0);
        assertThat(settled).noneMatch(Reply.AtEpoch.class::isInstance);
    }

    private Request listedRead(ReadOptions options) {
        byte[] head = new byte[ReadList.MAX_HEAD_BYTES];
        int end = ReadList.putHead(head, 0, 0, 0, false, ACCOUNT.bytes().length);
        return new Request.ReadRows(
                0,
                state.cluster(),
                options,
                List.of(new Request.ReadTarget(ACCOUNT.table(), Projection.ALL)),
                Packed.concat(Arrays.copyOf(head, end), ACCOUNT.bytes()));
    }

    /** As a client asks before a query, by the map that the former owner has. */
    private Request settledEpoch() {
        Reply.ClusterMap map = mapOf(former);
        return new Request.GetEpoch(0, map.generation(), map.nodes().size(), List.of(ACCOUNT.table()));
    }

    private boolean holdsReadLease(Server server) {
        return !mapOf(server).cutOff();
    }

    private Reply.ClusterMap mapOf(Server server) {
        return (Reply.ClusterMap) answer(server, new Request.GetMap(0));
    }

    private List<Reply> read(Server server, ReadOptions options) {
        return askAs(
                server, SERVICE, new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0).with(options));
    }
}
