package io.tidetable.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One client in the sense of P4: its epochs never go backward, and it sees its own acknowledged updates. A read of a key
 * that it has just updated waits for that epoch, and no other read waits. Cheap to make, and safe to share.
 *
 * <p>Each job has its own epochs, so a session has a position in each job.
 */
public interface Session {
    /** The job whose epochs {@link #sync} gives and {@link #advanceTo} takes. */
    JobId jobId();

    CompletableFuture<ReadResult> getAsync(RowKey key);

    /** The row has only these fields, in the table's order. Its owner sends no others. An unknown field is refused. */
    CompletableFuture<ReadResult> getAsync(RowKey key, List<String> fields);

    /** Rows of any tables of one job, all at one epoch. */
    CompletableFuture<MultiReadResult> getAllAsync(List<RowKey> keys);

    /** The same, with only these fields of each row. */
    CompletableFuture<MultiReadResult> getAllAsync(List<RowKey> keys, List<String> fields);

    /**
     * The same, for a caller that must bound its memory. The rows are asked for in growing groups, and each that is found
     * is shown to {@code arrived} with its place among the keys, on the client's thread. A row that is read again is shown
     * again. If {@code arrived} throws, the row is dropped and the read fails with that exception.
     */
    CompletableFuture<MultiReadResult> getAllAsync(List<RowKey> keys, ObjIntConsumer<Row> arrived);

    /** Up to 10,000 rows at one epoch, each with its own choice of fields. It waits for own updates even {@link #withOverlay}. */
    default CompletableFuture<RowSet> readAsync(ReadSet reads) {
        return readAsync(reads, null);
    }

    /** @param arrived told the place of each row that is found, on the client's thread. If it throws, the read fails with that exception. */
    CompletableFuture<RowSet> readAsync(ReadSet reads, @Nullable ObjIntConsumer<RowSet> arrived);

    /** As {@link #readAsync}, but a row that cannot be read has a {@link RowSet#failure}, and the others are still given. */
    CompletableFuture<RowSet> readEachAsync(ReadSet reads);

    /**
     * Watches up to {@link Watch#MAX_ROWS} rows of one job. Its reads are this session's, so to resume in another process, watch
     * through a session with this one's {@link #token}. Do not add to the set afterwards.
     */
    default Watch watch(ReadSet reads) {
        throw new UnsupportedOperationException("this implementation of Session has no watches");
    }

    /**
     * The changes of the fields of which the job keeps a history. It is one of this session's reads. Blocks.
     *
     * @throws RefusedException INVALID if the table has no history
     */
    default History history(RowKey key) {
        throw new UnsupportedOperationException("this implementation of Session has no histories");
    }

    /** As {@link #getAsOf(RowKey, long, List)}, with all the kept fields. */
    default ReadResult getAsOf(RowKey key, long timeMillis) {
        return getAsOf(key, timeMillis, List.of());
    }

    /**
     * Those kept fields as the last epoch up to that batch time left them, or no row if there was none then. The result's epoch is the
     * present one. Blocks.
     *
     * @throws RefusedException INVALID if the history does not reach back to that time, or the time is yet to come
     */
    default ReadResult getAsOf(RowKey key, long timeMillis, List<String> fields) {
        throw new UnsupportedOperationException("this implementation of Session has no histories");
    }

    /** Completes once the update is on three disks or, if it has conditions, has been applied. Fails with {@link RefusedException} or {@link OutcomeUnknownException}. */
    CompletableFuture<Saved> updateAsync(Update update);

    /** Moves this session to an epoch that holds everything that anyone had acknowledged before the call, and gives it. The next read in each other job first syncs there. */
    CompletableFuture<Long> syncAsync();

    /**
     * Moves this session to an epoch no older than any that anyone had read before the call, and gives it. Unlike
     * {@link #syncAsync}, it need not wait for the next epoch.
     */
    CompletableFuture<Long> catchUpAsync();

    default ReadResult get(String table, String key) {
        return get(RowKey.of(table, key));
    }

    ReadResult get(RowKey key);

    ReadResult get(RowKey key, List<String> fields);

    MultiReadResult getAll(List<RowKey> keys);

    MultiReadResult getAll(List<RowKey> keys, List<String> fields);

    RowSet read(ReadSet reads);

    Saved update(Update update);

    long sync();

    /**
     * One page of a query's answer. An ordered query is one of this session's reads. The first page of any other shows everything that
     * anyone had acknowledged for the table. Blocks.
     *
     * @throws RefusedException BUSY if too many queries scan at once; EPOCH_GONE if a cursor has gone unused for a minute, or a node has been lost
     */
    Listing query(Query query);

    /** As {@link Tidetable#readOutputAsync}, but one of this session's reads: it waits for the epoch of the session's own updates. */
    CompletableFuture<OutputPage> readOutputAsync(String output, OutputCursor cursor, int limit, Duration wait);

    /**
     * Makes later reads show this committed epoch or a newer one, such as the epoch that a producer was given. It must be an epoch
     * of this object's job. A session of main also takes the epoch of any events that the same client has sent. For another job's epoch,
     * go {@link #through} that job's client.
     */
    void advanceTo(long epoch);

    /** What this session has seen and done, as printable text without commas. It has a fixed size for each job. */
    String token();

    /**
     * Takes in what other sessions have seen and done: tokens, separated by commas, in any order.
     *
     * @throws RefusedException INVALID for a malformed token, OTHER_CLUSTER for a foreign one; nothing is then merged
     */
    void merge(String tokens);

    /** The same session, whose calls through this object have another deadline. */
    Session withTimeout(Duration timeout);

    /**
     * The same session, whose reads through this object do not wait for its own updates but lay them over the row. Such
     * a result says so, and is not a pure epoch. Updates known only from a token are still waited for.
     */
    Session withOverlay();

    /**
     * The same session, whose reads through this object also show every update that the account has had acknowledged, in
     * any process and with no token. Only a read of a row with such an update waits. Hot rows are read at their owners.
     */
    Session seeingUpdatesOf(String account);

    /**
     * As {@link #seeingUpdatesOf}, but an owner that is cut off answers too, marked stale, so that there are rows without a
     * quorum. Such an answer lacks any update that a successor of that owner has acknowledged to another session.
     */
    Session seeingUpdatesOrStale(String account);

    /**
     * The same session, for a server whose callers keep no token and may use other servers too. A read through this object ends only once
     * its epoch is {@linkplain Tidetable#whenRevealed revealed}, so no later read of any such session shows an earlier one. That seldom
     * takes time, since these reads get a new epoch only when all servers may pass it on. A node that is cut off refuses them.
     * A sync through this object covers its own job alone.
     */
    Session forPool();

    /**
     * The same session, whose calls through this object use another client of the same cluster. A server with a client on
     * each of its threads can so share one session between them. Through a named job's client, epochs are that job's.
     */
    Session through(Tidetable client);
}
