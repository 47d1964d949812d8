package io.tidetable.system.support;

import io.tidetable.api.Changes;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Span;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import java.time.Duration;
import java.util.List;

/**
 * Events move members between teams. The tables' names start with {@code prefix}. With {@code derived}, the members have a history,
 * indexes and a ranking within teams, and a table counts each team from the existing rows on. A window counts each member's moves.
 * With {@code derived=2} there is no index on the team.
 */
public final class MembersJob implements Job {
    @Override
    public void define(JobBuilder job) {
        String prefix = job.parameter("prefix", "");
        var moves = job.source("moves");
        var member = moves.key("member");
        var to = moves.string("team");
        var ts = moves.integer("ts");
        Table members = job.table(prefix + "members");
        StringField team = members.string("team");
        StringField email = members.string("email");
        var score = members.integer("score");
        var banned = members.bool("banned");
        moves.keyBy(member).fold("move", members, (move, row, _) -> {
            row.set(team, move, to);
            row.add(score, 1);
        });
        if (job.intParameter("windows", 0) == 1) {
            var clock = moves.eventTime(ts, Duration.ZERO).waitForStreams(Duration.ZERO);
            moves.keyBy(member)
                    .inEventTime(clock, ts)
                    .window("hour", members, Span.sliding(Duration.ofHours(1), Duration.ofMinutes(10)))
                    .count("moves_1h");
        }
        if (job.intParameter("derived", 0) == 0) return;
        members.keepHistory(Duration.ofHours(1), banned, email).index(email).rankBy(score, team);
        if (job.intParameter("derived", 0) == 1) members.index(team);
        countTeams(job, members.changesWithExistingRows("teams"), team, job.table(prefix + "teams"));
    }

    private static void countTeams(JobBuilder job, Changes changes, StringField team, Table teams) {
        var steps = job.schema("steps");
        var key = steps.string("team");
        var step = steps.integer("step");
        var size = teams.integer("size");
        List<StringField> sides = List.of(changes.before(team), changes.after(team));
        changes.flatMap(steps, (change, out) -> {
                    for (int side = 0; side < 2; side++) {
                        if (change.length(sides.get(side)) == 0) continue;
                        var one = out.blank();
                        one.set(key, change, sides.get(side));
                        one.set(step, 2L * side - 1);
                        out.emit(one);
                    }
                })
                .keyBy(key)
                .combine((into, from) -> into.add(step, from.get(step)))
                .fold("count", teams, (sum, row, _) -> row.add(size, sum.get(step)));
    }
}
