package io.tidetable.core.member;

import io.tidetable.core.message.RowBudget;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.Host;
import io.tidetable.core.spi.Links;
import io.tidetable.wire.codec.Format;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Measures how much this node, its disk and its links keep others waiting, and adds its {@link Waits}. Only the controller judges the figures. */
public final class Health {
    private record Reading(long nanos, long pausedNanos, long delayedNanos, long usedNanos, long withheldNanos) {}

    /** A longer pause counts as one of this length, since it is judged as a silence. */
    private static final long SHORT_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private final Context context;
    private final DiskProbe disk;

    /** Those of about the last two check periods, oldest first. */
    private final Deque<Reading> readings = new ArrayDeque<>();

    private long shortPausesNanos;

    public Health(Context context, DiskProbe disk) {
        this.context = context;
        this.disk = disk;
    }

    /** @param diskWaitNanos the longest wait of a {@link DiskWatch} */
    public ToController.Vitals vitals(
            long diskWaitNanos, boolean lacksJob, RowBudget room, int unbuiltStandbys, int lineagePercent) {
        Reading now = read();
        Reading start = checkPeriodBefore(now);
        return new ToController.Vitals(
                now.pausedNanos - start.pausedNanos,
                now.delayedNanos - start.delayedNanos,
                cores(now),
                context.waits().report(heldUpNanos(now), now.nanos),
                Math.max(diskWaitNanos, disk.waitNanos()),
                disk.full(),
                lacksJob,
                stalls(),
                room,
                unbuiltStandbys,
                strain(lineagePercent));
    }

    private ToController.Strain strain(int lineagePercent) {
        if (Format.V9.isAfter(context.state().format())) return ToController.Strain.NONE;
        return new ToController.Strain(
                context.ports().chunks().space(),
                lineagePercent,
                context.ports().engine().stuckNanos());
    }

    private Reading read() {
        Host host = context.host();
        long pausedNanos = host.pausedNanos();
        if (!readings.isEmpty())
            shortPausesNanos += Math.min(pausedNanos - readings.getLast().pausedNanos, SHORT_PAUSE_NANOS);
        return new Reading(
                context.now(),
                pausedNanos,
                host.delayedNanos(),
                host.processorNanos(),
                shortPausesNanos + context.workers().waitedForCoresNanos());
    }

    private ToController.Cores cores(Reading now) {
        long periodNanos = context.tuning().roundNanos();
        Reading start = readings.getFirst();
        for (Reading reading : readings) if (now.nanos - reading.nanos >= periodNanos / 2) start = reading;
        double scale = (double) periodNanos / Math.max(periodNanos / 2, now.nanos - start.nanos);
        return new ToController.Cores(
                (long) (scale * (double) (now.usedNanos - start.usedNanos)),
                (long) (scale * (double) (now.withheldNanos - start.withheldNanos)),
                Format.V9.isAfter(context.state().format()) ? 0 : context.host().cores());
    }

    private Reading checkPeriodBefore(Reading now) {
        readings.add(now);
        long periodNanos = context.tuning().roundNanos();
        Reading start = readings.getFirst();
        while (now.nanos - readings.getFirst().nanos >= 2 * periodNanos) start = readings.removeFirst();
        // A long pause leaves no other reading, and is measured from this one.
        if (!start.equals(readings.getFirst())) readings.addFirst(start);
        for (Reading reading : readings) if (now.nanos - reading.nanos >= periodNanos) start = reading;
        return start;
    }

    /**
     * By how much this node's protocol thread may have delayed an answer, on average. A delay holds up its share of a check period's
     * answers, each by the whole delay at most. Peers tell of a delay a little later, so this looks further back than they do.
     */
    private long heldUpNanos(Reading now) {
        long periodNanos = context.tuning().roundNanos();
        double squares = 0;
        Reading last = readings.getFirst();
        for (Reading reading : readings) {
            double nanos = (double) (reading.delayedNanos - last.delayedNanos);
            if (now.nanos - reading.nanos < periodNanos * 3 / 2) squares += nanos * nanos;
            last = reading;
        }
        return (long) (squares / periodNanos);
    }

    /** A healthy link's acknowledgements can be late too, so short waits are not worth a mention. */
    private List<ToController.Stall> stalls() {
        Links links = context.ports().links();
        List<ToController.Stall> stalls = new ArrayList<>(0);
        for (Member member : context.state().members()) {
            long nanos = links.stalledNanos(member.peer());
            if (nanos > context.tuning().roundNanos()) stalls.add(new ToController.Stall(member.peer(), nanos));
        }
        return stalls;
    }
}
