package io.tidetable.client.internal.admin;

import io.tidetable.client.Admin;
import io.tidetable.client.Futures;
import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.client.Where;
import io.tidetable.client.internal.erasure.JointEraser;
import io.tidetable.client.internal.jobs.NodeNeeds;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.NodeCall;
import io.tidetable.client.internal.produce.SendCall;
import io.tidetable.client.internal.produce.StreamBatch;
import io.tidetable.client.internal.scan.PartStream;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Selection;
import io.tidetable.wire.Status;
import io.tidetable.wire.UsedKeys;
import io.tidetable.wire.backup.BackupPlace;
import io.tidetable.wire.backup.BackupTask;
import io.tidetable.wire.backup.TaskState;
import io.tidetable.wire.batch.BatchOptions;
import io.tidetable.wire.catalog.DroppedTables;
import io.tidetable.wire.jobs.JobChange;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.kind.TableKind;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Admin calls, which any node passes on to the controller. */
public final class ClientAdmin implements Admin {
    /** Every node loads a jar before the switch, which takes longer than other calls. */
    private static final Duration DEPLOY_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration START_WAIT = Duration.ofSeconds(15), START_POLL = Duration.ofMillis(200);
    private static final int MAX_TICKETS = 3;

    private final Tidetable client;
    private final Dispatcher dispatcher;
    private final Supplier<JointEraser> erasers;

    public ClientAdmin(Tidetable client, Dispatcher dispatcher, Supplier<JointEraser> erasers) {
        this.client = client;
        this.erasers = erasers;
        this.dispatcher = dispatcher;
    }

    @Override
    public void deploy(Deployment deployment) {
        checkSize(deployment.job());
        change(id -> new AdminRequest.Deploy(id, deployment), DEPLOY_TIMEOUT);
        awaitStarts();
    }

    @Override
    public List<String> awaitStarts() {
        long beganNanos = System.nanoTime();
        try {
            while (true) {
                List<String> open = job().openStarts();
                if (open.isEmpty() || System.nanoTime() - beganNanos > START_WAIT.toNanos()) return open;
                LockSupport.parkNanos(START_POLL.toNanos());
            }
        } catch (TidetableException e) {
            // The deploy has taken effect, and must not seem to have failed.
            return List.of("where the job's Kafka sources start may still be open: " + e.getMessage());
        }
    }

    static void checkSize(JobSpec job) {
        if (job.jar().length > Limits.JAR_BYTES)
            throw RefusedException.invalid(
                    "a job's jar takes at most " + Limits.JAR_BYTES + " bytes, not " + job.jar().length);
    }

    @Override
    public void rollBack(Collection<Duty> dropped) {
        switchBack(dropped, false);
        awaitStarts();
    }

    @Override
    public void undoRollBack(Collection<Duty> dropped) {
        switchBack(dropped, true);
        awaitStarts();
    }

    private void switchBack(Collection<Duty> dropped, boolean undo) {
        Reply.CurrentJob from = job(DEPLOY_TIMEOUT);
        // A job that crashes loses answers, so the outcome is settled here.
        for (int tries = 1; ; tries++) {
            try {
                change(id -> new AdminRequest.RollBack(id, from.version(), List.copyOf(dropped), undo), DEPLOY_TIMEOUT);
                return;
            } catch (RefusedException | OutcomeUnknownException e) {
                boolean refused = e instanceof RefusedException;
                if ((tries > 1 || !refused) && !job(DEPLOY_TIMEOUT).job().isLike(from.job())) return;
                if (refused || tries == MAX_TICKETS) throw e;
            }
        }
    }

    private Reply.CurrentJob job(Duration timeout) {
        var call = new NodeCall<>(dispatcher, Reply.CurrentJob.class, AdminRequest.GetJob::new);
        return dispatcher.await(() ->
                dispatcher.submit(call.taking(dispatcher.options().timeout().dividedBy(2)), timeout, false));
    }

    @Override
    public void setPaused(boolean paused) {
        change(id -> new AdminRequest.Pause(id, paused), DEPLOY_TIMEOUT);
    }

    @Override
    public void pauseWithUpdates() {
        change(id -> new AdminRequest.Pause(id, true, true), DEPLOY_TIMEOUT);
    }

    @Override
    public void claimNames(long job, JobNames names) {
        // Claims may arrive in any order, so they need no ticket.
        send(
                id -> new AdminRequest.ChangeJob(id, new JobChange.Claim(job, names)),
                dispatcher.options().timeout());
    }

    @Override
    public void restoreJob(JobSpec job, Catalog catalog) {
        change(id -> new AdminRequest.RestoreJob(id, job, catalog), DEPLOY_TIMEOUT);
    }

    @Override
    public Reply.CurrentJob job() {
        return job(dispatcher.options().timeout());
    }

    @Override
    public void drain(String node, boolean draining) {
        change(
                id -> new AdminRequest.Drain(id, node, draining),
                dispatcher.options().timeout());
    }

    @Override
    public CompletableFuture<Reply.Committed> restoreStream(Reply.StreamChecksums stream) {
        Reply.StreamOffset at = stream.position();
        var skip = new StreamBatch(
                at.source(), at.stream(), 0, at.nextOffset(), 0, new byte[0], at.state(), BatchOptions.PLAIN);
        return dispatcher.submit(new SendCall(dispatcher, skip) {
            @Override
            public Request request(long id) {
                return new Request.RestoreStream(
                        id, dispatcher.view().topology().cluster(), stream);
            }
        });
    }

    @Override
    public CompletableFuture<Reply.Keys> usedKeys(int partition, long after, long epoch, long position) {
        return askOwner(partition, Reply.Keys.class, id -> new Request.ScanKeys(id, partition, after, epoch, position));
    }

