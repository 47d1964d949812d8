package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Alarms;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Timers whose new rows do not fit in memory wait, and all other work goes on. */
class TimersAtTheLimitTest extends SmallEpochs {
    private static final int TIMERS = 600;
    private static final long ROOM_BYTES = 100_000;

    private int requests;

    TimersAtTheLimitTest() {
        super(Extra.TIMERS, withoutStandbys(5, 5, 2), 24 << 10);
    }

    @BeforeEach
    void letThemFallDue() {
        serve();
        answer(leader(), move(0));
        var due = new RowUpdate.Edit(Alarms.DUE, false, Ledger.varint(2 * (state.committedMillis() + 5000)));
        for (int timer = 0; timer < TIMERS; timer++) update(timer, List.of(due));
        world.timeline.runFor(3 * SECOND);
        for (Server server : world.servers)
            server.handicaps.mostRowBytes =
                    Objects.requireNonNull(server.incarnation()).rowBytes() + ROOM_BYTES;
        world.timeline.runFor(10 * SECOND);
        assertThat(status().problems()).anyMatch(line -> line.contains("due timers must wait for memory"));
    }

    @Test
    void eventsAndUpdatesCommitAndAHigherLimitLetsEachTimerFireOnce() {
        addOne(requests++);
        List<Reply> answers = produce(leader(), move(1));
        within(5, () -> !answers.isEmpty());
        assertThat(countNow()).isEqualTo(3);
        assertThat(rings()).containsOnly(0L);

        world.servers.forEach(server -> server.handicaps.mostRowBytes = Long.MAX_VALUE);
        world.timeline.runFor(35 * SECOND);
        assertThat(rings()).containsOnly(1L);
    }

    @Test
    void deletingMostOfTheirRowsLetsTheOthersFire() {
        for (int timer = 1; timer < TIMERS; timer++) {
            update(timer, List.of());
            // A tombstone has its key too, so all at once would take as much memory as the timers.
            world.timeline.runFor(SECOND / 50);
        }
        world.timeline.runFor(35 * SECOND);

        assertThat(rings()).startsWith(1L).containsOnlyOnce(1L);
        assertThat(status().problems()).noneMatch(line -> line.contains("must wait"));
    }

    private void update(int timer, List<RowUpdate.Edit> edits) {
        Ledger.Key key = key(Alarms.ALARMS, timer);
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(key.table(), key.bytes(), edits.isEmpty(), edits));
        ask(owner(partition(key)), new Request.Update(0, 0, 7, requests++, Request.Update.CALLER_KEY, body));
    }

    /** How often every twentieth timer has fired. */
    private List<Long> rings() {
        return IntStream.range(0, TIMERS / 20)
                .mapToObj(i -> (Reply.Row) read(key(Alarms.RINGS, 20 * i), state.committed()))
                .map(row -> row.found() ? Ledger.row(row.row(), 0, row.row().length)[Alarms.TIMES] : 0)
                .toList();
    }

    /** A row that is nearly all key cannot be spilled. */
    private static Ledger.Key key(int table, int timer) {
        return new Ledger.Key(table, timer + "x".repeat(1000));
    }
}
