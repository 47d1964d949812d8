package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.Futures;
import io.tidetable.client.MultiReadResult;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Sends batches that each add 1 to every key, and reads all keys at once. So in every answer all sums are equal, and lie between
 * the number of batches that had been acknowledged and the number that had been sent.
 */
final class CheckedLoad implements AutoCloseable {
    static final List<String> KEYS =
            IntStream.range(0, 200).mapToObj(key -> "load-" + key).toList();

    private final Tidetable job;
    private final String table;
    private final String stream = "load-" + UUID.randomUUID();
    private final long before;
    private final AtomicLong sent = new AtomicLong();
    private final AtomicLong acknowledged = new AtomicLong();
    private final AtomicLong reads = new AtomicLong();
    private final List<String> staleOrRefused = new CopyOnWriteArrayList<>();
    private final Session session;
    private final List<CompletableFuture<Void>> threads = new ArrayList<>();
    private volatile boolean ending;

    CheckedLoad(Tidetable client, String table) {
        this.table = table;
        job = client.jobOf(table);
        session = job.session();
        session.sync();
        before = sumIn(table, read(table));
        for (Runnable work : List.<Runnable>of(this::send, this::check)) start(work);
    }

    /** Also reads a fed copy of the table, which must show whole epochs of it whenever it is fresh. */
    CheckedLoad checkingCopy(String copy) {
        start(() -> repeat(() -> {
            MultiReadResult answer = read(copy);
            if (!answer.stale()) assertThat(sumIn(copy, answer)).isLessThanOrEqualTo(before + sent.get());
        }));
        return this;
    }

    /** A process's first epochs run cold code, and may be late whatever the other jobs do. */
    CheckedLoad warmedUp() {
        awaitProgress();
        staleOrRefused.clear();
        return this;
    }

    List<String> staleOrRefused() {
        return List.copyOf(staleOrRefused);
    }

    /** What every key's sum must be, once this has been closed. */
    long sum() {
        return before + acknowledged.get();
    }

    void awaitProgress() {
        long batches = acknowledged.get();
        long answers = reads.get();
        await().atMost(Teams.PATIENCE)
                .until(() -> threads.stream().anyMatch(CompletableFuture::isDone)
                        || (acknowledged.get() > batches + 1 && reads.get() > answers));
        threads.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
    }

    @Override
    public void close() {
        ending = true;
        threads.forEach(thread ->
                thread.orTimeout(Teams.PATIENCE.toSeconds(), TimeUnit.SECONDS).join());
    }

    private void start(Runnable work) {
        threads.add(CompletableFuture.runAsync(work, Thread::startVirtualThread));
    }

    private void send() {
        while (!ending || sent.get() > acknowledged.get()) {
            long batch = acknowledged.get();
            sent.set(batch + 1);
            try {
                session.advanceTo(Futures.await(Teams.add(job, stream, batch * KEYS.size(), KEYS, 1))
                        .epoch());
                acknowledged.incrementAndGet();
            } catch (TidetableException _) {
                rest();
            }
        }
    }

    private void check() {
        repeat(() -> {
            long least = before + acknowledged.get();
            MultiReadResult answer = read(table);
            assertThat(sumIn(table, answer)).isBetween(least, before + sent.get());
            if (answer.stale()) staleOrRefused.add(Instant.now() + ": epoch " + answer.epoch() + " is stale");
            reads.incrementAndGet();
        });
    }

    private void repeat(Runnable read) {
        for (; !ending; rest()) {
            try {
                read.run();
            } catch (RefusedException e) {
                staleOrRefused.add(Instant.now() + ": " + e.getMessage());
            }
        }
    }

    private MultiReadResult read(String from) {
        return session.getAll(KEYS.stream().map(key -> RowKey.of(from, key)).toList());
    }

    private static long sumIn(String table, MultiReadResult answer) {
        Set<Long> sums = answer.rows().stream()
                .map(row -> row == null ? 0 : row.getLong("sum"))
                .collect(Collectors.toSet());
        assertThat(sums).as("the sums of %s at epoch %d", table, answer.epoch()).hasSize(1);
        return sums.iterator().next();
    }

    private static void rest() {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
    }
}
