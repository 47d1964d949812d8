package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.frame.ReadFrames;
import io.tidetable.wire.frame.RowFrames;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P4 for a pool: one connection updates a row at its new owner, and another reads it at an owner that has not heard of the change. */
class FormerOwnerTest extends AccountScript {
    /** What the former owner and the present one give a plain read just after the update has been saved. */
    private record PlainReads(List<Reply> former, List<Reply> owner) {}

    private static final String SERVICE = "moderation";

    private Server former;

    FormerOwnerTest() {
        super(balancingWithoutStandbys(8, 16));
    }

    @BeforeEach
    void begin() {
        serve();
        world.timeline.runFor(2 * SECOND);
        former = owner(partition(ACCOUNT));
        assertThat(former).isNotEqualTo(leader());
    }

    @Test
    void afterAPlannedMove() {
        ask(leader(), new AdminRequest.Drain(0, former.name, true));
        within(30, () -> !owner(partition(ACCOUNT)).equals(former));
        cutOffFormer();

        assertThat(assertNoReadLacksTheUpdate().former).noneMatch(FormerOwnerTest::lacksItUnmarked);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400})
    void afterItIsCutOff(int millisIntoInterval) {
        world.timeline.runFor(millisIntoInterval * MILLI);
        cutOffFormer();
        within(5, () -> !owner(partition(ACCOUNT)).equals(former));

        assertThat(assertNoReadLacksTheUpdate().former).noneMatch(FormerOwnerTest::lacksItUnmarked);
    }

    /** It was heard a moment ago, so until it learns of the new term it answers reads as the owner. */
    @Test
    void afterItIsFencedForPauses() {
        for (int i = 0;
                i < 60 && !world.timeline.runUntil(() -> state.nodes().fencedWithHistory(former.name), 900 * MILLI);
                i++) {
            former.setPaused(true);
            world.timeline.after(100 * MILLI, () -> former.setPaused(false));
        }
        assertThat(state.nodes().fencedWithHistory(former.name)).isTrue();
        cutOffFormer();
        assertNoWorseThanTheOwner(assertNoReadLacksTheUpdate());
    }

    /** A firewall that rejects connections has the owner removed at once, while its lease still runs. */
    @Test
    void afterItIsRemovedAlive() {
        removeFormer();
        within(5, () -> !owner(partition(ACCOUNT)).equals(former));
        assertNoWorseThanTheOwner(assertNoReadLacksTheUpdate());
    }

    @Test
    void afterItIsRemovedAliveByANewController() {
        former = leader();
        Ledger.Key row = IntStream.range(0, 1000)
                .mapToObj(i -> new Ledger.Key(Ledger.ACCOUNTS, "b" + i))
                .filter(key -> owner(partition(key)).equals(former))
                .findFirst()
                .orElseThrow();
        long before = state.committed();
        cutOffFormer();
        former.handicaps.slandered = true;
        within(5, () -> !owner(partition(row)).equals(former) && state.layout().settled());
        within(5, () -> leader().ready());
        answer(leader(), move(0));
        assertThat(answer(leader(), new Request.AwaitEpoch(0, state.committed(), 5000)))
                .isInstanceOf(Reply.AtEpoch.class);

        var read = new Request.Read(0, state.cluster(), row.table(), row.bytes(), before, false, 0);
        assertThat(askAs(former, SERVICE, read.showing(ReadOptions.Updates.OWN, SERVICE)))
                .singleElement()
                .isInstanceOf(Reply.Refused.class);
    }

    @Test
    void anOwnerThatIsCutOffGivesAStaleRowToWhoAsksButNoneThatLacksAnUpdateWhichItHasSaved() {
        List<Reply> saved = askAs(SERVICE, addOne(Request.Update.CALLER_KEY));
        within(5, () -> !saved.isEmpty());
        cutOffFormer();
        world.timeline.runFor(2 * SECOND);

        var read = new Request.Read(0, state.cluster(), ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0);
        List<Reply> others = askAs(former, "other", read.showing(ReadOptions.Updates.OWN_OR_STALE, "other"));
        List<Reply> own = askAs(former, SERVICE, read.showing(ReadOptions.Updates.OWN_OR_STALE, SERVICE));
        within(5, () -> !others.isEmpty() && !own.isEmpty());

        assertThat(saved).singleElement().isInstanceOf(Reply.Saved.class);
        assertThat(others)
                .singleElement()
                .matches(reply -> reply instanceof Reply.Row row && row.stale() && !row.found());
        assertThat(own).singleElement().isInstanceOf(Reply.Refused.class);
    }

    private void removeFormer() {
        former.handicaps.slandered = true;
        within(5, () -> state.member(former.name) == null);
        cutOffFormer();
    }

    private void cutOffFormer() {
        for (Server other : world.servers) {
            if (other.equals(former)) continue;
            world.network.cut(other, former);
            world.network.cut(former, other);
        }
    }

    /** The new owner no longer waits for the former one's lease, so both may still show the epoch before the update. */
    private static void assertNoWorseThanTheOwner(PlainReads reads) {
        if (reads.former.stream().anyMatch(FormerOwnerTest::lacksItUnmarked))
            assertThat(reads.owner).anyMatch(FormerOwnerTest::lacksItUnmarked);
    }

    private static boolean lacksItUnmarked(Reply reply) {
        return reply instanceof Reply.Row row && !row.found() && !row.stale();
    }

    private PlainReads assertNoReadLacksTheUpdate() {
        List<List<Reply>> tries = new ArrayList<>();
        while (tries.stream().flatMap(List::stream).noneMatch(Reply.Saved.class::isInstance)) {
            assertThat(tries).hasSizeLessThan(1000);
            tries.add(askAs(SERVICE, addOne(Request.Update.CALLER_KEY)));
            world.timeline.runFor(5 * MILLI);
        }

        long savedNanos = world.now() - 5 * MILLI;
        var read = new Request.Read(0, state.cluster(), ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0);
        var own = read.showing(ReadOptions.Updates.OWN, SERVICE);
        var frames = new ReadFrames();
        Lookups batch = new Lookups(frames, new RowFrames());
        byte[] frame = Request.CODEC.encode(own);
        frames.add(Unpooled.wrappedBuffer(frame), 0, frame.length);
        Objects.requireNonNull(former.incarnation()).node().read(batch);
        assertThat(batch.replyEnd(0)).as("the end of an answer in a batch").isZero();
        List<Reply> replies = askAs(former, SERVICE, own);
        long stamp = tries.stream()
                .flatMap(List::stream)
                .mapToLong(reply -> reply instanceof Reply.Saved saved ? saved.stamp() : 0)
                .max()
                .orElseThrow();
        List<Reply> plain = ask(former, read);
        List<Reply> atTheOwner = ask(owner(partition(ACCOUNT)), read);
        List<Reply> withToken =
                ask(former, new Request.Read(0, state.cluster(), ACCOUNT.table(), ACCOUNT.bytes(), stamp, false, 0));
        within(5, () -> !replies.isEmpty() && !withToken.isEmpty());

        assertThat(replies).noneMatch(reply -> reply instanceof Reply.Row row && !row.found());
        assertThat(withToken).noneMatch(reply -> reply instanceof Reply.Row row && !row.found());
        assertThat(plain).noneMatch(reply -> reply instanceof Reply.Row row && !row.found() && row.epoch() >= stamp);
        // P6: any node may give a plain read an unmarked row that lacks the update, but only for two intervals.
        world.timeline.runFor(savedNanos + 2 * state.intervalNanos() - world.now());
        assertThat(ask(former, read)).noneMatch(FormerOwnerTest::lacksItUnmarked);
        return new PlainReads(plain, atTheOwner);
    }
}
