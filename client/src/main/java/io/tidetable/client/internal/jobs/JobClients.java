package io.tidetable.client.internal.jobs;

import io.tidetable.client.HomeNode;
import io.tidetable.client.JobId;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.client.UnknownNameException;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.JobRoute;
import io.tidetable.client.internal.net.MapCall;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.jobs.NamedJob;
import io.tidetable.wire.kind.SourceKind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The clients of a cluster's jobs. The one for main is given, and one for a named job connects when it is first needed, on the
 * same event loop. All are found through the directory in main's map. Safe to share between threads.
 */
public final class JobClients {
    private final Tidetable main;
    private final Dispatcher dispatcher;
    private final Function<JobRoute, CompletableFuture<Tidetable>> connect;
    private final Consumer<Tidetable> disconnect;
    private final Map<Long, CompletableFuture<Tidetable>> byNumber = new ConcurrentHashMap<>();
    private volatile boolean mixesEpochs;

    /** @param dispatcher main's */
    public JobClients(
            Tidetable main,
            Dispatcher dispatcher,
            Function<JobRoute, CompletableFuture<Tidetable>> connect,
            Consumer<Tidetable> disconnect) {
        this.disconnect = disconnect;
        this.main = main;
        this.dispatcher = dispatcher;
        this.connect = connect;
    }

    public Tidetable main() {
        return main;
    }

    public JobDirectory directory() {
        return main.map().jobs();
    }

    /** Call when the user is to get a named job's epochs, for events or from an output. */
    public void mixEpochs() {
        // A node's ports always know the job.
        mixesEpochs = dispatcher.options().home() == null;
    }

    /** Whether an epoch's number that the user gives to main may be another job's. */
    public boolean mixesEpochs() {
        return mixesEpochs;
    }

    /** It needs no quorum if the node that is asked knows the job. */
    public CompletableFuture<Tidetable> named(String name) {
        if (name.equals(JobDirectory.MAIN)) return CompletableFuture.completedFuture(main);
        return anyMap().thenCompose(done -> directory().named(name).isPresent() && !isBehindHome()
                        ? CompletableFuture.completedFuture(null)
                        : main.refresh())
                .thenCompose(done -> of(directory().named(name).orElseThrow(() -> unknownJob(name))));
    }

    public UnknownNameException unknownJob(String name) {
        return new UnknownNameException(
                "job",
                name,
                Stream.concat(
                                Stream.of(JobDirectory.MAIN),
                                directory().jobs().stream().map(NamedJob::name))
                        .toList());
    }

    /** Whether the client's own node knows of a newer version of main, which may have given up a table or a source. */
    private boolean lacksDeployOfMain() {
        HomeNode home = dispatcher.options().home();
        return home != null
                && home.catalogVersion().getAsInt() > main.map().catalog().version();
    }

    /** Fetches the map of main if the client's own node has a newer one. It needs no quorum. */
    public CompletableFuture<?> followHome() {
        return lacksDeployOfMain()
                ? dispatcher.submit(MapCall.any(dispatcher))
                : CompletableFuture.completedFuture(null);
    }

    /** The client of the job that has a table, which may be an output's log. The asker's own tables come first. */
    public CompletableFuture<Tidetable> ofTable(Tidetable asker, String table) {
        Optional<NamedJob> listed = listing(table);
        if (listed.isEmpty() || isBehindHome()) return byCurrentMaps(asker, table);
        return of(listed.get())
                .thenCompose(client -> client.hasTable(table)
                        ? CompletableFuture.completedFuture(client)
                        : byCurrentMaps(asker, table));
    }

    /** As {@link #ofTable}, if that needs no wait. Otherwise null. */
    public @Nullable Tidetable connectedTo(String table) {
        if (main.hasTable(table)) return lacksDeployOfMain() ? null : main;
        if (isBehindHome()) return null;
        CompletableFuture<Tidetable> client =
                listing(table).map(job -> byNumber.get(job.number())).orElse(null);
        return client != null
                        && client.isDone()
                        && !client.isCompletedExceptionally()
                        && client.join().hasTable(table)
                ? client.join()
                : null;
    }

    /** The client of main if that job reads the source, or else that of the only job that does. */
    public CompletableFuture<Tidetable> ofSource(String source) {
        return followHome().thenCompose(done -> readerOf(source));
    }

    /** Whether main does not read the source and a named job does, by the last map. A feed's source belongs to its follower alone. */
    public boolean isOnlyNamedJobs(String source) {
        return readersOf(source).stream().anyMatch(job -> !job.names().follows().contains(source))
                && !main.map().catalog().names().sources().contains(source);
    }

    private CompletableFuture<Tidetable> readerOf(String source) {
        if (main.map().catalog().names().sources().contains(source)) return CompletableFuture.completedFuture(main);
        if (SourceKind.of(source) instanceof SourceKind.Import imports) return main.jobOfAsync(imports.table());
        // Events that went to the wrong job could not be taken back, so the choice rests on a current map.
        boolean settled = isLevelWithHome() && readersOf(source).size() == 1;
        return (settled ? CompletableFuture.<Void>completedFuture(null) : main.refresh()).thenCompose(done -> {
            List<NamedJob> readers = readersOf(source);
            if (directory().jobs().isEmpty()
                    || main.map().catalog().names().sources().contains(source))
                return CompletableFuture.completedFuture(main);
            if (readers.size() > 1)
                throw RefusedException.invalid(
                        "the jobs " + readers.stream().map(NamedJob::name).toList() + " each have a source '" + source
                                + "': name the job");
            if (readers.size() == 1) return of(readers.get(0));
            if (main.map().catalog().sourceIndex(source) >= 0) return CompletableFuture.completedFuture(main);
            throw new UnknownNameException("source", source, everyJobs(JobNames::sources));
        });
    }

