package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P6 while a producer is pushed back on. */
class BehindTest extends Script {
    /** A producer 100 s behind, with a window of one batch, sends the next 5 ms after each commit. One epoch is late. */
    @ParameterizedTest
    @ValueSource(ints = {0, 550})
    void readsStayStaleWhileAProducerIsBehind(int lateMillis) {
        serve();
        Server owner = owner(partition(ACCOUNT));
        Server late = world.servers.stream()
                .filter(s -> !s.equals(owner) && !s.equals(leader()))
                .findFirst()
                .orElseThrow();
        List<Long> unmarked = new ArrayList<>();
        for (int offset = 0; offset < 12; offset++) {
            Request.Produce m = move(offset);
            List<Reply> done =
                    ask(owner, new Request.Produce(0, 0, m.source(), "s", m.from(), m.to(), 1, m.events(), 100_000));
            if (offset == 6 && lateMillis > 0) untilSent(ToExecutor.Opening.class, () -> late.setPaused(true));
            for (int ms = 0; done.isEmpty() && ms < 5000; ms++) {
                world.timeline.runFor(MILLI);
                if (ms == lateMillis) late.setPaused(false);
                List<Reply> read = ask(owner, new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0));
                if (offset >= 4 && !read.isEmpty() && read.getFirst() instanceof Reply.Row row && !row.stale())
                    unmarked.add(row.epoch());
            }
            assertThat(done).singleElement().isInstanceOf(Reply.Committed.class);
            world.timeline.runFor(5 * MILLI);
        }
        trial.close();
        assertThat(unmarked.size())
                .as(
                        "ms of unmarked reads, in epochs %s",
                        unmarked.stream().distinct().toList())
                .isZero();
    }
}
