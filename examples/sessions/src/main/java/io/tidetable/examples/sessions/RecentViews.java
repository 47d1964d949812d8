package io.tidetable.examples.sessions;

import io.tidetable.api.BytesField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Row;
import io.tidetable.api.Schema;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/** Each video's views in the last five minutes of event time, in steps of ten seconds. A video without any has no row. */
final class RecentViews {
    private static final long STEP_MILLIS = 10_000;
    private static final int STEPS = 30;

    private final IntegerField views;

    /** A ring with the views of each step. */
    private final BytesField steps;

    private RecentViews(Table table) {
        views = table.integer("views");
        steps = table.bytes("steps", STEPS * Long.BYTES);
    }

    static void define(JobBuilder job, Plays plays) {
        Table table = job.table("recent_views");
        RecentViews window = new RecentViews(table);
        Timer slides = table.eventTimer("slides_at");

        Schema counts = job.schema("counts");
        StringField video = counts.string("video");
        StringField videoAndStep = counts.string("video_and_step");
        IntegerField stepEnd = counts.integer("step_end");
        IntegerField count = counts.integer("views");

        // A hit has too many plays for each to wait its turn, so those of one step are added up first.
        plays.source()
                .map(counts, (play, one) -> {
                    long end = (play.get(plays.at()) / STEP_MILLIS + 1) * STEP_MILLIS;
                    one.set(video, play, plays.video());
                    one.set(videoAndStep, play.get(plays.video()) + "@" + end);
                    one.set(stepEnd, end);
                    one.set(count, 1);
                })
                .keyBy(videoAndStep)
                .combine((into, from) -> into.add(count, from.get(count)))
                .lookUp("add_up", table, (sum, _, context) -> context.emit(sum))
                .keyBy(video)
                .inEventTime(plays.clock(), stepEnd)
                .fold("count", table, (sum, row, _) -> {
                    long end = sum.get(stepEnd);
                    // Late plays that are sent again come out of turn: behind the window, or ahead of its slides.
                    if (end + (STEPS + 1) * STEP_MILLIS <= row.timer(slides)) return;
                    if (row.exists()) window.empty(row, row.timer(slides), end);
                    window.change(row, end, had -> had + sum.get(count));
                    row.setTimer(slides, end + STEP_MILLIS);
                });

        // It fires before the records of the same time, and so empties their place in the ring.
        slides.onFire("slide", (timer, row, _) -> {
            long now = timer.get(slides.time());
            window.empty(row, now, now);
            if (row.get(window.views) == 0) row.delete();
            else row.setTimer(slides, now + STEP_MILLIS);
        });
    }

    /** Empties the places of the steps that end from the first time to the last. */
    private void empty(Row row, long first, long last) {
        for (long end = Math.max(first, last - STEPS * STEP_MILLIS); end <= last; end += STEP_MILLIS)
            change(row, end, _ -> 0);
    }

    /** Changes the views of the step that ends then, and the total with them. */
    private void change(Row row, long end, LongUnaryOperator change) {
        byte[] bytes = Arrays.copyOf(row.get(steps), STEPS * Long.BYTES);
        LongBuffer ring = ByteBuffer.wrap(bytes).asLongBuffer();
        int place = (int) (end / STEP_MILLIS % STEPS);
        long had = ring.get(place);
        ring.put(place, change.applyAsLong(had));
        row.add(views, ring.get(place) - had);
        row.set(steps, bytes);
    }
}