    /** It fails as unavailable while the job is starting. */
    public CompletableFuture<Tidetable> of(NamedJob job) {
        CompletableFuture<Tidetable> known = byNumber.get(job.number());
        if (known != null && !known.isCompletedExceptionally()) return known;
        if (!job.isStarting()) return connectTo(job);
        return main.refresh()
                .thenCompose(done -> connectTo(directory()
                        .numbered(job.number())
                        .filter(listed -> !listed.isStarting())
                        .orElseThrow(() ->
                                new RefusedException(Refusal.UNAVAILABLE, "job '" + job.name() + "' is starting"))));
    }

    /** Whether the client of any of the cluster's jobs passes the test. A job that is down matters only if no other passes. */
    public CompletableFuture<Boolean> anyMatch(Predicate<Tidetable> test) {
        if (test.test(main)) return CompletableFuture.completedFuture(true);
        var found = new CompletableFuture<Boolean>();
        var unused = main.refresh()
                .thenCompose(done -> CompletableFuture.allOf(directory().jobs().stream()
                        .map(job -> of(job).thenAccept(client -> {
                            if (test.test(client)) found.complete(true);
                        }))
                        .toArray(CompletableFuture<?>[]::new)))
                .whenComplete((done, failure) -> {
                    if (failure == null) found.complete(false);
                    else found.completeExceptionally(failure);
                });
        return found;
    }

    /** The clients of named jobs that have connected. */
    public List<Tidetable> connected() {
        return byNumber.values().stream()
                .filter(client -> client.isDone() && !client.isCompletedExceptionally())
                .map(CompletableFuture::join)
                .toList();
    }

    /** Call after main's dispatcher has been closed. */
    public synchronized void abort() {
        byNumber.keySet().forEach(this::drop);
    }

    /** The name may have gone to a new job. A client inside a node hears of that from the node. */
    private CompletableFuture<?> anyMap() {
        return dispatcher.view().isConnected() && dispatcher.options().home() != null
                ? CompletableFuture.completedFuture(null)
                : dispatcher.submit(MapCall.any(dispatcher));
    }

    /** A client inside a node learns of a removal from that node, and need not first fail to reach the job. */
    private boolean isBehindHome() {
        HomeNode home = dispatcher.options().home();
        return home != null && home.jobs().get().revision() > directory().revision();
    }

    private synchronized CompletableFuture<Tidetable> connectTo(NamedJob job) {
        if (dispatcher.closed()) return CompletableFuture.failedFuture(dispatcher.closedRefusal());
        dropRemoved();
        CompletableFuture<Tidetable> client = byNumber.get(job.number());
        if (client == null || client.isCompletedExceptionally()) {
            client = connect.apply(new JobRoute(
                    new JobId(job.number(), job.name()), job.portOffset(), dispatcher.view(), this::doubtDirectory));
            byNumber.put(job.number(), client);
        }
        return client;
    }

    private CompletableFuture<Tidetable> byCurrentMaps(Tidetable asker, String table) {
        return main.refresh().thenCompose(done -> {
            if (main.hasTable(table)) return CompletableFuture.completedFuture(main);
            Optional<NamedJob> listed = listing(table);
            if (listed.isEmpty() && asker.jobId().isMain()) throw unknown(table);
            return listed.map(this::of)
                    .orElse(CompletableFuture.completedFuture(asker))
                    .thenCompose(client -> client.refresh().thenApply(fresh -> {
                        if (!client.hasTable(table)) throw unknown(table);
                        return client;
                    }));
        });
    }

    private boolean isLevelWithHome() {
        HomeNode home = dispatcher.options().home();
        return home != null
                && !isBehindHome()
                && home.catalogVersion().getAsInt() == main.map().catalog().version();
    }

    private List<NamedJob> readersOf(String source) {
        return directory().jobs().stream()
                .filter(job -> job.names().sources().contains(source))
                .toList();
    }

    private Optional<NamedJob> listing(String table) {
        boolean isLog = Outputs.isLog(table);
        String name = isLog ? Outputs.nameOf(table) : table;
        for (NamedJob job : directory().jobs())
            if ((isLog ? job.names().outputs() : job.names().tables()).contains(name)) return Optional.of(job);
        return Optional.empty();
    }

    private UnknownNameException unknown(String table) {
        if (Outputs.isLog(table))
            return new UnknownNameException("output", Outputs.nameOf(table), everyJobs(JobNames::outputs));
        return new UnknownNameException(
                "table",
                table,
                Stream.concat(Stream.of(Catalog.DEAD_LETTERS), everyJobs(JobNames::tables).stream())
                        .toList());
    }

    private List<String> everyJobs(Function<JobNames, List<String>> kind) {
        return Stream.concat(
                        Stream.of(main.map().catalog().names()),
                        directory().jobs().stream().map(NamedJob::names))
                .flatMap(names -> kind.apply(names).stream())
                .distinct()
                .toList();
    }

    /** On the event loop. */
    private void doubtDirectory() {
        dropRemoved();
        dispatcher.wantMap(System.nanoTime());
    }

    private void dropRemoved() {
        byNumber.keySet().stream().filter(directory()::wasRemoved).forEach(this::drop);
    }

    private void drop(long number) {
        CompletableFuture<Tidetable> client = byNumber.remove(number);
        if (client != null) {
            var unused = client.thenAccept(disconnect);
        }
    }
}
