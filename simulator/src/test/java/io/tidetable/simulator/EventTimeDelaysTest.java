package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.JobBuilder;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Selection;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.view.JobView;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What readers and operators are told while tables in event time are behind. */
class EventTimeDelaysTest extends Script {
    private static final long HOUR = 3_600_000;
    private final Map<String, Long> offsets = new HashMap<>();

    EventTimeDelaysTest() {
        super(Mode.FAULTS, Extra.NONE, EventTimeDelaysTest::define, setup(5, 5, 2, false));
    }

    /** A play starts a timer that fires each millisecond. The table "videos" waits for two sources. */
    private static void define(JobBuilder job) {
        var plays = job.source("plays");
        var video = plays.key("video");
        var at = plays.integer("at");
        var clock = plays.eventTime(at, Duration.ZERO).waitForStreams(Duration.ZERO);
        var windows = job.table("windows");
        var slides = windows.eventTimer("slides_at");
        plays.filter(play -> play.get(video).equals("cats"))
                .keyBy(video)
                .inEventTime(clock, at)
                .fold("open", windows, (play, row, _) -> row.setTimer(slides, play.get(at) + 1));
        var trends = job.table("trends");
        var slid = trends.integer("slid");
        slides.onFire("slide", (timer, row, context) -> {
                    row.setTimer(slides, timer.get(slides.time()) + 1);
                    if (timer.get(slides.time()) % 1000 == 0) context.emit(timer);
                })
                .keyBy(slides.key())
                .fold("trend", trends, (_, row, _) -> row.add(slid, 1));
        trends.publish(Duration.ofHours(1), slid);

        var videos = job.table("videos");
        for (String name : List.of("likes", "reports")) {
            var source = job.source(name);
            var key = source.key("video");
            var time = source.integer("at");
            var count = videos.integer(name);
            source.keyBy(key)
                    .inEventTime(source.eventTime(time, Duration.ofSeconds(1)), time)
                    .fold("count_" + name, videos, (_, row, _) -> row.add(count, 1));
            if (name.equals("reports")) videos.publish(Duration.ofHours(1), count);
        }
    }

    @BeforeEach
    void begin() {
        serve();
    }

    @Test
    void onlyTheTablesWhoseTimersAreCatchingUpAreStale() {
        long start = now() - HOUR;
        send(event("plays", "cats", start));
        world.timeline.runFor(2 * SECOND);
        assertThat(isStale("windows")).isFalse();

        send(event("plays", "dogs", start + 400_000));
        world.timeline.runFor(SECOND / 2);
        assertThat(isStale("windows")).isTrue();
        assertThat(isStale("trends")).isTrue();
        assertThat(queryIsStale("trends")).isTrue();
        assertThat(feedIsStale("trends")).isTrue();
        assertThat(feedIsStale("videos")).isFalse();
        assertThat(isStale("videos")).isFalse();
        assertThat(queryIsStale("videos")).isFalse();

        for (int step = 0; step < 200 && isStale("trends"); step++) world.timeline.runFor(SECOND / 10);
        assertThat(isStale("trends")).isFalse();
        assertThat(feedIsStale("trends")).isFalse();
        assertThat(((Reply.Row) read(key("trends"), state.committed())).row())
                .isEqualTo(Ledger.varint(Packed.zigzag(400)));
    }

    @Test
    void aQuietSourceThatHoldsAnothersRecordsMakesTheStatusUnhealthy() {
        for (int step = 0; step < 16; step++) {
            send(event("likes", "cats", now()));
            send(event("reports", "cats", now() - 30_000));
            world.timeline.runFor(5 * SECOND);
            assertThat(status().healthy()).as("a steady delay").isTrue();
        }
        for (int step = 0; step < 14; step++) {
            send(event("likes", "cats", now()));
            world.timeline.runFor(5 * SECOND);
        }
        assertThat(status().healthy()).isFalse();
        assertThat(status().problems().getFirst())
                .contains("table 'videos'", "records of source 'likes' wait for source 'reports'");
        assertThat(heldMillis("reports")).isGreaterThan(60_000);
        assertThat(heldMillis("likes")).isZero();

        send(event("reports", "cats", now()));
        world.timeline.runFor(12 * SECOND); // The watermark first waits for other streams to start.
        assertThat(status().healthy()).isTrue();
        assertThat(heldMillis("reports")).isZero();
    }

    @Test
    void soDoesASlowSenderThatHoldsAKafkaPartitionBack() {
        send(ofKafka(event("likes", "cats", now() - 2 * HOUR), 0));
        world.timeline.runFor(15 * SECOND);
        for (int step = 1; step <= 24; step++) {
            send(ofKafka(event("likes", "cats", now() - (step % 5 == 1 ? 0 : HOUR)), 0));
            send(event("reports", "cats", now()));
            world.timeline.runFor(5 * SECOND);
        }
        assertThat(status().healthy()).isFalse();
        assertThat(status().problems())
                .anyMatch(problem ->
                        problem.contains("senders of source 'likes' disagree about the time in the stream [likes-0]"));

        for (int step = 0; step < 6; step++) {
            send(ofKafka(event("likes", "cats", now()), 0));
            send(event("reports", "cats", now()));
            world.timeline.runFor(5 * SECOND);
        }
        assertThat(status().healthy()).isTrue();
    }

    private long heldMillis(String source) {
        return status().view().watermarks().stream()
                .filter(watermark -> watermark.source().equals(source))
                .mapToLong(JobView.Watermark::heldMillis)
                .findFirst()
                .orElseThrow();
    }

    private long now() {
        return state.committedMillis();
    }

    private Request.Produce event(String source, String video, long at) {
        long offset = offsets.merge(source, 1L, Long::sum) - 1;
        byte[] event =
                Packed.concat(Packed.sized(video.getBytes(StandardCharsets.UTF_8)), Ledger.varint(Packed.zigzag(at)));
        return new Request.Produce(
                0,
                0,
                state.job().catalog().sourceIndex(source),
                source + "-0",
                offset,
                offset + 1,
                1,
                Packed.sized(event));
    }

    private void send(Request.Produce batch) {
        assertThat(answer(leader(), batch)).isInstanceOf(Reply.Committed.class);
    }

    private Ledger.Key key(String table) {
        return new Ledger.Key(state.job().catalog().tableIndex(table), "cats");
    }

    private boolean isStale(String table) {
        Ledger.Key key = key(table);
        return ((Reply.Row)
                        answer(owner(partition(key)), new Request.Read(0, 0, key.table(), key.bytes(), 0, false, 1000)))
                .stale();
    }

    private boolean feedIsStale(String table) {
        int log = state.job().catalog().tableIndex(Outputs.PREFIX + table + "_feed");
        var read = new Request.ReadOutput(0, 0, log, 0, 0, Request.ReadOutput.OLDEST, 1, 0, 1000);
        return ((Reply.OutputSlice) answer(owner(Outputs.partitionOf(0, state.partitions())), read)).stale();
    }

    private boolean queryIsStale(String table) {
        Ledger.Key key = key(table);
        var query = new Request.Query(
                0,
                new Request.Query.Recent(0, false),
                Selection.allOf(key.table(), false),
                List.of(partition(key)),
                new Request.Query.FromRank(0),
                10);
        return ((Reply.Parts) answer(owner(partition(key)), query)).stale();
    }
}
