package io.tidetable.examples.trending;

import io.tidetable.api.DoubleField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import java.time.Duration;

/**
 * Scores videos by their recent plays, estimates how many different viewers each has had, and rolls plays up by
 * creator. A video that nobody plays for a day drops out.
 */
public final class Trending implements Job {
    @Override
    public void define(JobBuilder job) {
        double halfLifeMillis = job.intParameter("half_life_minutes", 60) * 60_000.0;

        Source uploads = job.source("uploads");
        StringField uploaded = uploads.key("video");
        StringField uploader = uploads.string("creator");
        Table catalog = job.table("catalog");
        StringField owner = catalog.string("creator");
        uploads.keyBy(uploaded).fold("register", catalog, (upload, row, _) -> {
            if (upload.length(uploader) == 0) row.delete();
            else row.set(owner, upload, uploader);
        });

        Source plays = job.source("plays");
        StringField played = plays.key("video");
        StringField viewer = plays.key("viewer");
        Table trends = job.table("trends").expireAfter(Duration.ofDays(1));
        DoubleField score = trends.real("score");
        IntegerField scoredAt = trends.integer("scored_at");
        IntegerField viewers = trends.integer("viewers");
        Sketch audience = new Sketch(trends, "audience");
        plays.keyBy(played).fold("score", trends, (play, row, context) -> {
            double halfLives = (context.timeMillis() - row.get(scoredAt)) / halfLifeMillis;
            // StrictMath, since Math may round differently once it is compiled, or on the machine that replays.
            row.set(score, row.get(score) * StrictMath.pow(0.5, halfLives) + 1);
            row.set(scoredAt, context.timeMillis());
            if (audience.add(row, play.hash(viewer))) row.set(viewers, audience.estimate(row));
        });

        Schema counts = job.schema("counts");
        StringField counted = counts.string("key");
        IntegerField count = counts.integer("plays");
        KeyedFlow.Merge addUp = (into, from) -> into.add(count, from.get(count));
        Table creators = job.table("creators");
        IntegerField total = creators.integer("plays");
        plays.map(counts, (play, one) -> {
                    one.set(counted, play, played);
                    one.set(count, 1);
                })
                .keyBy(counted)
                .combine(addUp)
                .lookUp("find_creator", catalog, (ofVideo, row, context) -> {
                    if (!row.exists()) return;
                    MutableTuple ofCreator = context.blank();
                    ofCreator.set(counted, row, owner);
                    ofCreator.set(count, ofVideo.get(count));
                    context.emit(ofCreator);
                })
                .keyBy(counted)
                .combine(addUp)
                .fold("roll_up", creators, (sum, row, _) -> row.add(total, sum.get(count)));
    }
}
