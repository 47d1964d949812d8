package io.tidetable.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.consensus.net.ControlPort;
import io.tidetable.consensus.net.Kind;
import io.tidetable.consensus.net.PooledDialer;
import io.tidetable.consensus.net.Sockets;
import io.tidetable.consensus.voters.Call;
import io.tidetable.consensus.voters.Report;
import io.tidetable.consensus.voters.Voter;
import io.tidetable.consensus.voters.VoterSet;
import io.tidetable.core.spi.cluster.VoterCandidates;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.wire.codec.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Control logs in one process, on real sockets and files. Node i is named "n" + i, and the first five are seeds. */
final class TestCluster implements AutoCloseable {
    /** Below the ephemeral range, so that no outgoing connection takes a stopped node's port. */
    private static final AtomicInteger NEXT_PORT = new AtomicInteger(20_000 + new Random().nextInt(10_000));

    /** Of all nodes together. */
    final DamageLog damage = new DamageLog();

    /** What the nodes have against founding a cluster. */
    final Map<Integer, String> objections = new ConcurrentHashMap<>();

    volatile int largestCall = Integer.MAX_VALUE;

    private final Path root;
    private final List<String> addresses;
    private final Map<Integer, TestNode> nodes = new ConcurrentHashMap<>();
    private final List<String> violations = new CopyOnWriteArrayList<>();
    private final List<String> committed = new ArrayList<>();
    private List<String> history = List.of();
    private Optional<ControlConfig.Tls> tls = Optional.empty();
    private volatile Set<Integer> cutOff = Set.of();

    TestCluster(Path root, int size) {
        this.root = root;
        this.addresses = new CopyOnWriteArrayList<>(
                Stream.generate(TestCluster::freeAddress).limit(size).toList());
    }

    /** Five running voters, with one record committed. */
    static TestCluster formed(Path root, int size) throws IOException {
        TestCluster cluster = new TestCluster(root, size);
        cluster.start(IntStream.range(0, size).toArray());
        assertThat(cluster.found(Duration.ofSeconds(60))).isEqualTo(NewCluster.Outcome.FOUNDED);
        cluster.commit("first");
        cluster.awaitVoters(0, 1, 2, 3, 4);
        return cluster;
    }