    @Override
    public CompletableFuture<?> restoreKeys(UsedKeys used) {
        return askOwner(used.partition(), Reply.Judged.class, id -> new Request.RestoreKeys(id, used));
    }

    @Override
    public long lastErasureEpoch() {
        return dispatcher
                .await(() ->
                        dispatcher.submit(new NodeCall<>(dispatcher, Reply.Erasures.class, Request.GetErasures::new)))
                .purgeEpoch();
    }

    @Override
    public TaskState runBackupTask(String node, long number, BackupPlace place, BackupTask task) {
        var call = new NodeCall<>(
                dispatcher, Reply.BackupTaskState.class, id -> new Request.RunBackupTask(id, number, place, task));
        return dispatcher
                .await(() -> dispatcher.submit(
                        call.onlyTo(node).taking(dispatcher.options().timeout())))
                .state();
    }

    @Override
    public void scanLeased(long scan, int table, List<Integer> partitions, Consumer<byte[]> pages) {
        dispatcher.view().topology().byOwner(Set.copyOf(partitions)::contains).forEach((owner, own) -> {
            var parts = new PartStream(
                    dispatcher, owner, new Request.Query.Pinned(scan), Selection.allOf(table, true), own, 0);
            while (parts.hasNext())
                pages.accept(parts.next(Request.Query.UNLIMITED).rows());
        });
    }

    private <T extends Reply> CompletableFuture<T> askOwner(
            int partition, Class<T> answer, LongFunction<Request> request) {
        return dispatcher.submit(new NodeCall<>(dispatcher, answer, request)
                .toOwnerOf(partition)
                .taking(dispatcher.options().timeout().dividedBy(2)));
    }

    @Override
    public void retire(String node) {
        // A node of release 0.9 checks only what main needs.
        Status status = dispatcher.await(client::status);
        if (status.jobs().size() > 1 && !status.controller().isEmpty() && NodeNeeds.isInUse(status, node))
            throw RefusedException.invalid(NodeNeeds.whyNotRetired(node));
        // A retirement needs no controller, and is the same however often and late it arrives.
        send(
                changing(id -> new AdminRequest.Retire(id, node)).withoutQuorum(),
                dispatcher.options().timeout());
    }

    @Override
    public void advanceErasures() {
        erasers.get().advanceAll();
    }

    @Override
    public long deleteRows(String table, List<Where> where, LongConsumer progress) {
        return new RowDeleter(dispatcher, table, where, progress).run();
    }

    @Override
    public long dropTable(String table, LongConsumer progress) {
        // An earlier call may have been cut short after its table had lost the name.
        List<String> earlier = remainsOf(table);
        long rows = free(earlier, progress);
        if (!earlier.isEmpty() && (Catalog.isReplaced(table) || !client.hasTable(table))) return rows;
        String name = client.table(table).name();
        // The name goes first. From then on no node takes a write to the rows, and no deploy can bring them back.
        change(id -> new AdminRequest.DropTable(id, name, false), DEPLOY_TIMEOUT);
        try {
            return rows
                    + free(
                            remainsOf(table).stream()
                                    .filter(each -> !earlier.contains(each))
                                    .toList(),
                            progress);
        } catch (RefusedException e) {
            throw new OutcomeUnknownException(
                    "table '" + table + "' has been dropped, but not all of its rows are freed, so run this again: "
                            + e.getMessage(),
                    null);
        }
    }

    private List<String> remainsOf(String table) {
        Futures.await(client.refresh());
        return DroppedTables.remainsOf(client.map().catalog(), table);
    }

    /** Empties dropped tables. Waiting records, the panes of windows and histories do not count as rows. */
    private long free(List<String> dropped, LongConsumer progress) {
        long rows = 0;
        for (String table : dropped) {
            if (TableKind.of(table) instanceof TableKind.Replaced was && Catalog.isBuiltIn(was.formerName()))
                deleteRows(table, List.of(), none -> {});
            else rows += deleteRows(table, List.of(), progress);
        }
        return rows;
    }

    @Override
    public void acceptReplay() {
        change(AdminRequest.AcceptReplay::new, dispatcher.options().timeout());
    }

    @Override
    public void acceptClock() {
        change(AdminRequest.AcceptClock::new, dispatcher.options().timeout());
    }

    @Override
    public void finalizeUpgrade() {
        change(AdminRequest.FinalizeUpgrade::new, dispatcher.options().timeout());
    }

    /** All tries share one ticket, so one that a link delivers late does nothing. */
    void change(LongFunction<AdminRequest> request, Duration timeout) {
        for (int tickets = 1; ; tickets++) {
            Reply.Ticket ticket = dispatcher.await(() -> dispatcher.submit(
                    new NodeCall<>(dispatcher, Reply.Ticket.class, Request.GetTicket::new), timeout, false));
            try {
                send(id -> new Request.Ticketed(request.apply(id), ticket.takeover(), ticket.number()), timeout);
                return;
            } catch (RefusedException e) {
                // Had any try been in doubt, this would be an unknown outcome, and no refusal.
                if (e.reason() != Refusal.EPOCH_GONE || tickets == MAX_TICKETS) throw e;
            }
        }
    }

    private void send(LongFunction<Request> request, Duration timeout) {
        send(changing(request), timeout);
    }

    private void send(NodeCall<Reply.Done> call, Duration timeout) {
        dispatcher.await(() -> dispatcher.submit(call.taking(timeout.dividedBy(2)), timeout, false));
    }

    private NodeCall<Reply.Done> changing(LongFunction<Request> request) {
        return new NodeCall<>(dispatcher, Reply.Done.class, request).writing();
    }
}
