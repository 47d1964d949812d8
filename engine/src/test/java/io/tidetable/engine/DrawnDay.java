package io.tidetable.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Changes;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Span;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.api.Window;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** A job that is drawn from the features which depend on time, and a day of input for it. Its epochs are a second apart. */
final class DrawnDay {
    static final int EPOCHS = 110;
    /** The position of the field that updates write. */
    static final int LABEL = 0;

    /** The later epochs let all windows empty. */
    private static final int BUSY_EPOCHS = 70;

    private static final int LATENESS_MILLIS = 1500;
    /** In event time, this key has an event in each epoch, which moves the watermark. */
    private static final String METRONOME = "metronome";

    private record Event(int epoch, String key, long at, long value) {}

    final boolean watched, keepsHistory;
    final int ttlSeconds;

    private final boolean inEventTime, hasFold, hasTimer;
    private final List<Span> spans = new ArrayList<>();
    private final List<Event> events = new ArrayList<>();
    private final Map<Integer, List<String>> updates = new HashMap<>();

    DrawnDay(Random random) {
        inEventTime = random.nextBoolean();
        watched = random.nextInt(3) > 0;
        // A TTL and a history go by batch time, which a backfill changes by design.
        keepsHistory = !inEventTime && random.nextBoolean();
        for (int i = random.nextInt(3); i >= 0; i--) {
            int step = 1 + random.nextInt(3);
            spans.add(
                    new Span(ofSeconds((long) step * (1 + random.nextInt(3))), ofSeconds(step), random.nextBoolean()));
        }
        long longest = spans.stream()
                .mapToLong(span -> span.length().toSeconds())
                .max()
                .orElseThrow();
        ttlSeconds = inEventTime || random.nextInt(3) == 0 ? 0 : (int) longest + 4 + random.nextInt(4);
        // Without a fold, the windows make the rows. A pause then dates that later, and lets them expire meanwhile.
        hasFold = ttlSeconds > 0 || keepsHistory || random.nextBoolean();
        hasTimer = hasFold && inEventTime && random.nextBoolean();
        boolean busy = true;
        for (int epoch = 1; epoch <= 2 * EPOCHS; epoch++) {
            if (random.nextInt(busy ? 5 : 9) == 0) busy = !busy;
            if (inEventTime) events.add(new Event(epoch, METRONOME, Rig.time(epoch), 0));
            if (!busy || epoch < 3 || epoch > BUSY_EPOCHS) continue;
            for (int i = random.nextInt(6); i > 0; i--) {
                long at = Rig.time(epoch) - (inEventTime ? random.nextInt(LATENESS_MILLIS) : 0);
                events.add(new Event(epoch, "k" + random.nextInt(8), at, random.nextInt(50)));
            }
            if (random.nextInt(3) == 0) updates.put(epoch, List.of("k" + random.nextInt(8)));
        }
    }

    List<byte[]> eventsOf(int epoch) {
        return events.stream()
                .filter(event -> event.epoch == epoch)
                .map(event -> Packing.pack(event.key, event.at, event.value))
                .toList();
    }

    List<String> updatedIn(int epoch) {
        return updates.getOrDefault(epoch, List.of());
    }

    /** Whether the day is the same if that epoch never runs, and its events come with a later one. An update is saved during the epoch before its own. */
    boolean mayPassUnseen(int epoch) {
        return updatedIn(epoch).isEmpty()
                && updatedIn(epoch + 1).isEmpty()
                && (inEventTime || eventsOf(epoch).isEmpty());
    }

    /** The table {@code figures} lists, for each key and window, each count that the changes of {@code rows} have shown. */
    Job job(boolean reversed) {
        List<Integer> forward = IntStream.range(0, spans.size()).boxed().toList();
        List<Integer> order = reversed ? forward.reversed() : forward;
        return job -> {
            var source = job.source("events");
            var key = source.key("key");
            var at = source.integer("at");
            var value = source.integer("value");
            Table rows = job.table("rows");
            if (ttlSeconds > 0) rows.expireAfter(ofSeconds(ttlSeconds));
            rows.integer("label");
            IntegerField ever = rows.integer("ever");
            KeyedFlow keyed = source.keyBy(key);
            if (inEventTime)
                keyed = keyed.inEventTime(
                        source.eventTime(at, Duration.ofMillis(LATENESS_MILLIS)).waitForStreams(Duration.ZERO), at);
            Timer quiet = hasTimer ? rows.eventTimer("quiet") : null;
            if (hasFold)
                keyed.fold("count", rows, (event, row, _) -> {
                    row.add(ever, 1);
                    if (quiet != null) row.setTimer(quiet, event.get(at) + 4000);
                });
            if (quiet != null) quiet.onFire("end", (_, row, _) -> row.add(ever, 1000));
            Map<Integer, IntegerField> counts = new HashMap<>();
            for (int i : order) {
                Window window = keyed.window("w" + i, rows, spans.get(i));
                if (reversed) window.max("top" + i, value);
                counts.put(i, window.count("n" + i));
                if (!reversed) window.max("top" + i, value);
            }
            if (keepsHistory) rows.keepHistory(Duration.ofDays(1), ever);
            if (watched) watch(rows.changes(), counts, order, job.table("figures"));
        };
    }

    private static void watch(Changes changes, Map<Integer, IntegerField> counts, List<Integer> order, Table figures) {
        for (int i : order) {
            IntegerField before = changes.before(counts.get(i)), after = changes.after(counts.get(i));
            StringField seen = figures.string("seen" + i, 10_000);
            changes.filter(change -> change.get(before) != change.get(after))
                    .keyBy(changes.key())
                    .fold(
                            "note" + i,
                            figures,
                            (change, row, _) -> row.set(seen, row.get(seen) + change.get(after) + " "));
        }
    }

    /** The changes must have each step's last count. A window of complete steps has no others. */
    void checkFigures(Map<String, List<Object>> figures) {
        for (String key : events.stream().map(Event::key).distinct().toList()) {
            for (int i = 0; i < spans.size() && !key.equals(METRONOME); i++) {
                Long[] expected = countsAtStepEnds(key, spans.get(i)).toArray(Long[]::new);
                var shown = assertThat(Arrays.stream(((String) figures.get(key).get(i)).split(" "))
                                .map(Long::valueOf)
                                .toList())
                        .as("window %d of %s in %s", i, key, this);
                if (spans.get(i).onlyComplete()) shown.containsExactly(expected);
                else shown.containsSubsequence(expected);
            }
        }
    }

    private List<Long> countsAtStepEnds(String key, Span span) {
        List<Long> counts = new ArrayList<>(List.of(0L));
        for (long end = 0; end <= Rig.time(EPOCHS); end += span.step().toMillis()) {
            long from = end - span.length().toMillis(), to = end;
            long count = events.stream()
                    .filter(event -> event.key.equals(key) && event.at >= from && event.at < to)
                    .count();
            if (count != counts.getLast()) counts.add(count);
        }
        return counts.subList(1, counts.size());
    }

    @Override
    public String toString() {
        return "%s in %s time, TTL %d s%s%s"
                .formatted(
                        spans,
                        inEventTime ? "event" : "batch",
                        ttlSeconds,
                        watched ? ", watched" : "",
                        hasTimer ? ", with a timer" : "");
    }
}
