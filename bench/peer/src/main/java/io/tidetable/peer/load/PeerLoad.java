package io.tidetable.peer.load;

import io.lettuce.core.RedisClient;
import io.tidetable.bench.drive.RunClock;
import io.tidetable.bench.drive.Threads;
import io.tidetable.bench.load.Load;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.load.Workload;
import io.tidetable.bench.measure.Meter;
import io.tidetable.bench.measure.Timing;
import io.tidetable.peer.Shards;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Sends Tidewater's load to the peer, and judges it. The script bench/peer/run starts it, and has the defaults. */
@SuppressWarnings("NullAway.Init") // picocli fills the required options.
final class PeerLoad implements Callable<Integer> {
    private static final int VIRAL_MILLIS = 3000;
    private static final Duration LEAD = Duration.ofSeconds(1);

    @Option(names = "--shards", required = true)
    private int shardCount;

    @Option(names = "--base-port", required = true)
    private int basePort;

    @Option(names = "--load", required = true)
    private Load load;

    @Option(names = "--scale", required = true)
    private double scale;

    @Option(names = "--warmup", required = true)
    private int warmup;

    @Option(names = "--seconds", required = true)
    private int seconds;

    @Option(names = "--viewers", required = true)
    private int viewers;

    @Option(names = "--videos", required = true)
    private int videos;

    @Option(names = "--seed", required = true)
    private long seed;

    public static void main(String[] args) {
        System.exit(new CommandLine(new PeerLoad())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Plan plan = new Plan(
                load,
                seed,
                new Plan.Keys(viewers, videos),
                Plan.Rates.ofScale(scale),
                Plan.Burst.NONE,
                Plan.Clients.DEFAULTS,
                warmup,
                seconds,
                VIRAL_MILLIS,
                false);
        Workload workload = new Workload(plan);
        Shards shards = new Shards(shardCount, basePort);
        Meter meter = new Meter(plan.totalSeconds());
        try (RedisClient client = Shards.client()) {
            Progress progress = new Progress(shards, client);
            Requests requests = new Requests(workload, shards, client, meter);
            List<Producer> producers = new ArrayList<>();
            while (producers.size() < plan.clients().streams())
                producers.add(new Producer(workload, shards, producers.size()));
            Threads.all(producers.stream()
                    .<Callable<Long>>map(producer -> producer::preload)
                    .toList());
            progress.await(Producer.LOADED);

            RunClock clock = RunClock.startingIn(LEAD);
            long startMillis = System.currentTimeMillis() + LEAD.toMillis();
            List<Callable<Long>> tasks = new ArrayList<>(requests.tasks(clock));
            producers.forEach(producer -> tasks.add(() -> producer.sendEvents(clock, startMillis)));
            tasks.add(() -> progress.timeEvents(plan, clock, startMillis, meter));
            tasks.add(() -> announce(clock, warmup));
            tasks.add(() -> announce(clock, plan.totalSeconds()));
            Threads.all(tasks);

            // One more watermark, now that every update is in the outbox.
            for (Producer producer : producers) producer.flush(Long.MAX_VALUE - 1);
            progress.await(Long.MAX_VALUE - 1);
            double slackMillis = meter.latency(Timing.FRESHNESS, 0, plan.totalSeconds())
                            .maxMs()
                    + meter.latency(Timing.UPDATE, 0, plan.totalSeconds()).maxMs();
            var check = new FinalCheck(workload, startMillis, (long) slackMillis).compare(shards, client);
            new Verdict(plan, meter).print(check, requests.failed());
            return check.wrong() == 0 ? 0 : 1;
        }
    }

    /** Has the script note the servers' processor time at that second. */
    private static long announce(RunClock clock, int second) throws InterruptedException {
        clock.sleepUntil(TimeUnit.SECONDS.toNanos(second));
        System.out.println("sample");
        return second;
    }
}
