package io.tidetable.bench.load;

import java.util.stream.IntStream;

/**
 * Everything that decides what a run sends. Rates and client counts are totals over all shares.
 *
 * @param viralMillis how long one video stays viral
 * @param faults whether faults are expected, so that an answer marked stale counts as served
 */
public record Plan(
        Load load,
        long seed,
        Keys keys,
        Rates rates,
        Burst burst,
        Clients clients,
        int warmupSeconds,
        int seconds,
        int viralMillis,
        boolean faults) {

    /** A warm-up this long climbs to the full rate over its first half, so that cold JVMs leave no backlog behind. */
    private static final int MIN_RAMPED_SECONDS = 40;

    /** @param dormant how many of the viewers, from number 0 on, get no events and no updates */
    public record Keys(int viewers, int videos, int dormant) {
        public Keys(int viewers, int videos) {
            this(viewers, videos, 0);
        }

        public Keys {
            require(viewers >= 1 && viewers <= 100_000_000, "viewers must be from 1 to 100,000,000");
            require(videos >= 1 && videos <= 100_000_000, "videos must be from 1 to 100,000,000");
            require(dormant >= 0 && dormant < viewers, "the dormant viewers must be 0 or more, and fewer than all");
        }

        public int of(Side side) {
            return side == Side.VIEWERS ? viewers : videos;
        }
    }

    /** Per second. */
    public record Rates(double events, double reads, double updates) {
        public Rates {
            require(events >= 0 && reads >= 0 && updates >= 0, "a rate must be 0 or more");
            require(events + reads + updates < 1e9, "the rates must come to under a billion a second");
        }

        public static Rates ofScale(double scale) {
            return new Rates(2_000_000 * scale, 200_000 * scale, 50_000 * scale);
        }
    }

    /** For some seconds, counted from the end of the warm-up, events and requests come this many times as fast. */
    public record Burst(double events, double requests, int atSecond, int seconds) {
        public static final Burst NONE = new Burst(1, 1, 0, 0);

        public Burst {
            require(events > 0 && requests > 0, "a burst's factor must be above 0");
            require(atSecond >= 0 && seconds >= 0, "a burst's start and length cannot be negative");
        }
    }

    /**
     * @param turn how many consecutive requests one client sends before the next client takes over
     * @param shares the number of load processes
     * @param redisShare the share of the readers, and so of the reads, that go through the Redis protocol
     * @param httpShare the same for HTTP; the other readers are Java clients
     * @param keyedUpdates whether each update has an idempotency key of its own
     */
    public record Clients(
            int streams,
            int readers,
            int moderators,
            int turn,
            int shares,
            double redisShare,
            double httpShare,
            boolean keyedUpdates) {
        public static final Clients DEFAULTS = new Clients(20, 64, 16, 1, 1);

        public Clients(int streams, int readers, int moderators, int turn, int shares) {
            this(streams, readers, moderators, turn, shares, 0, 0, false);
        }

        public Clients {
            require(
                    redisShare >= 0 && httpShare >= 0 && redisShare + httpShare <= 1,
                    "the shares of Redis and HTTP must be 0 or more, and at most 1 together");
            require(shares >= 1 && turn >= 1, "shares and turn must be 1 or more");
            require(
                    Math.min(streams, Math.min(readers, moderators)) >= shares,
                    "each share needs at least one stream, one reader and one moderator");
        }

        /** Which of that many streams or clients belong to a share. */
        public IntStream ofShare(int total, int share) {
            return IntStream.range(0, total).filter(number -> number % shares == share);
        }
    }

    public Plan {
        require(seconds >= 1 && warmupSeconds >= 0, "a run takes a second or more, and a warm-up 0 or more");
        require(seconds <= 7200 && warmupSeconds <= 7200, "a run and its warm-up take at most 7,200 seconds each");
        require(
                rates.updates * Math.max(1, burst.requests) * (warmupSeconds + seconds) < 2e9,
                "a run can record at most two billion updates");
        require(viralMillis >= 1, "a video stays viral for a millisecond or more");
    }

    public int totalSeconds() {
        return warmupSeconds + seconds;
    }

    /** When each event of one stream is due. */
    public Schedule eventSchedule() {
        return schedule(rates.events / clients.streams, burst.events);
    }

    /** When each read of one share is due. */
    public Schedule readSchedule() {
        return schedule(rates.reads / clients.shares, burst.requests);
    }

    /** When each update of one share is due. */
    public Schedule updateSchedule() {
        return schedule(rates.updates / clients.shares, burst.requests);
    }

    private Schedule schedule(double perSecond, double factor) {
        double from = Math.min(totalSeconds(), warmupSeconds + (double) burst.atSecond);
        double ramp = warmupSeconds >= MIN_RAMPED_SECONDS ? warmupSeconds / 4.0 : 0;
        return new Schedule(
                new Schedule.Stretch(perSecond / 3, ramp),
                new Schedule.Stretch(perSecond * 2 / 3, 2 * ramp),
                new Schedule.Stretch(perSecond, from),
                new Schedule.Stretch(perSecond * factor, Math.min(totalSeconds(), from + burst.seconds)),
                new Schedule.Stretch(perSecond, totalSeconds()));
    }

    private static void require(boolean holds, String rule) {
        if (!holds) throw new IllegalArgumentException(rule);
    }
}
