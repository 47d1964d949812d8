package io.tidetable.examples.trending;

import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.Span;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Window;
import java.time.Duration;

/**
 * Ranks videos by their plays in the last hour, counts how many different viewers those had, and rolls plays up by
 * creator. A video that nobody plays for a day drops out.
 */
public final class Trending implements Job {
    @Override
    public void define(JobBuilder job) {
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
        Window hour =
                plays.keyBy(played).window("hour", trends, Span.sliding(Duration.ofHours(1), Duration.ofMinutes(1)));
        trends.rankBy(hour.count("plays"));
        hour.distinct("viewers", viewer);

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
