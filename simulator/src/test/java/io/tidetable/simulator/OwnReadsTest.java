package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.Caller;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OwnReadsTest extends AccountScript {
    private long stamp;

    @BeforeEach
    void update() {
        serve();
        // The first such read has the owner find a witness.
        answerAs("billing", readOwn(ACCOUNT, "billing"));

        stamp = ((Reply.Saved) answerAs("moderation", addOne(Request.Update.CALLER_KEY))).stamp();
    }

    @Test
    void aReadWithoutATokenShowsItsAccountsUpdate() {
        Reply.Row row = (Reply.Row) answerAs("moderation", readOwn(ACCOUNT, "moderation"));

        assertThat(row.found()).isTrue();
        assertThat(row.epoch()).isEqualTo(stamp);
        assertThat(askAs("moderation", readOwn(ACCOUNT, "moderation"))).hasSize(1);
    }

    @Test
    void otherRowsAndOtherAccountsAreAnsweredAtOnce() {
        Ledger.Key neighbour = IntStream.range(0, 1000)
                .mapToObj(i -> new Ledger.Key(Ledger.ACCOUNTS, "b" + i))
                .filter(key -> partition(key) == partition(ACCOUNT))
                .findFirst()
                .orElseThrow();

        assertThat(askAs("moderation", readOwn(neighbour, "moderation")))
                .singleElement()
                .isInstanceOf(Reply.Row.class);
        assertThat(askAs("billing", readOwn(ACCOUNT, "billing")))
                .singleElement()
                .isInstanceOf(Reply.Row.class);
    }

    @Test
    void aNewOwnerShowsTheUpdatesThatTheOldOneAcknowledged() {
        Server old = owner(partition(ACCOUNT));
        old.cutPower();
        within(20, () -> !owner(partition(ACCOUNT)).equals(old));

        List<List<Reply>> reads = new ArrayList<>();
        while (state.committed() < stamp) {
            reads.add(askAs("moderation", readOwn(ACCOUNT, "moderation")));
            world.timeline.runFor(SECOND / 5000);
        }
        world.timeline.runFor(SECOND);

        assertThat(reads.stream()
                        .flatMap(List::stream)
                        .filter(Reply.Row.class::isInstance)
                        .map(Reply.Row.class::cast))
                .isNotEmpty()
                .allMatch(Reply.Row::found);
    }

    /** A connection's thread copies the row some time after the protocol thread has looked for updates. */
    @Test
    void aNodeThatBecomesTheOwnerDuringAReadDoesNotMissTheUpdate() {
        int partition = partition(ACCOUNT);
        Server follower = world.serverAt(
                state.placement(partition).assigned().peers().get(1).address());
        List<Reply> replies = new ArrayList<>();
        Queue<Runnable> onConnection = new ArrayDeque<>();
        Objects.requireNonNull(follower.incarnation()).node().handle(readOwn(ACCOUNT, "moderation"), new Caller() {
            @Override
            public void reply(Reply reply) {
                replies.add(reply);
            }

            @Override
            public void whenRoom(Runnable answer) {
                onConnection.add(answer);
            }

            @Override
            public String account() {
                return "moderation";
            }
        });

        owner(partition).kill();
        within(5, () -> owner(partition).equals(follower));
        world.timeline.runFor(SECOND / 50);
        assertThat(state.committed()).isLessThan(stamp);
        within(5, () -> {
            while (!onConnection.isEmpty()) onConnection.remove().run();
            return !replies.isEmpty();
        });

        assertThat(replies).noneMatch(reply -> reply instanceof Reply.Row row && !row.found());
    }

    @Test
    void withoutAQuorumOwnerAndStandbyGiveStaleRowsToAReadThatTakesThem() {
        within(5, () -> state.committed() >= stamp);
        world.timeline.runFor(SECOND);
        Server owner = owner(partition(ACCOUNT));
        Server standby =
                world.serverAt(state.placement(partition(ACCOUNT)).standby().address());
        for (Server other : world.servers) if (!other.equals(owner) && !other.equals(standby)) other.cutPower();
        world.timeline.runFor(3 * SECOND);

        for (Server server : List.of(owner, standby)) {
            var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 1500)
                    .showing(ReadOptions.Updates.OWN_OR_STALE, "moderation")
                    .from(ReadOptions.Copy.STANDBY);
            List<Reply> replies = askAs(server, "moderation", read);
            within(5, () -> !replies.isEmpty());
            assertThat(replies.getFirst())
                    .isInstanceOfSatisfying(
                            Reply.Row.class,
                            row -> assertThat(row.found() && row.stale()).isTrue());
        }
    }

    private static Request readOwn(Ledger.Key key, String account) {
        return new Request.Read(0, 0, key.table(), key.bytes(), 0, false, 1500)
                .showing(ReadOptions.Updates.OWN, account);
    }
}
