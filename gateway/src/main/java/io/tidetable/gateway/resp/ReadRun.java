package io.tidetable.gateway.resp;

import io.tidetable.client.JobId;
import io.tidetable.client.ReadSet;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowSet;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.limits.HeavyWork;
import io.tidetable.gateway.limits.HeldRows;
import io.tidetable.gateway.limits.ReadLoad;
import io.tidetable.gateway.limits.Upload;
import io.tidetable.gateway.pipeline.Clients;
import io.tidetable.gateway.request.Answer;
import io.tidetable.gateway.request.Call;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import io.tidetable.gateway.request.Stages;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Commands whose rows are read together, at one epoch, and whose replies are written as one. That is one command, or
 * those of a transaction, or the reads of single narrow rows that follow each other in a pipeline. Only in that last case
 * can one command fail without the others.
 */
final class ReadRun implements Call {
    /** Several runs of a long pipeline are then under way at once. */
    private static final int MAX_WEIGHT = GatewayLimits.IN_FLIGHT_PER_CONNECTION / 4;

    private final Connection connection;
    private final HeavyWork work;
    private final boolean isTransaction;
    private final Upload upload;
    private final ReadSet reads = new ReadSet();
    private final ReadLoad load;
    private RowQuery[] queries = new RowQuery[1];

    /** For each command, the place after its last row. */
    private int[] ends = new int[1];

    private int commands;

    /** Whether any of the commands does. */
    private boolean statesAge;

    ReadRun(Connection connection, HeavyWork work, boolean isTransaction, Upload upload) {
        this.connection = connection;
        this.work = work;
        this.isTransaction = isTransaction;
        this.upload = upload;
        load = new ReadLoad(connection.client(), reads);
    }

    /** Whether a read of one row may join the pipelined reads so far. */
    boolean takes(RowQuery query) {
        return (query.statesAge() == statesAge
                        || connection.hasCaughtUp(query.selection().table()))
                && load.weight() < MAX_WEIGHT
                && !load.mayBeWide()
                && load.isNarrow(query.selection())
                && isSameJobs(query.selection().table());
    }

    private boolean isSameJobs(String table) {
        String first = reads.selection(0).table();
        Tidetable client = connection.client();
        return table.equals(first)
                || (client != null && Objects.equals(client.connectedJobOf(table), client.connectedJobOf(first)));
    }

    /** Where the next command's rows go. */
    ReadSet reads() {
        return reads;
    }

    /** Adds the command whose rows have just been added. */
    void add(RowQuery query) {
        if (commands == queries.length) {
            queries = Arrays.copyOf(queries, Math.max(32, 4 * commands));
            ends = Arrays.copyOf(ends, queries.length);
        }
        queries[commands] = query;
        ends[commands++] = reads.size();
        statesAge |= query.statesAge();
        load.countNewReads();
    }

    boolean isEmpty() {
        return commands == 0;
    }

    @Override
    public int requests() {
        return isTransaction ? 1 : commands;
    }

    @Override
    public Footprint footprint() {
        return Footprint.ofReads(reads, load.weight());
    }

    @Override
    public Operation operation() {
        return Operation.READ;
    }

    @Override
    public boolean mayReadWideRows() {
        return load.mayBeWide();
    }

    @Override
    public void mustWait() {
        connection.noteCrowding();
    }

    @Override
    public CompletableFuture<Answer> start() {
        return Stages.then(connection.seatForReadsOf(reads.selection(0).table()), this::start);
    }

    private CompletableFuture<Answer> start(SharedSessions.Seat seat) {
        RespWriter out = connection.reply();
        return Stages.then(
                statesAge ? seat.forStaleReads(connection.wasCrowded()) : seat.forReads(connection.wasCrowded()),
                open -> work.holding(held ->
                        fetch(open.session(), held).thenCompose(rows -> answer(open.client(), rows, held, out))));
    }

    private CompletableFuture<RowSet> fetch(Session session, HeldRows held) {
        return requests() > 1 ? session.readEachAsync(reads) : session.readAsync(reads, held);
    }

    private CompletableFuture<Answer> answer(Tidetable client, RowSet rows, HeldRows held, RespWriter out) {
        if (requests() == 1 && !takesStale(0) && rows.anyStale(0, rows.size()))
            throw tooOld(rows).wrapped();
        boolean showsRows = false;
        for (int place = 0; !showsRows && place < rows.size(); place++) showsRows = isShown(rows, place);
        if (!showsRows) return CompletableFuture.completedFuture(write(rows, out));
        JobId job = Clients.jobThatAnswered(client, reads.selection(0).table()).jobId();
        return work.format(held, () -> new Answer.AtEpoch(job, rows.epoch(), rows.sizeBytes(), write(rows, out)));
    }

    private RespWriter write(RowSet rows, RespWriter out) {
        out.reserve(queries[0].likelyBytes(rows));
        if (isTransaction) out.array(commands);
        Failure stale = rows.anyStale(0, rows.size()) ? tooOld(rows) : null;
        for (int command = 0, from = 0; command < commands; from = ends[command++]) {
            RefusedException refusal = rows.failure(from);
            try {
                if (refusal != null) out.failPart(Failure.of(refusal, Operation.READ));
                else if (stale != null && rows.stale(from) && !takesStale(from)) out.failPart(stale);
                else queries[command].write(rows, from, ends[command], out);
            } catch (Failure failure) {
                if (isTransaction) throw failure;
                out.failPart(failure);
            }
        }
        return out;
    }

    private boolean isShown(RowSet rows, int place) {
        return rows.failure(place) == null && (!rows.stale(place) || takesStale(place));
    }

    /** Pipelined commands have one row each, and each speaks for itself. */
    private boolean takesStale(int place) {
        return requests() == 1 ? statesAge : queries[place].statesAge();
    }

    private static Failure tooOld(RowSet rows) {
        return Failure.Kind.STALE.because("epoch " + rows.epoch()
                + " may be more than two intervals old; try again, or take it with TT.GET or the field _epoch");
    }

    @Override
    public Answer failed(Failure failure) {
        var out = new RespWriter(false);
        for (int i = 0; i < requests(); i++) out.error(failure);
        return out;
    }

    @Override
    public void release() {
        upload.release();
    }
}
