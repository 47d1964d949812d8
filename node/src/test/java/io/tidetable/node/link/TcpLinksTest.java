package io.tidetable.node.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.ToExecutor.Shuffle;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.node.Station;
import io.tidetable.node.security.ClusterSecret;
import io.tidetable.node.security.SecretsFolder;
import io.tidetable.node.security.Tls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TcpLinksTest {
    @TempDir
    Path folder;

    private final Deque<AutoCloseable> opened = new ArrayDeque<>();

    @AfterEach
    void closeAll() throws Exception {
        while (!opened.isEmpty()) opened.pop().close();
    }

    @Test
    void peersConnectWhileClientsTakeAllOfTheirThreadsTime() throws Exception {
        Station sender = station(new Station.Setup());
        Station receiver = station(new Station.Setup());
        CompletableFuture<Void> release = receiver.occupyClientLoop();
        opened.push(() -> release.complete(null));

        sender.links.send(receiver.self, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 0, 10));

        await().until(() -> !receiver.received.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversOnceAndInOrderHoweverOftenConnectionsBreak(boolean tls) throws Exception {
        Station.Setup setup = tls ? withTls("cluster") : new Station.Setup();
        Station sender = station(setup);
        Station receiver = station(setup);
        FaultyProxy proxy = inFrontOf(receiver);
        SplittableRandom lives = new SplittableRandom(1);
        // Some die within the handshake, and the large messages outlast any of them.
        proxy.breakAfter(() -> lives.nextLong(1L << lives.nextInt(6, 22)) + 1);
        int perTrafficClass = 400;
        for (int i = 0; i < perTrafficClass; i++)
            for (TrafficClass trafficClass : TrafficClass.values())
                sender.links.send(receiver.self, trafficClass, message(trafficClass, i, size(i)));

        int[] next = new int[TrafficClass.values().length];
        for (int i = 0; i < perTrafficClass * next.length; i++) {
            Station.Received got = receiver.received.take();
            Shuffle shuffle = (Shuffle) got.envelope().message();
            int number = next[shuffle.round()]++;
            assertThat(got.from()).isEqualTo(sender.self);
            assertThat(shuffle.epoch()).isEqualTo(number);
            assertThat(Arrays.equals(shuffle.records(), payload(number, size(number))))
                    .isTrue();
        }
        await().until(() -> sender.links.stalledNanos(receiver.self) == 0);
        assertThat(receiver.received).isEmpty();
        assertThat(proxy.connections()).isGreaterThan(50);
        assertThat(sender.links.gone(receiver.self)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bothDirectionsSurviveBreaksThatBothEndsRushToMend(boolean tls) throws Exception {
        Station.Setup setup = tls ? withTls("cluster") : new Station.Setup();
        List<Station> ends = List.of(station(setup), station(setup));
        for (int end = 0; end < 2; end++) {
            SplittableRandom lives = new SplittableRandom(end);
            inFrontOf(ends.get(end)).breakAfter(() -> lives.nextLong(1L << lives.nextInt(6, 22)) + 1);
        }
        for (int i = 0; i < 400; i++)
            for (int end = 0; end < 2; end++)
                ends.get(end)
                        .links
                        .send(ends.get(1 - end).self, TrafficClass.EPOCH, message(TrafficClass.EPOCH, i, size(i)));

        for (int end = 0; end < 2; end++) {
            for (int i = 0; i < 400; i++)
                assertThat(Arrays.equals(take(ends.get(end)).records(), payload(i, size(i))))
                        .isTrue();
        }
        assertThat(ends).allSatisfy(end -> assertThat(end.received).isEmpty());
    }

    @Test
    void answersGoBackOverTheSameConnection() throws Exception {
        Station asker = station(new Station.Setup());
        Station answerer = station(new Station.Setup());
        FaultyProxy toAsker = inFrontOf(asker);
        for (int i = 0; i < 20; i++) {
            asker.links.send(answerer.self, TrafficClass.PROMPT, message(TrafficClass.PROMPT, i, 10));
            answerer.links.send(
                    answerer.received.take().from(), TrafficClass.PROMPT, message(TrafficClass.PROMPT, i, 10));
            assertThat(take(asker).epoch()).isEqualTo(i);
        }
        assertThat(toAsker.connections()).isZero();
    }

    @Test
    void aFlushSendsPromptMessagesWhileTheProtocolThreadIsStillBusyAndNoneTwice() throws Exception {
        Station sender = station(new Station.Setup());
        Station receiver = station(new Station.Setup());
        sender.links.send(receiver.self, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 0, 10));
        assertThat(take(receiver).epoch()).isEqualTo(0);

        var release = new CompletableFuture<Void>();
        opened.push(() -> release.complete(null));
        sender.host.execute(() -> {
            sender.links.send(receiver.self, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 1, 10));
            sender.links.flush();
            release.join();
            sender.links.send(receiver.self, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 2, 10));
        });
        assertThat(take(receiver).epoch()).isEqualTo(1);
        release.complete(null);
        assertThat(take(receiver).epoch()).isEqualTo(2);
    }

    @Test
    void aPulseArrivesWhileTheProtocolThreadIsBusy() throws Exception {
        Station sender = station(new Station.Setup());
        Station receiver = station(new Station.Setup());
        sender.links.send(receiver.self, TrafficClass.EPOCH, message(TrafficClass.EPOCH, 0, 10));
        assertThat(take(receiver).epoch()).isEqualTo(0);
        var release = new CompletableFuture<Void>();
        opened.push(() -> release.complete(null));
        receiver.host.execute(release::join);

        sender.links.send(receiver.self, TrafficClass.EPOCH, message(TrafficClass.EPOCH, 1, 10));
        sender.links.send(receiver.self, TrafficClass.EPOCH, new Envelope(0, new ToMember.Pulse()));

        assertThat(receiver.received.take().envelope().message()).isEqualTo(new ToMember.Pulse());
    }

    @Test
    void preparingAPeerConnectsBothTrafficClassesOfAnEpoch() throws Exception {
        Station sender = station(new Station.Setup());
        Station receiver = station(new Station.Setup());
        FaultyProxy proxy = inFrontOf(receiver);
        sender.links.prepare(receiver.self);
        await().until(() -> proxy.connections() >= 2);

        sender.links.send(receiver.self, TrafficClass.EPOCH, message(TrafficClass.EPOCH, 7, 10));
        assertThat(take(receiver).epoch()).isEqualTo(7);
    }

    @Test
    void carriesAMessageOf256Megabytes() throws Exception {
        Station sender = station(new Station.Setup());
        Station receiver = station(new Station.Setup());
        Envelope sent = message(TrafficClass.BULK, 1, 256 << 20);
        sender.links.send(receiver.self, TrafficClass.BULK, sent);
        assertThat(Arrays.equals(take(receiver).records(), ((Shuffle) sent.message()).records()))
                .isTrue();
    }

    @Test
    void aSilentLinkCountsAsStalledAndGoesOnOverANewConnection() throws Exception {
        Station sender = station(new Station.Setup());
        Station receiver = station(new Station.Setup());
        FaultyProxy proxy = inFrontOf(receiver);
        sender.links.send(receiver.self, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 0, 10));
        assertThat(take(receiver).epoch()).isEqualTo(0);

        proxy.silence();
        sender.links.send(receiver.self, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 1, 10));
        await().until(() -> sender.links.stalledNanos(receiver.self) > TimeUnit.SECONDS.toNanos(1));
        assertThat(sender.links.gone(receiver.self)).isFalse();
        proxy.heal();

        assertThat(take(receiver).epoch()).isEqualTo(1);
        await().until(() -> sender.links.stalledNanos(receiver.self) == 0);
        assertThat(receiver.received).isEmpty();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aPeerWhoseMachineTakesAllBytesIsDialledAgainOnlyAfterTwoSeconds() throws Exception {
        Station sender = station(new Station.Setup());
        Station receiver = station(new Station.Setup());
        FaultyProxy proxy = inFrontOf(receiver);
        sender.links.send(receiver.self, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 0, 10));
        take(receiver);
        int before = proxy.connections();

        proxy.silence();
        sender.links.send(receiver.self, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 1, 10));
        await().until(() -> proxy.connections() > before);

        assertThat(sender.links.stalledNanos(receiver.self)).isGreaterThanOrEqualTo(TimeUnit.SECONDS.toNanos(2));
    }

    @Test
    void aBusyProtocolThreadPausesTheLinkAndLosesNothing() throws Exception {
        Station sender = station(new Station.Setup());
        Station receiver = station(new Station.Setup());
        CompletableFuture<Void> busy = new CompletableFuture<>();
        receiver.host.execute(busy::join);
        for (int i = 0; i < 80; i++)
            sender.links.send(receiver.self, TrafficClass.EPOCH, message(TrafficClass.EPOCH, i, 1 << 20));
        await().until(() -> sender.links.stalledNanos(receiver.self) > TimeUnit.SECONDS.toNanos(1));
        busy.complete(null);
        for (int i = 0; i < 80; i++) assertThat(take(receiver).epoch()).isEqualTo(i);
    }

    @Test
    void aNewIncarnationGetsNothingMeantForTheOldOne() throws Exception {
        Station sender = station(new Station.Setup());
        Station receiver = station(new Station.Setup());
        Peer old = receiver.self;
        sender.links.send(old, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 0, 10));
        take(receiver);
        receiver.restart(receiver.port());
        await().until(() -> sender.links.gone(old));

        sender.links.send(old, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 1, 10));
        await().until(() -> sender.links.stalledNanos(old) > 0);
        sender.links.send(receiver.self, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 2, 10));
        assertThat(take(receiver).epoch()).isEqualTo(2);
        assertThat(sender.links.gone(receiver.self)).isFalse();

        sender.links.forget(old);
        sender.links.send(old, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 3, 10));
        assertThat(sender.links.stalledNanos(old)).isZero();
    }

    @Test
    void anIdleLinkNoticesThatItsPeerHasDied() throws Exception {
        Station watcher = station(new Station.Setup());
        Peer peer;
        try (Station watched = new Station(new Station.Setup())) {
            peer = watched.self;
            watcher.links.send(peer, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 0, 10));
            take(watched);
            assertThat(watcher.links.gone(peer)).isFalse();
        }
        await().until(() -> watcher.links.gone(peer));
    }

    @Test
    void discoveryMessagesReachWhoeverListensAndShareAConnection() throws Exception {
        Station sender = station(new Station.Setup());
        Station receiver = station(new Station.Setup());
        FaultyProxy proxy = inFrontOf(receiver);
        for (int i = 0; i < 20; i++) {
            sender.links.sendDiscovery(receiver.self.address(), message(TrafficClass.PROMPT, i, 10));
            assertThat(take(receiver).epoch()).isEqualTo(i);
        }
        assertThat(proxy.connections()).isLessThan(10);

        receiver.restart(proxy.port());
        await().until(() -> {
            sender.links.sendDiscovery(receiver.self.address(), message(TrafficClass.PROMPT, 0, 10));
            return !receiver.received.isEmpty();
        });
        sender.links.sendDiscovery(sender.self.address(), message(TrafficClass.PROMPT, 7, 10));
        assertThat(take(sender).epoch()).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(strings = {"secret", "authority", "plain"})
    void aNodeOfAnotherClusterIsNotHeard(String difference) throws Exception {
        Station.Setup own = withTls("own");
        Station.Setup foreign = difference.equals("authority") ? withTls("foreign") : new Station.Setup();
        if (difference.equals("secret")) {
            foreign.tls = own.tls;
            foreign.secret = new ClusterSecret(payload(1, 32));
        }
        Station stranger = station(foreign);
        Station receiver = station(own);
        FaultyProxy proxy = inFrontOf(receiver);
        stranger.links.send(receiver.self, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 0, 10));
        stranger.links.sendDiscovery(receiver.self.address(), message(TrafficClass.PROMPT, 0, 10));
        await().until(() -> proxy.connections() > 6);

        station(own).links.send(receiver.self, TrafficClass.PROMPT, message(TrafficClass.PROMPT, 1, 10));
        assertThat(take(receiver).epoch()).isEqualTo(1);
    }

    private Station.Setup withTls(String cluster) throws Exception {
        SecretsFolder secrets = new SecretsFolder(folder.resolve(cluster));
        secrets.create(List.of());
        Station.Setup setup = new Station.Setup();
        setup.tls = Optional.of(Tls.load(secrets));
        return setup;
    }

    private Station station(Station.Setup setup) throws IOException {
        Station station = new Station(setup);
        opened.push(station);
        return station;
    }

    private FaultyProxy inFrontOf(Station station) throws IOException {
        FaultyProxy proxy = new FaultyProxy(station.port());
        opened.push(proxy);
        station.restart(proxy.port());
        return proxy;
    }

    private static Shuffle take(Station station) throws InterruptedException {
        return (Shuffle) station.received.take().envelope().message();
    }

    private static int size(int number) {
        return number % 200 == 100 ? 9 << 20 : number * 7919 % 20_000;
    }

    private static Envelope message(TrafficClass trafficClass, int number, int size) {
        return new Envelope(0, new Shuffle(number, trafficClass.ordinal(), payload(number, size), List.of()));
    }

    private static byte[] payload(int seed, int size) {
        byte[] bytes = new byte[size];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }
}
