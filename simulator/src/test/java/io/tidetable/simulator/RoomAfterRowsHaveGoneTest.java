package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToController;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.io.ByteArrayOutputStream;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster whose rows have gone takes events again by itself. */
class RoomAfterRowsHaveGoneTest extends SmallEpochs {
    private static final int ROWS = 8000;
    private static final long MAX_ROW_BYTES = 150_000;

    RoomAfterRowsHaveGoneTest() {
        super(Extra.NONE, withoutStandbys(5, 5, 2), 8 << 20);
    }

    @BeforeEach
    void limitMemory() {
        serve();
        world.servers.forEach(server -> server.handicaps.mostRowBytes = MAX_ROW_BYTES);
    }

    @Test
    void afterTheEpochThatMadeThemIsAborted() {
        Server sender = follower();
        List<Reply> answers = ask(sender, openAccounts());
        untilSent(ToController.Prepared.class, sender::kill);
        world.timeline.runFor(5 * SECOND);
        sender.start();
        assertThat(answers).noneMatch(Reply.Committed.class::isInstance);

        anEventCommitsWithin(20);
    }

    @Test
    void afterTheyAreDeleted() {
        assertThat(answer(leader(), openAccounts())).isInstanceOf(Reply.Committed.class);
        world.timeline.runFor(5 * SECOND);
        for (int i = 0; i < ROWS; i++) {
            Ledger.Key key = account(i);
            byte[] body = RowUpdate.CODEC.encode(new RowUpdate(key.table(), key.bytes(), true, List.of()));
            ask(owner(partition(key)), new Request.Update(0, 0, 7, i, Request.Update.CALLER_KEY, body));
        }

        anEventCommitsWithin(150);
    }

    private void anEventCommitsWithin(int seconds) {
        List<Reply> answers = produce(leader(), move(0));
        within(seconds, () -> !answers.isEmpty());
        assertThat(answers).singleElement().isInstanceOf(Reply.Committed.class);
    }

    private Request.Produce openAccounts() {
        var events = new ByteArrayOutputStream();
        for (int i = 0; i < ROWS; i++)
            events.writeBytes(Ledger.event("f" + i % 10, account(i), new Ledger.Key(Ledger.TARGETS, "t"), 2));
        return new Request.Produce(0, 0, move(0).source(), "large", 0, ROWS, ROWS, events.toByteArray());
    }

    private static Ledger.Key account(int number) {
        return new Ledger.Key(Ledger.ACCOUNTS, "%0100d".formatted(number));
    }
}
