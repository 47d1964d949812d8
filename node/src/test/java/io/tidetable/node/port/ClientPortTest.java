package io.tidetable.node.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.net.auth.Accounts;
import io.tidetable.net.auth.AccountsFile;
import io.tidetable.net.auth.Right;
import io.tidetable.node.Station;
import io.tidetable.node.security.SecretsFolder;
import io.tidetable.node.security.Tls;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.frame.ReadFrames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ClientPortTest {

    private final Station.Setup setup = new Station.Setup();
    private final List<RawClient> clients = new ArrayList<>();
    private Station station;

    @TempDir
    Path folder;

    @AfterEach
    void closeAll() throws IOException {
        for (RawClient client : clients) client.close();
        station.close();
    }

    @Test
    void aClientIsToldOnceWhenGatheringBeginsAndOnceWhenItEnds() throws IOException {
        setup.node = (request, caller) -> caller.reply(new Reply.Done(request.id()));
        RawClient client = anonymous();
        for (boolean wanted : List.of(true, false)) {
            station.gathering.review(wanted ? 0 : 1, 1, 1_000_000_000);
            client.send(new Request.Sync(1, 0));
            assertThat(List.of(client.receive(), client.receive()))
                    .containsOnly(new Reply.Done(1), new Reply.Gather(0, wanted));
            client.send(new Request.Sync(2, 0));
            assertThat(client.receive()).isEqualTo(new Reply.Done(2));
        }
    }

    @Test
    void everyRequestGetsItsReplyFromWhicheverThread() throws IOException {
        setup.node = (request, caller) -> {
            Runnable reply = () -> caller.reply(new Reply.AtEpoch(request.id(), -request.id()));
            if (request.id() % 3 == 0) reply.run();
            else if (request.id() % 3 == 1) station.host.execute(reply);
            else Thread.startVirtualThread(reply);
        };
        RawClient client = anonymous();
        int count = 20_000;
        for (int id = 1; id <= count; id++) client.send(new Request.Sync(id, 0));
        Set<Reply> replies = new HashSet<>();
        for (int i = 0; i < count; i++) replies.add(client.receive());
        assertThat(replies).hasSize(count).allMatch(reply -> ((Reply.AtEpoch) reply).epoch() == -reply.id());
        assertThat(station.meters.scrape())
                .contains("tidetable_node_request_duration_seconds_count{kind=\"other\"} " + count + "\n");
    }

    @Test
    void readsKeepTheirOrderWhetherTheyAreAnsweredInABatchOrAlone() throws IOException {
        setup.reads = batch -> {
            batch.replies.begin(1, false, 1);
            for (int i = 0; i < batch.size(); i++) if (batch.requests.id(i) % 7 < 5) batch.answer(i, false, 0);
        };
        RawClient one = anonymous();
        RawClient other = anonymous();
        int count = 500;
        for (int id = 1; id <= count; id++) {
            one.send(read(id));
            other.send(read(count + id));
        }
        other.out.flush();
        for (int id = 1; id <= 2 * count; id++) {
            Reply reply = (id <= count ? one : other).receive();
            assertThat(reply.id()).isEqualTo(id);
            assertThat(reply).isInstanceOf(id % 7 < 5 ? Reply.Row.class : Reply.Done.class);
        }
        one.send(read(1));
        one.send(new Request.Sync(2, 0));
        assertThat(List.of(one.receive().id(), one.receive().id())).containsExactly(1L, 2L);
    }

    @Test
    void aReadThatThrowsEndsItsOwnConnectionAndHoldsUpNoOtherRead() throws IOException {
        setup.reads = _ -> {
            throw new IllegalStateException("in the batch");
        };
        setup.node = (request, caller) -> {
            if (request.id() == 13) throw new IllegalStateException("alone");
            caller.reply(new Reply.Done(request.id()));
        };
        RawClient unlucky = anonymous();
        RawClient other = anonymous();
        unlucky.send(read(13));
        unlucky.out.flush();

        assertThat(other.call(read(1))).isEqualTo(new Reply.Done(1));
        assertThat(unlucky.isHungUpOn()).isTrue();
        assertThat(other.call(read(2))).isEqualTo(new Reply.Done(2));
    }

    @Test
    void anAccountMayDoOnlyWhatItHasTheRightTo() throws IOException {
        Path file = folder.resolve("accounts");
        String reader = AccountsFile.add(file, "reader", Set.of(Right.READ));
        String writer = AccountsFile.add(file, "writer", Set.of(Right.UPDATE));
        String admin = AccountsFile.add(file, "root", Set.of(Right.ADMIN));
        setup.accounts = Accounts.load(file, true);

        assertRefused(anonymous().call(new AdminRequest.Retire(1, "n1")), Refusal.UNAUTHENTICATED, "credentials");
        assertRefused(connect().hello("root", reader), Refusal.UNAUTHENTICATED, "wrong secret");
        assertThat(clients.getLast().isHungUpOn()).isTrue();
        assertRefused(connect().call(new Request.GetMap(1)), Refusal.UNAUTHENTICATED, "hello");

        RawClient reading = connect();
        reading.hello("reader", reader);
        assertThat(reading.call(read(1))).isEqualTo(new Reply.Done(1));
        assertRefused(reading.call(update(2, 1)), Refusal.FORBIDDEN, "update right");
        assertRefused(reading.call(new AdminRequest.GetJob(3)), Refusal.FORBIDDEN, "admin right");

        RawClient writing = connect();
        writing.hello("writer", writer);
        assertRefused(writing.call(read(1)), Refusal.FORBIDDEN, "read right");

        RawClient administering = connect();
        administering.hello("root", admin);
        assertThat(administering.call(new AdminRequest.Retire(1, "n1"))).isEqualTo(new Reply.Done(1));
    }

    @Test
    void aNodeWithTlsTellsAPlainClientSo() throws Exception {
        SecretsFolder secrets = new SecretsFolder(folder.resolve("secrets"));
        secrets.create(List.of());
        setup.tls = Optional.of(Tls.load(secrets));
        assertRefused(connect().hello("", ""), Refusal.UNAUTHENTICATED, "TLS");
    }

    @Test
    void aNewerClientIsToldWhichFormatToUseAndIsThenServed() throws IOException {
        RawClient newer = connect();
        assertThat(newer.call(new Request.Hello(0, 99, "", "")))
                .isEqualTo(new Reply.OlderNode(0, Format.CURRENT.number()));
        assertThat(newer.receive()).isInstanceOf(Reply.Clock.class);
        assertThat(newer.call(read(1))).isEqualTo(new Reply.Done(1));
    }

    @ParameterizedTest
    @CsvSource({"4, V5", "5, V5", "6, V6"})
    void aClientFromBeforeTheLastReleaseCanReadItsRefusalAndIsHungUpOn(int wireVersion, Format format)
            throws IOException {
        RawClient old = connect();
        old.send(new Request.Hello(1, wireVersion, "", ""));

        assertRefused(
                Codec.of(Reply.class, format).decode(old.receiveFrame()),
                Refusal.INVALID,
                "no client older than 0.8.0: upgrade the client");
        assertThat(old.isHungUpOn()).isTrue();
    }

    @Test
    void aClientOfTheLastReleaseIsReadAndAnsweredInItsFormat() throws IOException {
        var committed = new Reply.Committed(2, 7, 1, List.of(), new StreamState(new byte[] {9}));
        setup.node = (_, caller) -> caller.reply(committed);
        RawClient released = connect();
        released.helloIn(Format.V7);

        assertThat(released.call(new Request.Produce(2, 0, 0, "s", 0, 1, 1, new byte[1])))
                .isEqualTo(committed);
    }

    @Test
    void aBadFrameWithATicketIsRefusedUnderItsRequestsId() throws IOException {
        RawClient client = anonymous();
        byte[] frame = Request.CODEC.encode(new Request.Ticketed(new AdminRequest.AcceptClock(7), 1, 1));
        client.sendFrame(Arrays.copyOf(frame, frame.length - 1));

        assertThat(client.receive()).isInstanceOf(Reply.Refused.class).returns(7L, Reply::id);
    }

    @Test
    void aBadFrameIsRefusedAndHarmsNoOtherRequest() throws IOException {
        RawClient client = anonymous();
        assertRefused(client.call(update(1, Limits.FRAME_BYTES)), Refusal.INVALID, "at most");
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 2_000; i++) {
            byte[] frame = Arrays.copyOf(Request.CODEC.encode(read(i)), random.nextInt(10, 60));
            frame[random.nextBoolean() ? random.nextInt(2) : frame.length - 1] ^= (byte) random.nextInt();
            client.sendFrame(frame);
            assertThat(client.receive()).isInstanceOfAny(Reply.Refused.class, Reply.Done.class);
        }
        assertThat(client.call(read(2))).isEqualTo(new Reply.Done(2));
    }

    @Test
    void pastALimitComesARefusal() throws IOException {
        Queue<Runnable> held = new ConcurrentLinkedQueue<>();
        setup.node = (request, caller) -> held.add(() -> caller.reply(new Reply.Done(request.id())));
        setup.limits = new ClientLimits(1, 1, 2, 1 << 20);
        RawClient client = anonymous();
        assertRefused(connect().hello("", ""), Refusal.BUSY, "limit of 1 connections");
        assertRefused(client.call(update(1, 4 << 20)), Refusal.BUSY, "large requests");

        client.send(read(2));
        client.send(read(3));
        assertRefused(client.call(read(4)), Refusal.BUSY, "in flight");
        held.remove().run();
        assertThat(client.receive()).isEqualTo(new Reply.Done(2));
        client.send(read(5));
        assertThat(client.call(read(6)).id()).isEqualTo(6);
        assertThat(held).hasSize(2);
    }

    @Test
    void aClientThatReadsNoRepliesIsPausedWhileOthersAreServed() throws IOException {
        AtomicInteger handled = new AtomicInteger();
        byte[] row = new byte[256 << 10];
        setup.node = (request, caller) -> {
            handled.incrementAndGet();
            caller.reply(new Reply.Row(request.id(), 1, false, 1, true, row));
        };
        RawClient lazy = anonymous();
        int count = 1_000;
        for (int id = 1; id <= count; id++) lazy.send(read(id));
        lazy.out.flush();
        await().until(() -> handled.get() > 0);

        RawClient other = anonymous();
        for (int id = 1; id <= 20; id++) assertThat(other.call(read(id)).id()).isEqualTo(id);
        assertThat(handled.get()).isLessThan(count / 4);
        for (int id = 1; id <= count; id++) assertThat(lazy.receive().id()).isEqualTo(id);
    }

    @Test
    void theReadsOfAClientThatIsPausedAgainAndAgainDoNotPileUp() throws IOException {
        AtomicInteger waiting = new AtomicInteger();
        AtomicInteger mostWaiting = new AtomicInteger();
        byte[] row = new byte[8 << 20];
        setup.reads = batch -> waiting.addAndGet(batch.size());
        setup.node = (request, caller) -> {
            mostWaiting.accumulateAndGet(waiting.getAndDecrement(), Math::max);
            caller.reply(new Reply.Row(request.id(), 1, false, 1, true, row));
        };
        RawClient slow = anonymous();
        for (int id = 1; id <= 1_000; id++) slow.send(read(id));
        for (int id = 1; id <= 30; id++) assertThat(slow.receive().id()).isEqualTo(id);
        assertThat(mostWaiting.get()).isLessThanOrEqualTo(2 * ReadFrames.CAPACITY);
    }

    @Test
    void rowsForReadsThatWaitedAreCopiedOnlyAsTheClientTakesThem() throws IOException {
        int count = 500;
        List<Runnable> waiting = new CopyOnWriteArrayList<>();
        AtomicInteger copied = new AtomicInteger();
        setup.node = (request, caller) -> waiting.add(() -> caller.whenRoom(() -> {
            copied.incrementAndGet();
            caller.reply(new Reply.Row(request.id(), 1, false, 1, true, new byte[1 << 20]));
        }));
        RawClient client = anonymous();
        for (int id = 1; id <= count; id++) client.send(read(id));
        client.out.flush();
        await().until(() -> waiting.size() == count);

        station.host.execute(() -> waiting.forEach(Runnable::run));

        for (int id = 1; id <= count; id++) {
            assertThat(client.receive().id()).isEqualTo(id);
            assertThat(copied.get()).as("rows copied, with those in the socket").isLessThan(id + 64);
        }
    }

    @Test
    void aClientThatLetsLateRepliesPileUpIsHungUpOn() throws IOException {
        byte[] page = new byte[1 << 20];
        setup.node = (request, caller) ->
                station.host.execute(() -> caller.reply(new Reply.Row(request.id(), 1, false, 1, true, page)));
        RawClient lazy = anonymous();
        for (int id = 1; id <= 100; id++) lazy.send(read(id));
        lazy.out.flush();
        await().until(() -> station.clients.connections() == 0);
        assertThat(anonymous().call(read(1))).isInstanceOf(Reply.Row.class);
    }

    @Test
    void theEndOfAnIncarnationClosesItsConnections() throws IOException {
        RawClient client = anonymous();
        station.restart(station.port());
        assertThat(client.isHungUpOn()).isTrue();
        assertThat(anonymous().call(read(1))).isEqualTo(new Reply.Done(1));
    }

    private RawClient connect() throws IOException {
        if (station == null) station = new Station(setup);
        clients.add(new RawClient(station.port()));
        return clients.getLast();
    }

    private RawClient anonymous() throws IOException {
        RawClient client = connect();
        assertThat(client.hello("", "")).isInstanceOf(Reply.Clock.class);
        return client;
    }

    private static Request read(long id) {
        return new Request.Read(id, 0, 1, new byte[] {1}, 0, false, 0);
    }

    private static Request update(long id, int bytes) {
        return new Request.Update(id, 0, 0, 0, 0, new byte[bytes]);
    }

    private static void assertRefused(Reply reply, Refusal reason, String words) {
        assertThat(reply).isInstanceOfSatisfying(Reply.Refused.class, refused -> {
            assertThat(refused.reason()).isEqualTo(reason);
            assertThat(refused.message()).contains(words);
        });
    }
}
