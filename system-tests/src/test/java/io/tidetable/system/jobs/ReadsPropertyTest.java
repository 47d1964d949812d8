package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.Tidetable;
import io.tidetable.system.jobs.ReadPort.Question;
import io.tidetable.system.jobs.ReadPort.Seen;
import io.tidetable.system.support.JammedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * P4 and P6 for every kind of read, on every port, in main and in a named job. Clients write, move and read at random, side by
 * side, and each is held to a model of its own rows. {@code -Dseed} is the first seed, and {@code -Dseeds} their number.
 */
@Timeout(300)
class ReadsPropertyTest {
    private static final List<String> TABLES = List.of("home", "red");
    private static final int KEYS = 4;

    /** A busy machine can make any call fail so, which breaks no promise. */
    private static final Pattern PASSING =
            Pattern.compile("^(HTTP/1.1 (503|410)|UNAVAILABLE|OVERLOADED)|no longer kept");

    enum Port {
        JAVA,
        HTTP,
        REDIS;

        ReadPort open() throws IOException {
            return switch (this) {
                case JAVA -> new JavaPort(teams.connect());
                case HTTP -> new HttpPort(teams.cluster().nodes());
                case REDIS -> new RedisPort(teams.cluster().nodes());
            };
        }
    }

    /** What one client knows of one table. No other client writes its keys. */
    private static final class Model {
        final String table;
        final List<String> keys;
        final Map<String, Long> sums = new HashMap<>();
        final Map<String, Long> writtenAt = new HashMap<>();
        long readEpoch;

        Model(String table, String prefix) {
            this.table = table;
            keys = IntStream.range(0, KEYS).mapToObj(i -> prefix + i).toList();
        }

        void wrote(String key, long sum, long epoch) {
            if (sum == 0) sums.remove(key);
            else sums.put(key, sum);
            writtenAt.put(key, epoch);
        }

        Question question(String kind, String key) {
            return new Question(table, kind.startsWith("one row") ? List.of(key) : keys);
        }

        void check(String kind, Question question, Seen seen) {
            String what = kind + " of " + table;
            for (String key : question.asked()) {
                if (seen.epoch() != ReadPort.NO_EPOCH)
                    assertThat(seen.epoch())
                            .as("%s: its epoch", what)
                            .isGreaterThanOrEqualTo(Math.max(readEpoch, writtenAt.getOrDefault(key, 0L)));
                if (seen.sums() == null) continue;
                Long sum = seen.sums().get(key);
                if (Objects.equals(sum, ReadPort.ANY_SUM))
                    assertThat(sums).as(what).containsKey(key);
                else assertThat(sum).as("%s: row %s", what, key).isEqualTo(sums.get(key));
            }
            readEpoch = Math.max(readEpoch, seen.epoch());
        }
    }

    private record Step(Model model, String kind) {}

    @TempDir
    static Path folder;

    private static Teams teams;

    @BeforeAll
    static void start() throws IOException {
        teams = Teams.start(folder.resolve("cluster"), options -> options.with("interval", "250ms"));
        teams.run(
                        "job",
                        "deploy",
                        teams.jar(),
                        "--param",
                        "table=home",
                        "--param",
                        "source=home_in",
                        "--param",
                        "reports=600")
                .json();
        teams.deploy("red", "--param", "source=red_in", "--param", "reports=600")
                .json();
        teams.awaitHealthy();
    }

    @AfterAll
    static void stop() throws IOException {
        teams.close();
    }

