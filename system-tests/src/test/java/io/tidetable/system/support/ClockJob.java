package io.tidetable.system.support;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import java.time.Duration;

/** A timer that fires in every epoch, and counts that in its own row and in a later table. Also a stage in event time. */
public final class ClockJob implements Job {
    @Override
    public void define(JobBuilder job) {
        var clocks = job.table("clocks");
        var ticks = clocks.integer("ticks");
        var due = clocks.timer("due");
        var echoes = job.table("echoes");
        var heard = echoes.integer("ticks");
        due.onFire("tick", (timer, row, context) -> {
                    row.add(ticks, 1);
                    row.setTimer(due, context.timeMillis());
                    context.emit(timer);
                })
                .keyBy(due.key())
                .fold("echo", echoes, (_, row, _) -> row.add(heard, 1));

        var visits = job.source("visits");
        var user = visits.key("user");
        var at = visits.integer("at");
        visits.string("friend");
        var users = job.table("users");
        var count = users.integer("visits");
        visits.keyBy(user)
                .inEventTime(visits.eventTime(at, Duration.ofSeconds(1)).waitForStreams(Duration.ZERO), at)
                .fold("count", users, (_, row, _) -> row.add(count, 1));
    }
}
