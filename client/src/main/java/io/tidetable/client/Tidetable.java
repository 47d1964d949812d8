package io.tidetable.client;

import io.tidetable.client.internal.Client;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster: its connections and its map of who owns what. Safe to share between threads.
 *
 * <p>Calls that name a table or an output reach the job that has it. The other calls are about the job main, or about the job
 * whose client {@link #job} gave.
 *
 * <p>Futures complete on the client's network thread, so what is chained to them must not block. They fail with a
 * {@link TidetableException}, which the blocking calls throw.
 */
public interface Tidetable extends Operator {
    /** Returns once one of these {@code host:port} addresses has given the cluster's map. */
    static Tidetable connect(String... addresses) {
        return connect(ClientOptions.of(List.of(addresses)));
    }

    static Tidetable connect(ClientOptions options) {
        return Futures.await(connectAsync(options));
    }

    static CompletableFuture<Tidetable> connectAsync(ClientOptions options) {
        return Client.connect(options);
    }

    /** The job that this client's sources, snapshots, epochs and admin calls belong to. */
    JobId jobId();

    /**
     * The client of the job of that name. It is closed together with the client that connected. Blocks.
     *
     * <p>A batch belongs to the job whose source it was made for, and any other job refuses it. Once the connecting
     * client has sent events to a named job, or has read its output, {@code Session.advanceTo} cannot tell which job an
     * epoch belongs to, so the next read syncs. To avoid that wait, use the job's client and {@code Session.through}.
     */
    default Tidetable job(String name) {
        return Futures.await(jobAsync(name));
    }

    CompletableFuture<Tidetable> jobAsync(String name);

    /** As {@link #job}, for the job that has the table. Every job has its own {@code dead_letters}, so for those it is this client. */
    default Tidetable jobOf(String table) {
        return Futures.await(jobOfAsync(table));
    }

    CompletableFuture<Tidetable> jobOfAsync(String table);

    /** As {@link #jobOf}, if that job's client is connected and knows the table. Otherwise null. */
    @Nullable
    Tidetable connectedJobOf(String table);

    /** The client of main if that job reads the source, or else that of the only job which does. */
    CompletableFuture<Tidetable> jobOfSourceAsync(String source);

    /** Whether {@link #map} has the table, which is then this job's own. */
    boolean hasTable(String table);

    Jobs jobs();

    /** A session that has seen nothing yet. It costs no network traffic. */
    Session session();

    /**
     * A session that goes on from tokens, separated by commas.
     *
     * @throws RefusedException INVALID for a malformed token, OTHER_CLUSTER for a foreign one
     */
    default Session session(String tokens) {
        Session session = session();
        session.merge(tokens);
        return session;
    }

    /**
     * Makes up a key for {@link Update#withKey(String)} that is never applied twice, however late it is sent again. It suits every job's tables.
     * It lasts for 1,400 epochs from its making. On another job's table it counts as a {@link TimedKey}.
     */
    CompletableFuture<DatedKey> newKey();

    /**
     * Completes once no node gives an earlier epoch than that committed one, except marked stale. A server that waits for this
     * before it passes a read on keeps its callers' epochs from going backward, even if they have no token.
     * It fails with a {@link RefusedException} if this client is closed first, and the read must then not be passed on.
     */
    CompletableFuture<Void> whenEverywhere(long epoch);

    /** As {@link #whenEverywhere}, for the reads of {@link Session#forPool} alone. One silent node does not hold it up. */
    default CompletableFuture<Void> whenRevealed(long epoch) {
        return whenEverywhere(epoch);
    }

    /** The newest map that this client has seen, with the catalog. */
    Reply.ClusterMap map();

    /** Completes once {@link #map} has every deploy that had ended before this call. It fails while there is no quorum. */
    CompletableFuture<Void> refresh();

    /**
     * It blocks if {@link #map} lacks the table, to look in the other jobs. On the network thread it looks only in that map.
     *
     * @throws UnknownNameException if there is no such table
     */
    Schema table(String name);

    /**
     * The source that {@link #producer} sends to. It blocks if only a named job reads the source, but not on the network thread.
     *
     * @throws UnknownNameException if {@link #map} knows of no such source
     */
    Schema source(String name);

    /**
     * This job's source of that name, even if the job no longer reads it.
     *
     * @throws UnknownNameException if {@link #map} lacks it
     */
    Schema ownSource(String name);

    /** A producer of a fresh stream. */
    default Producer producer(String source) {
        return producer(ProducerOptions.of(source));
    }

    Producer producer(ProducerOptions options);

    /** Sends one batch, whose first event has that offset, through any node. Completes once it is committed. A batch for another job's source is refused. */
    default CompletableFuture<Reply.Committed> send(String stream, long offset, EventBatch batch) {
        return send(stream, offset, offset + batch.count(), batch);
    }

    /**
     * Sends one batch that covers offsets {@code from} up to {@code to}, which may be more than it has events. The batch
     * is copied before this returns. A gap, or a resend that differs, fails with {@link ConflictException},
     * and one that cannot be compared with {@link OverlapException}. Nothing of the batch is applied then. A batch without events may
     * not skip offsets of a stream that has an event at every offset.
     */
    default CompletableFuture<Reply.Committed> send(String stream, long from, long to, EventBatch batch) {
        return send(stream, from, to, batch, StreamState.NONE);
    }

    /**
     * As {@link #send(String, long, long, EventBatch)}, and sets the stream's state in the commit that takes the stream to
     * {@code to}. If another batch took those offsets first, the stream has that batch's state. The answer says which.
     */
    CompletableFuture<Reply.Committed> send(String stream, long from, long to, EventBatch batch, StreamState state);

    /** The stream's next offset; 0 for one that has never been sent. */
    default CompletableFuture<Long> position(String source, String stream) {
        return stream(source, stream).thenApply(Reply.StreamOffset::nextOffset);
    }

    /** The stream's next offset, and its state at that offset. */
    CompletableFuture<Reply.StreamOffset> stream(String source, String stream);

    /**
     * A page of at most {@code limit} rows that pass the filter. The first page shows everything acknowledged so far. Blocks.
     * It is much slower than a query, since every row comes to the client.
     *
     * @throws RefusedException EPOCH_GONE if the cursor has gone unused for a minute, or a node has been lost
     */
    Listing list(String table, Predicate<Listing.Entry> keep, int limit, long cursor);

    /**
     * Deletes these rows and the dead letters that name their keys, and has the cluster remove all earlier history from its
     * disks, which goes on after this returns. That writes all stored rows anew, so give many keys at once. It needs the
     * read, update and admin rights. It blocks, and is safe to call again after any failure.
     */
    Erasure erase(List<RowKey> rows);

    /** How far the erasure of that {@link Erasure#number} has got. It needs the admin right. Blocks. */
    Erasure.Progress erasure(long number);

    /**
     * Gives an erasure that {@linkplain Erasure.Progress#needsKeys needs its keys} the same rows again. If the rows name one of
     * its {@linkplain Erasure.Progress#undecided undecided} tables, it erases those rows too. It needs the rights of {@link #erase}. Blocks.
     */
    void resumeErasure(long number, List<RowKey> rows);

    /** Lets an erasure end although that {@linkplain Erasure.Progress#undecided undecided} table keeps its rows. It needs the admin right. Blocks. */
    default void spareInErasure(long number, String table) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks spareInErasure");
    }

    /**
     * At most {@code limit} committed records of an output. If there are none yet, it waits that long for one. A call that
     * fails has changed nothing, and can be made again with the same cursor.
     *
     * <p>The highest limit is 100,000.
     */
    OutputPage readOutput(String output, OutputCursor cursor, int limit, Duration wait);

    CompletableFuture<OutputPage> readOutputAsync(String output, OutputCursor cursor, int limit, Duration wait);

    /** Pins an epoch that holds everything acknowledged so far, for scans. Blocks. */
    Snapshot snapshot();

    /**
     * Runs the reader on a snapshot, and again on a newer one whenever the loss of a node cuts it off, five times at most. If it scans
     * a table that is not {@linkplain Snapshot#requireWhole whole}, it is run again until the table is, for up to a minute.
     */
    <T, E extends Exception> T withSnapshot(Snapshot.Reader<T, E> reader) throws E;

    /** {@link Producer#close Closes} the producers that are still open, so it waits for their events and throws if any may be lost. */
    @Override
    void close();

    /** Closes at once, and {@link Producer#abort aborts} the producers that are still open. */
    void abort();
}
