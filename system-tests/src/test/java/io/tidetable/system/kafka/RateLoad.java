package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Row;
import io.tidetable.client.Snapshot;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;

/**
 * The events of one of {@link KafkaRate}'s writers. Each key has one writer, which first sends every one of its keys once. After that a
 * hundredth of the keys gets a tenth of the events, and videos follow Zipf's law. The events can be made again from the seed.
 */
final class RateLoad {
    static final int WRITERS = 4;
    static final int PARTITIONS = 20;
    static final String BEACON = "beacon-";

    private static final int VIDEOS = 100_000;
    private static final List<String> TYPES = List.of("view", "watch", "like", "report");
    private static final List<String> COUNTERS = List.of("views", "watches", "likes", "reports");
    private static final int WATCH = 1;

    private final long seed;
    private final int writer;
    private final int keys;
    private final SplittableRandom random;

    private long count;
    private int key;
    private int video;
    private int type;
    private int watchMillis;

    RateLoad(long seed, int writer, int keys) {
        this.seed = seed;
        this.writer = writer;
        this.keys = keys;
        random = new SplittableRandom(seed + writer);
    }

    void next() {
        int own = keys / WRITERS;
        double draw = random.nextDouble();
        key = (int) (count < own ? count : (long) (draw * draw * own)) * WRITERS + writer;
        video = (int) Math.exp(random.nextDouble() * Math.log(VIDEOS));
        int percent = random.nextInt(100);
        type = percent < 30 ? 0 : percent < 95 ? WATCH : percent < 99 ? 2 : 3;
        watchMillis = type == WATCH ? random.nextInt(60_000) : 0;
        count++;
    }

    int partition() {
        return key % PARTITIONS;
    }

    String tidewaterJson(long millis) {
        return "{\"viewer\":\"viewer-" + key + "\",\"video\":\"video-" + video + "\",\"type\":\"" + TYPES.get(type)
                + "\",\"watch_ms\":" + watchMillis + ",\"ts\":" + millis + "}";
    }

    String trendingJson() {
        return "{\"video\":\"video-" + key + "\",\"viewer\":\"viewer-" + count * 7919 % 10_000_000 + "\"}";
    }

    static void checkTrending(List<RateLoad> sent, Snapshot snapshot) {
        var plays = new LongAdder();
        snapshot.scan("creators", WRITERS, page -> page.forEach((_, row) -> plays.add(row.getLong("plays"))));
        assertThat(plays.sum())
                .isEqualTo(sent.stream().mapToLong(load -> load.count).sum());
    }

    /** Compares every row's counters with the events, and each viewer's running average, which depends on their order. */
    static void checkTidewater(List<RateLoad> sent, Snapshot snapshot) {
        int keys = sent.getFirst().keys;
        var viewers = new Tallies(keys);
        var videos = new Tallies(VIDEOS + 1);
        int[] averages = new int[keys];
        for (RateLoad load : sent) {
            for (var event = new RateLoad(load.seed, load.writer, keys); event.count < load.count; ) {
                event.next();
                viewers.add(event.key, event);
                videos.add(event.video, event);
                if (event.type == WATCH)
                    averages[event.key] += Math.floorDiv(event.watchMillis - averages[event.key], 8);
            }
        }
        viewers.check(snapshot, "viewers", (key, row) -> row.getLong("watch_avg") == averages[key]);
        videos.check(snapshot, "videos", (_, _) -> true);
    }

    /** For each key, the count of each type and then the time watched. */
    private static final class Tallies {
        private static final int WIDTH = 5;

        private final long[] values;
        private long events;

        Tallies(int keys) {
            values = new long[WIDTH * keys];
        }

        void add(int key, RateLoad event) {
            values[WIDTH * key + event.type]++;
            values[WIDTH * key + TYPES.size()] += event.watchMillis;
            events++;
        }

        void check(Snapshot snapshot, String table, BiPredicate<Integer, Row> isOtherwiseRight) {
            var inRightRows = new LongAdder();
            var wrongRows = new LongAdder();
            snapshot.scan(
                    table,
                    2 * WRITERS,
                    page -> page.forEach((bytes, row) -> {
                        String name = new String(bytes, StandardCharsets.UTF_8);
                        if (name.startsWith(BEACON)) return;
                        int key = Integer.parseInt(name.substring(name.indexOf('-') + 1));
                        boolean right = row.getLong("watch_ms") == values[WIDTH * key + TYPES.size()]
                                && isOtherwiseRight.test(key, row);
                        long counted = 0;
                        for (int type = 0; type < TYPES.size(); type++) {
                            right &= row.getLong(COUNTERS.get(type)) == values[WIDTH * key + type];
                            counted += values[WIDTH * key + type];
                        }
                        if (right) inRightRows.add(counted);
                        else wrongRows.increment();
                    }));
            assertThat(wrongRows.sum()).as("wrong rows of " + table).isZero();
            assertThat(inRightRows.sum()).as("events in the rows of " + table).isEqualTo(events);
        }
    }
}
