package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OwnReadsTest extends AccountScript {
    private long stamp;

    @BeforeEach
    void update() {
        serve();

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

    private static Request readOwn(Ledger.Key key, String account) {
        return new Request.Read(0, 0, key.table(), key.bytes(), 0, false, 1500)
                .showing(ReadOptions.Updates.OWN, account);
    }
}
