package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A deposed controller hears nothing of its successor. Nor does one other voter, and a third hears late. Until then those
 * three are a majority that sends its heartbeats to the deposed controller.
 */
class UnawareControllerTest extends SmallEpochs {
    UnawareControllerTest() {
        super(Extra.NONE, setup(8, 64, 2, false));
    }

    @Test
    void itGrantsItselfNoLeaseByWhichToVouchForARow() {
        serve();
        Server deposed = leader();
        world.control.delayNewsOfDeposition(30 * SECOND);
        do {
            world.timeline.runFor(SECOND);
            world.control.depose();
            world.timeline.runUntil(() -> world.control.leader().isPresent(), 5 * SECOND);
        } while (leader().equals(deposed));
        List<Server> others = world.control.voters().stream()
                .filter(server -> !server.equals(deposed) && !server.equals(leader()))
                .toList();
        Ledger.Key key = IntStream.range(0, 1000)
                .mapToObj(i -> new Ledger.Key(Ledger.ACCOUNTS, "k" + i))
                .filter(one -> owner(partition(one)).equals(deposed))
                .min(Comparator.comparingLong(one ->
                        others.stream().filter(voter -> holds(voter, one)).count()))
                .orElseThrow();
        List<Server> outside =
                others.stream().filter(voter -> !holds(voter, key)).toList();
        for (Server deaf : List.of(deposed, outside.get(0)))
            world.network.delay(leader(), deaf, TrafficClass.PROMPT, 60 * SECOND);
        world.network.delay(leader(), outside.get(1), TrafficClass.PROMPT, SECOND);
        world.timeline.runFor(100 * MILLI);
        world.network.delay(leader(), outside.get(1), TrafficClass.PROMPT, 0);
        within(1, () -> !owner(partition(key)).equals(deposed));

        for (int id = 1; !isSaved(addOne(key, id)); id++) assertThat(id).isLessThan(200);

        var read = new Request.Read(0, 0, key.table(), key.bytes(), 0, false, 100).showing(ReadOptions.Updates.OWN, "");
        assertThat(answer(deposed, read)).isInstanceOf(Reply.Refused.class);
    }

    private boolean holds(Server server, Ledger.Key key) {
        return state.placement(partition(key)).assigned().names().contains(server.name);
    }

    private boolean isSaved(List<Reply> replies) {
        world.timeline.runFor(50 * MILLI);
        return replies.stream().anyMatch(Reply.Saved.class::isInstance);
    }
}
