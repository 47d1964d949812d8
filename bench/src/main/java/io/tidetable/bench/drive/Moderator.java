package io.tidetable.bench.drive;

import io.tidetable.bench.check.Evidence;
import io.tidetable.bench.load.Dice;
import io.tidetable.bench.load.Moderation;
import io.tidetable.bench.load.Side;
import io.tidetable.bench.load.Target;
import io.tidetable.bench.measure.Count;
import io.tidetable.bench.measure.Meter;
import io.tidetable.bench.measure.Timing;
import io.tidetable.client.Futures;
import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Saved;
import io.tidetable.client.Session;
import io.tidetable.client.TimedKey;
import io.tidetable.client.Update;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A tool that updates rows, and reads one in a hundred of them back. */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks record both outcomes.
final class Moderator extends Caller {
    private static final int READ_BACK_ONE_IN = 100;
    private static final int RETRY_PAUSE_MILLIS = 200;
    private static final long GIVE_UP_NANOS = TimeUnit.MINUTES.toNanos(3);

    private final Session session;
    private final ScheduledExecutorService loop;

    Moderator(Run run, Session session, ScheduledExecutorService loop, int index, int moderators) {
        super(run, run.plan().updateSchedule(), index, moderators);
        this.session = session;
        this.loop = loop;
    }

    @Override
    void send(long number, long dueNanos) {
        Moderation moderation = run.workload.update(run.share, number);
        Update update = run.plan().clients().keyedUpdates()
                ? toUpdate(moderation).withKey(TimedKey.next())
                : toUpdate(moderation);
        session.updateAsync(update).whenComplete((saved, failure) -> {
            long took = Math.max(run.clock.nanos() - dueNanos, failure == null ? 0 : Meter.SLOW_NANOS);
            run.meter.time(Timing.UPDATE, dueNanos, took);
            if (run.isElsewhere(update.row())) run.meter.time(Timing.UPDATE_ELSEWHERE, dueNanos, took);
            run.meter.count(failure == null ? Count.UPDATES : Count.FAILED_UPDATES, dueNanos);
            if (failure != null && Futures.cause(failure) instanceof RefusedException) finished();
            else settle((int) number, moderation.target(), dueNanos, saved, failure);
        });
    }

    /** The model needs every update's stamp, so one with an unknown outcome is sent again under its identity (R7). */
    private void settle(int number, Target target, long dueNanos, @Nullable Saved saved, @Nullable Throwable failure) {
        if (saved != null) {
            run.stamps[number] = saved.stamp();
            run.positions[number] = saved.position();
            run.watch.updateSaved(saved.stamp(), run.clock.millis());
            if (Dice.roll(0, number) % READ_BACK_ONE_IN == 0) readBack(target, saved.stamp());
            else finished();
        } else if (failure != null
                && Futures.cause(failure) instanceof OutcomeUnknownException unknown
                && run.clock.nanos() - dueNanos < GIVE_UP_NANOS) {
            Update same = unknown.retry().orElseThrow();
            Runnable retry = () -> session.updateAsync(same)
                    .whenComplete((later, next) -> settle(number, target, dueNanos, later, next));
            loop.schedule(retry, RETRY_PAUSE_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            run.stamps[number] = Evidence.UNKNOWN;
            finished();
        }
    }

    private void readBack(Target target, long stamp) {
        long leastEpoch = Math.max(highestEpoch(), stamp);
        long dueNanos = run.clock.nanos();
        session.getAsync(rowKey(target)).whenComplete((result, failure) -> {
            finished();
            long took = judgeRead(target, result, leastEpoch, dueNanos, dueNanos / 1_000_000);
            run.meter.time(Timing.READ_BACK, dueNanos, took);
            if (failure == null) sample(target, result);
        });
    }

    private static Update toUpdate(Moderation moderation) {
        Side side = moderation.target().side();
        Update update = Update.of(rowKey(moderation.target()));
        return switch (moderation) {
            case Moderation.Verdict verdict ->
                update.set("label", (long) verdict.label()).set(side.flag(), verdict.flag());
            case Moderation.Strike strike
            when strike.correction() == 0 -> update.add("strikes", (long) strike.strikes());
            case Moderation.Strike strike ->
                update.add("strikes", (long) strike.strikes())
                        .add(side == Side.VIEWERS ? "abuse_score" : "views", (long) strike.correction());
        };
    }
}
