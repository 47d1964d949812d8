package io.tidetable.client;

import static io.tidetable.client.Futures.await;
import static org.assertj.core.api.Assertions.*;

import io.tidetable.wire.FieldType;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ReadTest {
    private static final RowKey A = FakeCluster.keyIn(0);
    private static final RowKey B = FakeCluster.keyIn(1);

    private final FakeCluster cluster = new FakeCluster();
    private final Tidetable client = cluster.connect();
    private final Session session = client.session();

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void onlyAReadOfAnUpdatedKeyNeedsTheStamp() throws Exception {
        assertThat(leastEpoch(session, A)).isZero();
        save(Update.of(A).add("count", 1), 12, 1);
        Session elsewhere = client.session(session.token());

        assertThat(leastEpoch(session, B)).isEqualTo(10);
        assertThat(leastEpoch(elsewhere, B)).isEqualTo(10);
        assertThat(leastEpoch(session, A)).isEqualTo(12);
        assertThat(leastEpoch(elsewhere, A)).isEqualTo(12);
        assertThat(leastEpoch(session, B)).isEqualTo(12);
        assertThat(leastEpoch(client.session(), A)).isZero();
    }

    @Test
    void aHotRowIsReadFromACopyWithTheSessionsEpochAndThenFromItsOwnerIfThatIsRefused() {
        List<Long> epochsOfCopies = new CopyOnWriteArrayList<>();
        cluster.script = got -> {
            if (got.reads(ReadOptions.Copy.BORROWED)) {
                epochsOfCopies.add(got.read().epoch());
                got.refuse(Refusal.NOT_OWNER);
            } else got.row(10, count(got.node()));
        };
        session.get(B);

        var reads = Stream.generate(() -> session.getAsync(B)).limit(100).toList();

        assertThat(reads).allMatch(read -> await(read).row().getLong("count") == 1);
        assertThat(epochsOfCopies).isNotEmpty().containsOnly(10L);
    }

    @Test
    void aHotRowIsReadFromItsOwnerIfItsBorrowerIsSilentAndTheMapStays() {
        List<Request> unanswered = new CopyOnWriteArrayList<>();
        cluster.script = got -> {
            if (got.reads(ReadOptions.Copy.BORROWED)) unanswered.add(got.request());
            else got.row(10, count(got.node()));
        };
        Session brief = session.withTimeout(Duration.ofSeconds(4));
        brief.get(B);

        var reads = Stream.generate(() -> brief.getAsync(B)).limit(100).toList();

        assertThat(reads).allMatch(read -> await(read).row().getLong("count") == 1);
        assertThat(unanswered).isNotEmpty();
    }

    @Test
    void aCallThatThrowsWhileCallsAreGatheredHoldsUpNoLaterOne() throws Exception {
        Semaphore thrown = new Semaphore(0);
        ClientOptions options = cluster.options().withGather(Duration.ofSeconds(1));
        var broken = new HomeNode(options.addresses().get(0), read -> {
            thrown.release();
            throw new IllegalStateException("scripted");
        });
        cluster.script = got -> got.row(10, count(1));
        try (Tidetable gathering = Tidetable.connect(options.withHome(broken))) {
            Session own = gathering.session();
            // The first stays under way, so the second is gathered.
            for (int i = 0; i < 2; i++) {
                var unused = own.getAsync(A);
                assertThat(thrown.tryAcquire(10, TimeUnit.SECONDS)).isTrue();
            }

            assertThat(own.getAsync(B).get(10, TimeUnit.SECONDS).epoch()).isEqualTo(10);
        }
    }

    @Test
    void anOverlayAppliesOnlyLaterUpdatesOnceEachInTheOwnersOrder() throws Exception {
        save(Update.of(A).add("count", 100), 11, 1);
        save(Update.of(A).add("count", 2).set("name", "new"), 12, 3);
        save(Update.of(A).add("count", 2).set("name", "new"), 12, 3);
        save(Update.of(A).add("count", 1).set("name", "old"), 12, 2);
        var reading = session.withOverlay().getAsync(A);
        var got = cluster.next();
        got.row(11, count(20));

        assertThat(got.read().epoch()).isLessThan(11);
        ReadResult result = await(reading);
        assertThat(result.overlaid()).isTrue();
        assertThat(result.row().getLong("count")).isEqualTo(23);
        assertThat(result.row().getString("name")).isEqualTo("new");
    }

    @Test
    void anOverlayDeletesAndLeavesOutAnOverflowAsANodeDoes() throws Exception {
        save(Update.of(A).delete(), 12, 1);
        cluster.script = got -> {
            if (got.request() instanceof Request.Read) got.row(10, count(-5));
            else got.reply(id -> new Reply.Saved(id, 12, id + 1, 0));
        };
        assertThat(session.withOverlay().get(A).row()).isNull();
        session.update(Update.of(A).add("count", Long.MAX_VALUE - 1));
        session.update(Update.of(A).add("count", 2));
        assertThat(session.withOverlay().get(A).row().getLong("count")).isEqualTo(Long.MAX_VALUE - 1);
    }

    @Test
    void aMultiReadAlignsOnOneEpochAndStartsAgainWhenItIsGone() {
        AtomicInteger exactReads = new AtomicInteger();
        cluster.script = got -> {
            long newest = 20 + got.node() + 5L * exactReads.get();
            if (!got.read().exact()) got.row(newest, count(newest));
            else if (exactReads.getAndIncrement() == 0) got.refuse(Refusal.EPOCH_GONE);
            else got.row(got.read().epoch(), count(got.read().epoch()));
        };
        MultiReadResult result = session.getAll(List.of(A, B));
        assertThat(result.epoch()).isEqualTo(26);
        assertThat(result.rows()).extracting(row -> row.getLong("count")).containsExactly(26L, 26L);
    }

    /** The owner that was behind has meanwhile got a later epoch, which is fresh. */
    @Test
    void aRowThatIsReadAgainAtAStaleEpochIsStaleToo() {
        cluster.script = got -> {
            boolean exact = got.read().exact();
            got.reply(id -> new Reply.Row(id, exact ? 21 : 20 + got.node(), !exact, 1, true, count(1)));
        };
        var reads = new ReadSet().add(Selection.all("t"), A.key()).add(Selection.all("t"), B.key());
        RowSet rows = Futures.await(session.readEachAsync(reads));

        assertThat(List.of(rows.stale(0), rows.stale(1))).containsOnly(true);
    }

    @Test
    void anIdleClientsSchemaFollowsADeploy() {
        Tidetable client = cluster.connect();
        cluster.catalog = FakeCluster.catalog(2, List.of(FakeCluster.ROW_FIELDS.get(1), FakeCluster.ROW_FIELDS.get(0)));

        long endNanos = System.nanoTime() + Duration.ofSeconds(10).toNanos();
        while (client.table("t").field("count") == 0 && System.nanoTime() - endNanos < 0)
            LockSupport.parkNanos(10_000_000);
        assertThat(client.table("t").field("count")).isOne();
    }

    @Test
    void aReadFollowsAMove() {
        cluster.move(2, 1);
        cluster.script = got -> {
            if (got.node() == 2) got.row(10, count(2));
            else got.refuse(Refusal.NOT_OWNER);
        };
        assertThat(session.get(A).row().getLong("count")).isEqualTo(2);
    }

    @Test
    void aPausedOwnerDoesNotHoldARead() {
        cluster.paused.add(0);
        cluster.move(2, 1);
        cluster.script = got -> got.row(10, count(got.node()));
        assertThat(session.get(A).row().getLong("count")).isEqualTo(2);
    }

    @Test
    @Timeout(30)
    void readsWithShortDeadlinesLeaveAPausedOwnerToo() {
        cluster.paused.add(0);
        cluster.move(2, 1);
        cluster.script = got -> got.row(10, count(got.node()));
        Session hasty = session.withTimeout(Duration.ofMillis(100));
        while (catchThrowable(() -> hasty.get(A)) != null)
            assertThat(Thread.interrupted()).isFalse();
        assertThat(session.get(A).row().getLong("count")).isEqualTo(2);
    }

    @Test
    @Timeout(30)
    void staleAnswersSendTheClientToLookForANewOwner() {
        cluster.move(2, 1);
        cluster.script = got -> got.reply(id -> new Reply.Row(id, 10, got.node() == 0, 1, true, count(got.node())));
        // A row that is read over and over would be asked of another node anyway.
        var rows = FakeCluster.keysIn(0).skip(1).iterator();
        while (session.get(rows.next()).stale())
            assertThat(Thread.interrupted()).isFalse();
        assertThat(session.get(A).row().getLong("count")).isEqualTo(2);
    }

    @Test
    void aRowOfANewerCatalogShowsItsNewFields() {
        cluster.catalog = FakeCluster.catalog(2, List.of(FakeCluster.field("fresh", FieldType.INTEGER, 0)));
        cluster.script = got -> got.reply(id -> new Reply.Row(id, 10, false, 2, true, count(4)));
        assertThat(session.get(A).row().getLong("fresh")).isEqualTo(4);
    }

    @Test
    void aSyncRaisesEveryRead() throws Exception {
        var synced = session.syncAsync();
        cluster.next().reply(id -> new Reply.AtEpoch(id, 40));
        await(synced);
        assertThat(leastEpoch(session, B)).isEqualTo(40);
    }

    @Test
    void callersThatWaitForEachAnswerAreNeverHeld() {
        cluster.script = got -> got.row(10, count(1));
        try (Tidetable gathering = Tidetable.connect(cluster.options().withGather(Duration.ofHours(1)))) {
            Session own = gathering.session();
            for (int i = 0; i < 20; i++) assertThat(own.getAsync(A)).succeedsWithin(Duration.ofSeconds(20));
        }
    }

    @Test
    void overlappingCallsAreNotHeldForANodeThatHasTime() throws Exception {
        cluster.asksToGather = false;
        try (Tidetable gathering = Tidetable.connect(cluster.options().withGather(Duration.ofHours(1)))) {
            Session own = gathering.session();
            var unanswered = own.getAsync(A);
            cluster.next();
            cluster.script = got -> got.row(10, count(1));
            assertThat(own.getAsync(A)).succeedsWithin(Duration.ofSeconds(20));
            assertThat(unanswered).isNotDone();
        }
    }

    @Test
    void overlappingCallsAreHeldUntilSomethingUrgentTakesThemAlong() throws Exception {
        try (Tidetable gathering = Tidetable.connect(cluster.options().withGather(Duration.ofHours(1)))) {
            Session own = gathering.session();
            var unanswered = own.getAsync(A);
            cluster.next();
            cluster.script = got -> got.row(10, count(1));
            var held = own.getAsync(A);
            assertThat(held).failsWithin(Duration.ofMillis(100)).withThrowableOfType(TimeoutException.class);
            own.get(A);
            assertThat(held).isCompleted();
            assertThat(unanswered).isNotDone();
        }
    }

    @Test
    void aSnapshotPinsEveryOwnerAgainIfItWasTooLateAndPassesOverEmptyPages() {
        cluster.epoch.set(30);
        AtomicLong epoch = new AtomicLong(20);
        cluster.script = got -> {
            if (got.request() instanceof Request.Sync) got.reply(id -> new Reply.AtEpoch(id, epoch.getAndIncrement()));
            else if (got.request() instanceof Request.GetEpochTime) got.reply(ReadTest::unmarked);
            else if (got.request() instanceof Request.Query scan) {
                long rank = ((Request.Query.FromRank) scan.order()).rank();
                byte[] found = rank == 1 ? new byte[] {1, (byte) got.node(), 1, 6} : new byte[0];
                got.reply(id -> new Reply.Parts(
                        id, List.of(new Reply.Part(found, rank == 2 ? Reply.Part.END : rank + 1)), false));
            } else if (((Request.Pin) got.request()).epoch() == 20 && got.node() == 1) got.refuse(Refusal.EPOCH_GONE);
            else got.reply(Reply.Done::new);
        };
        Map<Integer, Long> rows = new ConcurrentHashMap<>();
        try (Snapshot snapshot = client.snapshot()) {
            snapshot.scan("t", 2, page -> page.forEach((key, row) -> rows.put((int) key[0], row.getLong("count"))));
            assertThat(snapshot.epoch()).isEqualTo(21);
        }
        assertThat(rows).isEqualTo(Map.of(0, 3L, 1, 3L));
    }

    /** One node knows of epoch 21 already. Epoch 22 is aborted, so 23 may lack an update that was acknowledged before. */
    @Test
    void aSnapshotBehindABacklogTakesTheSecondEpochThatCommitsAfterIt() {
        cluster.epoch.set(30);
        NavigableSet<Long> committed = new TreeSet<>(List.of(20L, 21L, 23L, 24L, 25L));
        cluster.script = got -> {
            if (got.request() instanceof Request.Sync) got.refuse(Refusal.UNAVAILABLE);
            else if (got.request() instanceof Request.GetEpoch)
                got.reply(id -> new Reply.AtEpoch(id, got.node() == 1 ? 21 : 20));
            else if (got.request() instanceof Request.GetEpochTime) got.reply(ReadTest::unmarked);
            else if (got.request() instanceof Request.AwaitEpoch wait)
                got.reply(id -> new Reply.AtEpoch(id, committed.ceiling(wait.epoch())));
            else got.reply(Reply.Done::new);
        };
        try (Snapshot snapshot = client.snapshot()) {
            assertThat(snapshot.epoch()).isEqualTo(24);
        }
    }

    @Test
    void aReaderStartsAgainOnANewerSnapshotIfAPartitionMovesButNotForEver() {
        cluster.epoch.set(30);
        AtomicLong epoch = new AtomicLong(20);
        AtomicLong firstKept = new AtomicLong(22);
        cluster.script = got -> {
            if (got.request() instanceof Request.Sync) got.reply(id -> new Reply.AtEpoch(id, epoch.getAndIncrement()));
            else if (got.request() instanceof Request.GetEpochTime) got.reply(ReadTest::unmarked);
            else if (!(got.request() instanceof Request.Query)) got.reply(Reply.Done::new);
            else if (epoch.get() <= firstKept.get()) got.refuse(Refusal.NOT_OWNER);
            else got.reply(id -> new Reply.Parts(id, List.of(new Reply.Part(new byte[0], Reply.Part.END)), false));
        };
        Snapshot.Reader<Long, RuntimeException> reader = snapshot -> {
            snapshot.scan("t", 1, page -> {});
            return snapshot.epoch();
        };
        assertThat(client.withSnapshot(reader)).isEqualTo(22);
        firstKept.set(epoch.get() + 5);
        assertThatThrownBy(() -> client.withSnapshot(reader)).isInstanceOf(RefusedException.class);
    }

    private static Reply unmarked(long id) {
        return new Reply.EpochTime(id, 0, Integer.MAX_VALUE, List.of());
    }

    private long leastEpoch(Session reader, RowKey key) throws InterruptedException {
        var reading = reader.getAsync(key);
        var got = cluster.next();
        got.row(Math.max(10, got.read().epoch()), count(0));
        await(reading);
        return got.read().epoch();
    }

    private void save(Update update, long stamp, long position) throws InterruptedException {
        var saved = session.updateAsync(update);
        cluster.next().reply(id -> new Reply.Saved(id, stamp, position, 0));
        await(saved);
    }

    private static byte[] count(long value) {
        return Row.of(new Schema("t", 1, FakeCluster.ROW_FIELDS), List.of(value))
                .packed();
    }
}
