package io.tidetable.examples.recipes;

import io.tidetable.api.BooleanField;
import io.tidetable.api.CappedList;
import io.tidetable.api.Changes;
import io.tidetable.api.DistinctCount;
import io.tidetable.api.Flow;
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
import java.time.Duration;

/** The recipes of docs/recipes.md, which explains them. Each method stands alone. */
public final class Recipes implements Job {
    private record Plays(
            Source source, StringField viewer, StringField video, StringField country, IntegerField time) {}

    @Override
    public void define(JobBuilder job) {
        Source source = job.source("plays");
        var plays = new Plays(
                source,
                source.key("viewer"),
                source.key("video"),
                source.string("country", 2),
                source.integer("ts", 0));
        history(job, plays);
        audience(job, plays);
        trending(job, plays);
        minutes(job, plays);
        bans(job);
    }

    private static void history(JobBuilder job, Plays plays) {
        Table viewers = job.table("viewers");
        CappedList history = viewers.cappedList("history", 50, 64);
        plays.source.keyBy(plays.viewer).fold("remember", viewers, (play, row, _) -> {
            String video = play.get(plays.video);
            history.remove(row, video);
            history.add(row, video);
        });
    }

    private static void audience(JobBuilder job, Plays plays) {
        Table videos = job.table("videos");
        DistinctCount viewers = videos.distinctCount("viewers");
        videos.rankBy(viewers.count());
        plays.source.keyBy(plays.video).fold("reach", videos, (play, row, _) -> viewers.add(row, play, plays.viewer));
    }

    private static void trending(JobBuilder job, Plays plays) {
        Schema local = job.schema("local_plays");
        StringField key = local.string("key");
        StringField playedIn = local.string("country", 2);
        Table trends = job.table("trends").expireAfter(Duration.ofDays(1));
        StringField country = trends.string("country", 2);
        KeyedFlow byKey = plays.source
                .map(local, (play, out) -> {
                    out.set(key, play.get(plays.country) + "/" + play.get(plays.video));
                    out.set(playedIn, play, plays.country);
                })
                .keyBy(key);
        byKey.combine((_, _) -> {}).fold("place", trends, (play, row, _) -> row.set(country, play, playedIn));
        Span hour = Span.sliding(Duration.ofHours(1), Duration.ofMinutes(1));
        trends.rankBy(byKey.window("hour", trends, hour).count("plays_1h"), country);
    }

    private static void minutes(JobBuilder job, Plays plays) {
        Schema counts = job.schema("minute_counts");
        StringField key = counts.string("key");
        IntegerField count = counts.integer("plays");
        Table minutes = job.table("minutes").expireAfter(Duration.ofHours(2));
        IntegerField total = minutes.integer("plays");
        plays.source
                .map(counts, (play, out) -> {
                    out.set(key, play.get(plays.video) + "/" + play.get(plays.time) / 60_000);
                    out.set(count, 1);
                })
                .keyBy(key)
                .combine((into, from) -> into.add(count, from.get(count)))
                .fold("count", minutes, (sum, row, _) -> row.add(total, sum.get(count)));
    }

    private static void bans(JobBuilder job) {
        Source uploads = job.source("uploads");
        StringField uploader = uploads.key("viewer");
        StringField uploaded = uploads.key("video");
        Table accounts = job.table("accounts");
        BooleanField banned = accounts.bool("banned");

        Schema orders = job.schema("orders");
        StringField account = orders.string("account");
        StringField slot = orders.string("slot");
        StringField video = orders.string("video");
        BooleanField block = orders.bool("block");
        Flow ofUploads = uploads.map(orders, (upload, order) -> {
            order.set(account, upload, uploader);
            order.set(video, upload, uploaded);
        });
        Changes changes = accounts.changes();
        BooleanField wasBanned = changes.before(banned);
        BooleanField isBanned = changes.after(banned);
        Flow ofBans = changes.filter(change -> change.get(wasBanned) != change.get(isBanned))
                .map(orders, (change, order) -> {
                    order.set(account, change, changes.key());
                    order.set(block, change.get(isBanned));
                });

        Table channels = job.table("channels");
        IntegerField videos = channels.integer("videos");
        BooleanField closed = channels.bool("closed");
        Flow bySlot = ofUploads.union(ofBans).keyBy(account).fold("number", channels, (order, row, context) -> {
            boolean isUpload = order.length(video) > 0;
            long first = isUpload ? row.get(videos) : 0;
            if (isUpload) row.add(videos, 1);
            else row.set(closed, order.get(block));
            for (long number = first; number < row.get(videos); number++) {
                MutableTuple one = context.blank();
                one.set(slot, order.get(account) + "/" + number);
                one.set(video, order, video);
                one.set(block, row.get(closed));
                context.emit(one);
            }
        });

        Table slots = job.table("slots");
        StringField held = slots.string("video");
        Table catalog = job.table("catalog");
        BooleanField blocked = catalog.bool("blocked");
        bySlot.keyBy(slot)
                .fold("find_video", slots, (order, row, context) -> {
                    if (order.length(video) > 0) row.set(held, order, video);
                    MutableTuple named = context.blank();
                    named.set(video, row, held);
                    named.set(block, order.get(block));
                    context.emit(named);
                })
                .keyBy(video)
                .fold("block", catalog, (order, row, _) -> row.set(blocked, order.get(block)));
    }
}
