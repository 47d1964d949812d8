package io.tidetable.bench;

import io.tidetable.bench.drive.Rows;
import io.tidetable.bench.load.Load;
import io.tidetable.bench.load.Plan;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Credentials;
import io.tidetable.client.Tidetable;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that make a {@link Plan}. */
public final class PlanOptions {
    private static final int STANDARD_VIEWERS = 10_000_000;
    private static final int STANDARD_MODEL_SIZE = 32;

    @Option(names = "--load", paramLabel = "NAME", description = "standard (the default), viral, bot or wide.")
    private Load load = Load.STANDARD;

    @Option(
            names = "--scale",
            paramLabel = "X",
            description =
                    "Times Tidewater: 2,000,000 events, 200,000 reads and 50,000 updates a second. Default: ${DEFAULT-VALUE}.")
    private double scale = 0.25;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to measure. Default: ${DEFAULT-VALUE}.")
    private int seconds = 180;

    @Option(
            names = "--warmup",
            paramLabel = "S",
            description =
                    "Seconds of load before that. From 40 on, its first half climbs to the full rate. Default: ${DEFAULT-VALUE}.")
    private int warmup = 20;

    @Option(names = "--seed", description = "Default: a fresh one.")
    private @Nullable Long seed;

    @Option(
            names = "--viewers",
            paramLabel = "N",
            description = "Default: 10,000,000, or as many wider rows as fill the same space.")
    private @Nullable Integer viewers;

    @Option(
            names = "--dormant",
            paramLabel = "N",
            description = "So many of the viewers get no events or updates, and one read in ten.")
    private int dormant;

    @Option(names = "--videos", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int videos = 1_000_000;

    @Option(names = "--events", paramLabel = "RATE", description = "Events a second, in place of the scale's.")
    private @Nullable Double events;

    @Option(names = "--reads", paramLabel = "RATE", description = "Reads a second, in place of the scale's.")
    private @Nullable Double reads;

    @Option(names = "--updates", paramLabel = "RATE", description = "Updates a second, in place of the scale's.")
    private @Nullable Double updates;

    @Option(names = "--burst-events", paramLabel = "X", description = "Multiplies the event rate during the burst.")
    private double burstEvents = 1;

    @Option(
            names = "--burst-requests",
            paramLabel = "X",
            description = "Multiplies reads and updates during the burst.")
    private double burstRequests = 1;

    @Option(
            names = "--burst-at",
            paramLabel = "S",
            description = "The second at which the burst starts. Default: ${DEFAULT-VALUE}.")
    private int burstAt = 10;

    @Option(
            names = "--burst-seconds",
            paramLabel = "S",
            description = "How long the burst lasts. Default: ${DEFAULT-VALUE}.")
    private int burstSeconds = 10;

    @Option(
            names = "--viral-millis",
            paramLabel = "MS",
            description = "How long one video stays viral. Default: ${DEFAULT-VALUE}.")
    private int viralMillis = 3000;

    @Option(names = "--streams", paramLabel = "N", description = "Event producers. Default: ${DEFAULT-VALUE}.")
    private int streams = Plan.Clients.DEFAULTS.streams();

    @Option(names = "--readers", paramLabel = "N", description = "Reading clients. Default: ${DEFAULT-VALUE}.")
    private int readers = Plan.Clients.DEFAULTS.readers();

    @Option(
            names = "--redis-share",
            paramLabel = "X",
            description = "The share of the readers, from 0 to 1, that use the Redis protocol.")
    private double redisShare;

    @Option(
            names = "--http-share",
            paramLabel = "X",
            description = "The share that use HTTP. The others use the Java client.")
    private double httpShare;

    @Option(
            names = "--reader-credentials",
            paramLabel = "FILE",
            description =
                    "With TLS: the account of those readers. A Redis read waits for its own account's updates of the row, so give one that only reads.")
    private @Nullable Path readerCredentials;

    @Option(names = "--moderators", paramLabel = "N", description = "Updating clients. Default: ${DEFAULT-VALUE}.")
    private int moderators = Plan.Clients.DEFAULTS.moderators();

    @Option(names = "--keyed-updates", description = "Gives each update an idempotency key, as over HTTP and Redis.")
    private boolean keyedUpdates;

    @Option(
            names = "--turn",
            paramLabel = "N",
            description =
                    "Consecutive requests that come from one client; more of them share packets. Default: ${DEFAULT-VALUE}.")
    private int turn = Plan.Clients.DEFAULTS.turn();

    @Option(names = "--faults", description = "Faults or overload are expected: answers marked stale count as served.")
    private boolean faults;

    /** For the readers that use the Redis protocol or HTTP. Without TLS they need none. */
    public Credentials readerCredentials(ClientOptions cluster) {
        if (readerCredentials != null) return Credentials.read(readerCredentials);
        if (cluster.tls() != null && redisShare > 0)
            throw new IllegalArgumentException("with TLS, --redis-share needs --reader-credentials");
        return cluster.tls() == null ? Credentials.NONE : cluster.credentials();
    }

    /** Asks the cluster how wide its rows are, since the default number of viewers depends on that. */
    public Plan plan(ClientOptions cluster, int shares) {
        if (shares > 1 && seed == null) throw new IllegalArgumentException("give all shares the same --seed");
        Plan.Rates scaled = Plan.Rates.ofScale(scale);
        int modelSize;
        try (Tidetable client = Tidetable.connect(cluster)) {
            modelSize = Rows.modelSize(client);
        }
        int fittingViewers = STANDARD_VIEWERS * STANDARD_MODEL_SIZE / Math.max(modelSize, STANDARD_MODEL_SIZE);
        return new Plan(
                load,
                Objects.requireNonNullElseGet(
                        seed, () -> ThreadLocalRandom.current().nextLong(1L << 48)),
                new Plan.Keys(Objects.requireNonNullElse(viewers, fittingViewers), videos, dormant),
                new Plan.Rates(
                        Objects.requireNonNullElse(events, scaled.events()),
                        Objects.requireNonNullElse(reads, scaled.reads()),
                        Objects.requireNonNullElse(updates, scaled.updates())),
                new Plan.Burst(burstEvents, burstRequests, burstAt, burstSeconds),
                new Plan.Clients(streams, readers, moderators, turn, shares, redisShare, httpShare, keyedUpdates),
                warmup,
                seconds,
                viralMillis,
                faults);
    }
}