    static LongStream seeds() {
        long first = Long.getLong("seed", 1);
        return LongStream.range(first, first + Long.getLong("seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReadShowsItsClientsWritesAndNeverGoesBack(long seed) {
        onEveryPort((kind, port) -> {
            var random = new Random(seed * Port.values().length + kind.name().hashCode());
            List<Model> models =
                    TABLES.stream().map(table -> new Model(table, kind.name())).toList();
            List<Step> steps = new ArrayList<>();
            for (Model model : models) {
                model.keys.forEach(key -> model.wrote(key, 0, port.set(model.table, key, 0)));
                for (String read : port.reads().keySet()) steps.addAll(Collections.nCopies(3, new Step(model, read)));
            }
            Collections.shuffle(steps, random);
            for (Step step : steps) take(step, port, random);
        });
    }

    private static void take(Step step, ReadPort port, Random random) {
        Model model = step.model;
        String key = model.keys.get(random.nextInt(KEYS));
        long sum = model.sums.containsKey(key) && random.nextBoolean() ? 0 : random.nextLong(1, 1 << 30);
        int write = random.nextInt(6);
        if (write == 0) model.wrote(key, model.sums.getOrDefault(key, 0L) + 1, port.addOne(model.table, key));
        else if (write == 1 && port instanceof HttpPort http) {
            var question = new Question(model.table, List.of(key));
            model.wrote(key, sum, 0);
            model.check("a pipelined read", question, http.setAndRead(question, sum));
        } else if (write < 5) model.wrote(key, sum, port.set(model.table, key, sum));
        if (random.nextInt(3) == 0)
            port.move(random.nextInt(teams.cluster().nodes().size()));

        Question question = model.question(step.kind, key);
        model.check(
                step.kind, question, patiently(() -> port.reads().get(step.kind).apply(question)));
    }

    /** Events that are stuck in a socket make their job's reads stale, while epochs go on. */
    @Test
    void everyReadIsStaleWhileAPointReadIsAndFreshAfterwards() throws Exception {
        var loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        Tidetable senders =
                Tidetable.connect(teams.cluster().clientOptions().withEventLoops(loops, JammedChannel.class));
        JammedChannel.jam = new CompletableFuture<>();
        try {
            for (String table : TABLES) {
                Producer producer = senders.jobOf(table).producer(table + "_in");
                EventBatch batch = producer.newBatch();
                while (batch.sizeBytes() < JammedChannel.LARGE_BYTES)
                    batch.setString(batch.source().field("key"), "stuck").endEvent();
                var _ = producer.send(batch);
            }
            onEveryRead((kind, read, pointRead) -> {
                Seen seen = await().atMost(Teams.PATIENCE)
                        .pollInSameThread()
                        .until(
                                () -> List.of(pointRead.get(), read.get(), pointRead.get()),
                                three -> three.getFirst().stale()
                                        && three.getLast().stale())
                        .get(1);
                assertThat(seen.stale()).as("%s is stale", kind).isTrue();
            });
        } finally {
            JammedChannel.jam.complete(null);
            senders.close();
            loops.shutdownGracefully().syncUninterruptibly();
        }
        onEveryRead((kind, read, _) -> await(kind + " is fresh")
                .atMost(Teams.PATIENCE)
                .pollInSameThread()
                .until(() -> !read.get().stale()));
    }

    private interface ReadCheck {
        void run(String kind, Supplier<Seen> read, Supplier<Seen> pointRead);
    }

    private static void onEveryRead(ReadCheck check) {
        onEveryPort((name, port) -> {
            for (String table : TABLES) {
                var model = new Model(table, name.name());
                Function<String, Supplier<Seen>> reader = kind -> () ->
                        patiently(() -> port.reads().get(kind).apply(model.question(kind, model.keys.getFirst())));
                for (String kind : port.reads().keySet())
                    check.run(kind + " of " + table, reader.apply(kind), reader.apply("one row"));
            }
        });
    }

    private static void onEveryPort(BiConsumer<Port, ReadPort> client) {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Executable> ends = new ArrayList<>();
            for (Port kind : Port.values()) {
                Future<?> run = threads.submit(() -> {
                    try (ReadPort port = kind.open()) {
                        client.accept(kind, port);
                    } catch (IOException | RuntimeException | AssertionError e) {
                        throw new AssertionError(kind + ": " + e, e);
                    }
                });
                ends.add(run::get);
            }
            assertAll(ends);
        }
    }

    private static Seen patiently(Supplier<Seen> read) {
        for (int tries = 1; ; tries++) {
            try {
                return read.get();
            } catch (RuntimeException e) {
                if (tries == 5
                        || !PASSING.matcher(String.valueOf(e.getMessage())).find()) throw e;
            }
        }
    }
}
