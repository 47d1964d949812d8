package io.tidetable.simulator.job;

import io.tidetable.api.EventTime;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import java.time.Duration;

/**
 * The part of {@link LedgerJob} that runs on time, in some seeds. Each event sets an alarm of its own, whose firing is
 * counted in another table. It also goes into its account's diary, in event time.
 */
public final class Alarms {
    public static final int ALARMS = Ledger.LATELY + 1, RINGS = ALARMS + 1, CLOCK = RINGS + 1;
    public static final int DIARIES = CLOCK + 1, HELD = DIARIES + 1;

    /** Fields of alarms. The timer comes first. */
    public static final int DUE = 0, SET_FOR = 1;

    /** Fields of rings. */
    public static final int TIMES = 0, RUNG_IN = 1;

    /** Fields of diaries. The timer comes first here too, and in the table of held records. */
    public static final int ENTRIES = 1, LATEST = 2, OUT_OF_TURN = 3;

    private static final int MAX_ALARM_MILLIS = 2500;
    private static final int SILENCE_MILLIS = 150;

    private Alarms() {}

    static void ringLater(JobBuilder job, Flow moves, StringField id) {
        Table alarms = job.table("alarms");
        Timer due = alarms.timer("due");
        IntegerField setFor = alarms.integer("set_for");
        moves.keyBy(id).fold("set_alarm", alarms, (_, row, context) -> {
            // Twice, so that some are brought forward and some put off.
            for (int i = 0; i < 2; i++)
                row.setTimer(due, context.timeMillis() + context.random().nextInt(MAX_ALARM_MILLIS));
            row.set(setFor, row.timer(due));
        });
        Table rings = job.table("rings");
        IntegerField times = rings.integer("times");
        IntegerField rungIn = rings.integer("rung_in");
        due.onFire("ring", (timer, _, context) -> context.emit(timer))
                .keyBy(due.key())
                .fold("count_rings", rings, (_, row, context) -> {
                    row.add(times, 1);
                    row.set(rungIn, context.epoch());
                });
    }

    static void keepDiaries(JobBuilder job, Source moves, StringField account, IntegerField sentAt) {
        Duration lateness = Duration.ofMillis(job.intParameter("lateness", 200));
        EventTime clock = moves.eventTime(sentAt, lateness).waitForStreams(Duration.ofMillis(1500));
        Schema notes = job.schema("notes");
        StringField owner = notes.string("account");
        IntegerField at = notes.integer("at");
        Table diaries = job.table("diaries");
        Timer silence = diaries.eventTimer("silent_at");
        IntegerField entries = diaries.integer("entries");
        IntegerField latest = diaries.integer("latest");
        IntegerField outOfTurn = diaries.integer("out_of_turn");
        moves.map(notes, (move, note) -> {
                    note.set(owner, move, account);
                    note.set(at, move.get(sentAt));
                })
                .keyBy(owner)
                .inEventTime(clock, at)
                .fold("note", diaries, (note, row, _) -> {
                    boolean timerMissed = row.timer(silence) != 0 && row.timer(silence) <= note.get(at);
                    if (timerMissed || note.get(at) < row.get(latest)) row.add(outOfTurn, 1);
                    row.add(entries, 1);
                    row.set(latest, note.get(at));
                    row.setTimer(silence, note.get(at) + SILENCE_MILLIS);
                });
        silence.onFire("fall_silent", (timer, row, _) -> {
            if (timer.get(silence.time()) != row.get(latest) + SILENCE_MILLIS) row.add(outOfTurn, 1);
            row.set(latest, timer.get(silence.time()));
        });
    }
}
