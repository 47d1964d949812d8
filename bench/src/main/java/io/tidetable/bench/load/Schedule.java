package io.tidetable.bench.load;

/** An open loop's timetable: evenly spaced items, with one stretch at another rate. Times count from the run's start. */
public final class Schedule {
    private final double gapNanos;
    private final double factor;
    private final double burstFromNanos;
    private final double burstToNanos;
    private final double burstFirstItem;
    private final double burstEndItem;
    private final long total;

    public Schedule(double perSecond, double factor, double burstFromSecond, double burstToSecond, int seconds) {
        this.gapNanos = 1e9 / perSecond;
        this.factor = factor;
        this.burstFromNanos = burstFromSecond * 1e9;
        this.burstToNanos = burstToSecond * 1e9;
        this.burstFirstItem = burstFromSecond * perSecond;
        this.burstEndItem = burstFirstItem + (burstToSecond - burstFromSecond) * perSecond * factor;
        this.total = Math.round(burstEndItem + (seconds - burstToSecond) * perSecond);
    }

    public long total() {
        return total;
    }

    public long dueNanos(long item) {
        double at = (double) item;
        if (at < burstFirstItem) return (long) (at * gapNanos);
        if (at < burstEndItem) return (long) (burstFromNanos + (at - burstFirstItem) * gapNanos / factor);
        return (long) (burstToNanos + (at - burstEndItem) * gapNanos);
    }

    /** How many items are due before that time. */
    public long dueBefore(long nanos) {
        double at = (double) nanos;
        double inBurst = Math.clamp(at, burstFromNanos, burstToNanos) - burstFromNanos;
        return Math.clamp((long) Math.ceil((at + inBurst * (factor - 1)) / gapNanos), 0, total);
    }
}
