package io.tidetable.bench.gateway;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.tidetable.bench.Stage;
import io.tidetable.bench.load.Schedule;
import io.tidetable.bench.load.Target;
import io.tidetable.bench.measure.Meter;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.client.Values;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/**
 * An open loop of reads through the nodes' gateways, each timed from when it was due. An error, a missing row or a stale
 * one counts as slow. A sample of the replies goes to the run's check.
 */
public final class GatewayLoad implements GatewayReader.Outcomes {
    private static final int THREADS = 2;
    private static final int TICK_MICROS = 500;
    private static final int WINDOW_SECONDS = 10;
    private static final double COLD_SHARE = 0.2;
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long MAX_MICROS = TimeUnit.HOURS.toMicros(3);

    /** The connections are spread evenly over the addresses. */
    public record Shape(Dialect dialect, int perSecond, int connections, int warmupSeconds, int seconds) {}

    private final Shape shape;
    private final Stage stage;
    private final Schedule schedule;
    private final long firstMeasured;
    private final long total;
    private final List<Histogram> windows;
    private final Histogram ofServed = new AtomicHistogram(MAX_MICROS, 2);
    private final LongAdder failed = new LongAdder();
    private final LongAdder samples = new LongAdder();
    private volatile long startNanos;

    public GatewayLoad(Shape shape, Stage stage) {
        this.shape = shape;
        this.stage = stage;
        // Cold gateways that were given the full rate would start the measured part with a backlog.
        schedule = new Schedule(
                new Schedule.Stretch(shape.perSecond * COLD_SHARE, shape.warmupSeconds / 2.0),
                new Schedule.Stretch(shape.perSecond, shape.warmupSeconds + shape.seconds));
        total = schedule.total();
        firstMeasured = total - (long) shape.perSecond * shape.seconds;
        windows = Stream.<Histogram>generate(() -> new AtomicHistogram(MAX_MICROS, 2))
                .limit(Math.ceilDiv(shape.seconds, WINDOW_SECONDS))
                .toList();
    }

    /** Call once. Returns the figures as a line of text. */
    public String run(List<InetSocketAddress> gateways, Optional<SslContext> tls) throws InterruptedException {
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(THREADS, NioIoHandler.newFactory());
        try {
            Map<EventLoop, Map<GatewayReader, Channel>> byLoop = new HashMap<>();
            for (int i = 0; i < shape.connections; i++) {
                GatewayReader reader = new GatewayReader(shape.dialect, i, shape.connections, this);
                InetSocketAddress gateway = gateways.get(i % gateways.size());
                Channel channel = new Bootstrap()
                        .group(loops)
                        .channel(NioSocketChannel.class)
                        .handler(new ChannelInitializer<>() {
                            @Override
                            protected void initChannel(Channel opened) {
                                tls.map(context -> context.newHandler(
                                                opened.alloc(), gateway.getHostString(), gateway.getPort()))
                                        .ifPresent(opened.pipeline()::addLast);
                                opened.pipeline().addLast(reader);
                            }
                        })
                        .connect(gateway)
                        .sync()
                        .channel();
                byLoop.computeIfAbsent(channel.eventLoop(), _ -> new LinkedHashMap<>())
                        .put(reader, channel);
            }
            startNanos = System.nanoTime();
            CountDownLatch running = new CountDownLatch(byLoop.size());
            byLoop.forEach((loop, readers) -> loop.execute(() -> tick(loop, readers, running)));
            running.await();
            return summary();
        } finally {
            loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    private void tick(EventLoop loop, Map<GatewayReader, Channel> readers, CountDownLatch running) {
        long now = System.nanoTime() - startNanos;
        long due = schedule.dueBefore(now);
        readers.forEach((reader, channel) -> reader.sendBefore(due, this::target, channel));
        if (now > schedule.dueNanos(total) + GRACE_NANOS) readers.keySet().forEach(reader -> reader.giveUp(total));
        if (readers.keySet().stream().allMatch(reader -> reader.hasSettled(total))) {
            running.countDown();
        } else {
            var _ = loop.schedule(() -> tick(loop, readers, running), TICK_MICROS, TimeUnit.MICROSECONDS);
        }
    }

    private Target target(long number) {
        // The Java clients' reads are share 0.
        return stage.workload().read(1, number);
    }

    @Override
    public void sampled(long number, Dialect.Sample sample) {
        Target target = target(number);
        Schema table = stage.client().table(target.side().table());
        samples.increment();
        stage.check(target, sample.epoch(), sample.fields().isEmpty() ? null : row(table, sample.fields()));
    }

    private static Row row(Schema table, Map<String, String> texts) {
        return Row.of(
                table,
                table.fields().stream()
                        .map(field -> Values.parse(field, Objects.requireNonNull(texts.get(field.name()))))
                        .toList());
    }

    @Override
    public void settled(long number, boolean served) {
        if (number < firstMeasured || number >= total) return;
        long nanos = System.nanoTime() - startNanos - schedule.dueNanos(number);
        if (served) ofServed.recordValue(nanos / 1000);
        else failed.increment();
        windows.get((int) ((number - firstMeasured) / shape.perSecond / WINDOW_SECONDS))
                .recordValue((served ? nanos : Math.max(nanos, Meter.SLOW_NANOS)) / 1000);
    }

    private String summary() {
        Histogram all = new Histogram(MAX_MICROS, 2);
        windows.forEach(all::add);
        return String.format(
                Locale.ROOT,
                "%,d reads/s on %d connections; p50 %.1f ms, p99 %.1f ms (worst %d s: %.1f ms), p99.9 %.1f ms; %,d failed or stale, and p99 %.1f ms without those; %,d sampled for the check",
                shape.perSecond,
                shape.connections,
                millis(all, 50),
                millis(all, 99),
                WINDOW_SECONDS,
                windows.stream().mapToDouble(window -> millis(window, 99)).max().orElseThrow(),
                millis(all, 99.9),
                failed.sum(),
                millis(ofServed, 99),
                samples.sum());
    }

    private static double millis(Histogram micros, double percentile) {
        return (double) micros.getValueAtPercentile(percentile) / 1000;
    }
}