    static ConditionFactory await() {
        return Awaitility.await()
                .pollInSameThread()
                .dontCatchUncaughtExceptions()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(20))
                .atMost(Duration.ofSeconds(60));
    }

    NewCluster.Outcome found(Duration patience) throws IOException {
        try (var cluster = new NewCluster(addresses, tls)) {
            return cluster.found(patience);
        }
    }

    void scrub(int index) {
        nodes.get(index).log.scrub();
    }

    void useTls(Optional<ControlConfig.Tls> material) {
        tls = material;
    }

    void start(int... indexes) throws IOException {
        for (int i : indexes) {
            nodes.put(
                    i,
                    new TestNode(
                            onFatal -> new ControlConfig(
                                    "n" + i,
                                    folder(i),
                                    "127.0.0.1",
                                    address(i),
                                    List.copyOf(addresses.subList(0, 5)),
                                    tls,
                                    () -> Optional.ofNullable(objections.get(i)),
                                    damage,
                                    onFatal),
                            dialer -> (to, kind, body, timeout) -> {
                                if (cutOff.contains(i) != cutOff.contains(addresses.indexOf(to)))
                                    throw new IOException("the link is cut");
                                if (body.length > largestCall) throw new IOException("the call is too large");
                                return dialer.call(to, kind, body, timeout);
                            },
                            this::saw));
        }
    }

    /** At once, as far as the others can tell. */
    void kill(int... indexes) {
        cutOff(indexes);
        try (ExecutorService closers = Executors.newCachedThreadPool()) {
            for (int i : indexes) {
                TestNode node = nodes.remove(i);
                if (node.fatal.isDone()) violations.add("n" + i + " failed: " + node.fatal.join());
                closers.execute(node::close);
            }
        }
        cutOff();
    }

    /** Forgets a node that is expected to have stopped by itself, and returns why it did. */
    Throwable awaitFatal(int index) {
        await().until(node(index).fatal::isDone);
        try (TestNode node = nodes.remove(index)) {
            return node.fatal.join();
        }
    }

    void wipe(int... indexes) throws IOException {
        for (int i : indexes) FileUtils.deleteFully(folder(i));
    }

    /** Gives nodes that do not run new addresses. */
    void move(int... indexes) {
        for (int i : indexes) addresses.set(i, freeAddress());
    }

    /** Returns once that node would answer the operator. */
    void retire(int through, String name) {
        var saved = new AtomicBoolean();
        node(through).log.retire(name, () -> saved.set(true));
        await().untilTrue(saved);
    }

    void cutOff(int... indexes) {
        cutOff = IntStream.of(indexes).boxed().collect(Collectors.toSet());
    }

    void candidates(int... indexes) {
        var peers = new VoterCandidates(IntStream.of(indexes)
                .mapToObj(i -> new VoterCandidates.Candidate("n" + i, address(i), ""))
                .toList());
        nodes.values().forEach(node -> node.log.candidates(peers));
    }

    void commit(String text) {
        commit(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns once a leader has this record, and checks that it has exactly the earlier ones before it. */
    void commit(byte[] record) {
        await().until(() -> node(leader()).offer(record).get(60, TimeUnit.SECONDS));
        committed.add(Lines.line(record));
        assertThat(history()).isEqualTo(committed);
    }

    int leader() {
        return await().until(
                        () -> leaders().stream()
                                .filter(i -> !cutOff.contains(i))
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow();
    }

    List<Integer> leaders() {
        return nodes.entrySet().stream()
                .filter(node -> node.getValue().leads())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Until these nodes' running processes are exactly the committed voters, as each of them knows. */
    void awaitVoters(int... indexes) {
        await().untilAsserted(() -> {
            List<Report> reports = IntStream.of(indexes).mapToObj(this::report).toList();
            VoterSet voterSet = VoterSet.of(reports.stream().map(Report::self).toList());
            assertThat(reports).allSatisfy(report -> {
                assertThat(report.ledger().known().voterSet()).isEqualTo(voterSet);
                assertThat(report.holdings()).hasSize(1);
            });
        });
    }

    void awaitProblem(int index, String... parts) {
        await().untilAsserted(() -> assertThat(node(index).log.problem()).contains(parts));
    }

    Report report(int index) {
        Call probe = new Call(new Voter("test", "", 0), 0, List.of(), new Call.Probe());
        try {
            return Codec.of(Report.class)
                    .decode(call(index, Kind.VOTERS, Codec.of(Call.class).encode(probe)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    byte[] call(int index, Kind kind, byte[] body) throws IOException {
        try (PooledDialer dialer = new PooledDialer(Sockets.PLAIN)) {
            return dialer.call(address(index), kind, body, Duration.ofSeconds(60));
        }
    }

    TestNode node(int index) {
        return nodes.get(index);
    }

    Path folder(int index) {
        return root.resolve("n" + index);
    }

    String address(int index) {
        return addresses.get(index);
    }

    @Override
    public void close() {
        kill(nodes.keySet().stream().mapToInt(i -> i).toArray());
        assertThat(violations).isEmpty();
    }

    private synchronized List<String> history() {
        return history;
    }

    private synchronized void saw(List<String> lines) {
        int shared = Math.min(lines.size(), history.size());
        if (!lines.subList(0, shared).equals(history.subList(0, shared))) violations.add(lines + " forks " + history);
        if (lines.size() > shared) history = lines;
    }

    static String freeAddress() {
        while (true) {
            String address = "127.0.0.1:" + NEXT_PORT.incrementAndGet();
            try (var _ = new ControlPort("127.0.0.1", address, Sockets.PLAIN)) {
                return address;
            } catch (IOException taken) {
                // Try the next one.
            }
        }
    }
}
