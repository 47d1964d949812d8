package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A controller that was cut off may not know yet that it is deposed when the heartbeats of that time reach it. */
class DeposedControllerTest extends SmallEpochs {
    DeposedControllerTest() {
        super(Extra.NONE);
    }

    @Test
    void oldHeartbeatsDoNotLetItVouchForARow() {
        serve();
        Server deposed = leader();
        Ledger.Key key = keyOwnedBy(deposed);
        List<Server> others =
                world.servers.stream().filter(server -> !server.equals(deposed)).toList();
        world.control.delayNewsOfDeposition(10 * SECOND);
        for (Server other : others) {
            world.network.cut(other, deposed);
            world.network.cut(deposed, other);
        }
        within(5, () -> !owner(partition(key)).equals(deposed) && state.layout().settled());
        List<Reply> update = addOne(key, 1);
        within(5, () -> !update.isEmpty());
        long stamp = ((Reply.Saved) update.getFirst()).stamp();

        for (Server other : others) if (!other.equals(leader())) world.network.mend(other, deposed);
        var read = new Request.Read(0, 0, key.table(), key.bytes(), 0, false, 100).showing(ReadOptions.Updates.OWN, "");
        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < 50; i++) {
            world.timeline.runFor(10 * MILLI);
            replies.add(answer(deposed, read));
        }

        assertThat(replies).noneMatch(reply -> reply instanceof Reply.Row row && row.epoch() < stamp);
    }

    /** Two voters do not hear of the election, so with the deposed controller they are a majority that renews their leases. */
    @Test
    void itGrantsNoLeaseOnceItsOwnNodeFollowsAnother() {
        serve();
        Server deposed = leader();
        world.control.delayNewsOfDeposition(10 * SECOND);
        do {
            world.timeline.runFor(SECOND);
            world.control.depose();
            world.timeline.runUntil(() -> world.control.leader().isPresent(), 5 * SECOND);
        } while (leader().equals(deposed));
        List<Server> deaf = world.servers.stream()
                .filter(server -> !server.equals(deposed) && !server.equals(leader()))
                .limit(2)
                .toList();
        for (Server server : deaf) world.network.cut(leader(), server);
        Ledger.Key key = keyOwnedBy(deaf.getFirst());
        within(5, () -> !deaf.contains(owner(partition(key))) && state.layout().settled());
        List<Reply> update = addOne(key, 1);
        within(5, () -> !update.isEmpty());
        assertThat(update.getFirst()).isInstanceOf(Reply.Saved.class);

        var read = new Request.Read(0, 0, key.table(), key.bytes(), 0, false, 100).showing(ReadOptions.Updates.OWN, "");
        assertThat(answer(deaf.getFirst(), read)).isInstanceOf(Reply.Refused.class);
    }

    private Ledger.Key keyOwnedBy(Server server) {
        return IntStream.range(0, 100)
                .mapToObj(i -> new Ledger.Key(Ledger.ACCOUNTS, "k" + i))
                .filter(one -> owner(partition(one)).equals(server))
                .findFirst()
                .orElseThrow();
    }
}
