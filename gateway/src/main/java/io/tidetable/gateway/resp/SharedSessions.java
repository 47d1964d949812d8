package io.tidetable.gateway.resp;

import io.netty.channel.EventLoop;
import io.tidetable.client.Futures;
import io.tidetable.client.JobId;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.pipeline.Clients;
import io.tidetable.gateway.pipeline.Login;
import io.tidetable.gateway.request.Failure;
import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Right;
import io.tidetable.wire.jobs.NamedJob;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes all connections of one account and client name one client, since stock clients spread their calls over a pool.
 * A session goes with its last connection, which loses nothing: the next one starts by catching up.
 */
final class SharedSessions {
    /** Catching up takes two intervals, unless epochs are late. */
    private static final int CATCH_UP_INTERVALS = 3;

    private record Name(String account, String clientName) {}

    /** The session, as it runs on the client of one connection's thread. */
    record Open(Tidetable client, Session session) {}

    private static final class Shared {
        int connections;

        @Nullable
        Session session;
    }

    private final Clients clients;
    private final Map<Name, Shared> byName = new HashMap<>();

    SharedSessions(Clients clients) {
        this.clients = clients;
    }

    synchronized Seat join(Login login, String clientName, EventLoop loop) {
        Name name = new Name(login.account().name(), clientName);
        Shared shared = byName.computeIfAbsent(name, _ -> new Shared());
        shared.connections++;
        return new Seat(name, shared, login, loop, () -> clients.of(login, loop));
    }

    private synchronized Open open(Shared shared, Tidetable client, Account account) {
        if (shared.session == null)
            shared.session =
                    client.session().withTimeout(GatewayLimits.DEADLINE).forPool();
        Session session = shared.session.through(client);
        // The pool may have connections to other nodes too, whose updates only each row's owner knows of.
        return new Open(client, account.maySomewhere(Right.UPDATE) ? session.seeingUpdatesOf(account.name()) : session);
    }

    private static CompletableFuture<Open> orUnavailable(CompletableFuture<Long> newestEpoch, Open open) {
        return newestEpoch.handle((_, error) -> {
            if (error == null) return open;
            throw Failure.Kind.UNAVAILABLE.because(
                    "a new connection's first read waits for the newest epoch, and none came: "
                            + Futures.cause(error).getMessage());
        });
    }

    private synchronized void leave(Name name, Shared shared) {
        if (--shared.connections == 0) byName.remove(name);
    }

    /** One connection's part in a session. Belongs to that connection's thread. */
    final class Seat {
        private final Name name;
        private final Shared shared;
        private final Login login;
        private final EventLoop loop;
        private final Supplier<CompletableFuture<Tidetable>> connect;
        private final Map<JobId, Seat> inNamedJobs = new HashMap<>();
        private @Nullable CompletableFuture<Open> opened;
        private @Nullable CompletableFuture<Open> waited;
        private @Nullable CompletableFuture<Open> triedNamedJobs;
        private final Attempts<Open> caughtUp =
                new Attempts<>(() -> forUpdates().thenCompose(this::catchUp));
        private final Attempts<Open> polled = new Attempts<>(() -> forAnyEpoch().thenCompose(this::poll));

        private Seat(
                Name name, Shared shared, Login login, EventLoop loop, Supplier<CompletableFuture<Tidetable>> connect) {
            this.connect = connect;
            this.name = name;
            this.shared = shared;
            this.login = login;
            this.loop = loop;
        }

        Login login() {
            return login;
        }

        /** Null while it is connecting. */
        @Nullable
        Tidetable client() {
            return opened != null && opened.state() == Future.State.SUCCESS
                    ? opened.resultNow().client()
                    : null;
        }

        /** A connection catches up in each job by itself, so that no job waits for another. */
        CompletableFuture<Seat> inJobOf(String table) {
            Tidetable main = client();
            if (main != null && main.equals(main.connectedJobOf(table))) return CompletableFuture.completedFuture(this);
            return forUpdates()
                    .thenCompose(open -> open.client().jobOfAsync(table).thenApply(job -> in(job, open)));
        }

        private Seat in(Tidetable job, Open main) {
            if (job.jobId().isMain()) return this;
            inNamedJobs.keySet().removeIf(known -> main.client().map().jobs().wasRemoved(known.number()));
            return inNamedJobs.computeIfAbsent(
                    job.jobId(),
                    _ -> new Seat(name, shared, login, loop, () -> CompletableFuture.completedFuture(job)));
        }

        /** Only the connection's first call waits for that, and only for a few intervals, since a job may be down. */
        CompletableFuture<?> catchUpInNamedJobs() {
            return forUpdates()
                    .thenCompose(main -> clients.followJobs(main.client()).thenCompose(_ -> {
                        CompletableFuture<?> all = CompletableFuture.allOf(usableJobs(main)
                                .map(job -> main.client()
                                        .jobAsync(job.name())
                                        .thenCompose(client ->
                                                in(client, main).caughtUp.current()))
                                .toArray(CompletableFuture<?>[]::new));
                        if (triedNamedJobs == null) triedNamedJobs = withinPatience(all, main);
                        return triedNamedJobs;
                    }));
        }

        /** The session's token. Unless this connection has caught up in every job, the token makes its bearer catch up in the named ones. */
        CompletableFuture<String> token(Open main) {
            String token = main.session().token();
            if (usableJobs(main)
                    .map(inNamedJobs::get)
                    .allMatch(there -> there != null && there.caughtUp.hasSucceeded()))
                return CompletableFuture.completedFuture(token);
            Session bearer = main.client().session(token).withTimeout(GatewayLimits.DEADLINE);
            return bearer.catchUpAsync().thenApply(_ -> bearer.token());
        }

        /** The named jobs in which the account may have read or updated rows. */
        private Stream<JobId> usableJobs(Open main) {
            return main.client().map().jobs().jobs().stream()
                    .filter(job -> {
                        Account account = login.account().inJob(job.name());
                        return job.names().tables().stream()
                                .anyMatch(table ->
                                        account.mayOn(Right.READ, table) || account.mayOn(Right.UPDATE, table));
                    })
                    .map(job -> new JobId(job.number(), job.name()));
        }

        /** Starts catching up in main, and in the named jobs that the account has used on this thread. */
        void catchUpAhead() {
            var _ = caughtUp.current();
            Tidetable main = client();
            if (main == null) return;
            for (NamedJob job : main.map().jobs().jobs()) {
                List<String> tables = job.names().tables();
                if (!tables.isEmpty() && main.connectedJobOf(tables.getFirst()) != null) {
                    var _ = inJobOf(tables.getFirst()).thenCompose(there -> there.caughtUp.current());
                }
            }
        }

        CompletableFuture<Open> forUpdates() {
            if (opened == null || opened.isCompletedExceptionally())
                opened = connect.get().thenApply(client -> open(shared, client, login.account()));
            return opened;
        }

        /** The caller may have read and updated through another node before it came here, so this first catches up. */
        CompletableFuture<Open> forReads(boolean crowded) {
            return caughtUp.await(crowded);
        }

        /** For a read that may be stale. If epochs are late, it is enough to start at the newest one that any node has. */
        CompletableFuture<Open> forStaleReads(boolean crowded) {
            return caughtUp.hasSucceeded() ? caughtUp.current() : polled.await(crowded);
        }

        /**
         * An account that cannot update has no updates of its own to wait for. No node gives it an epoch before one that any port has
         * shown (R16), so it goes on even if the newest epoch is not found in time.
         */
        private CompletableFuture<Open> catchUp(Open open) {
            if (login.account().maySomewhere(Right.UPDATE))
                return orUnavailable(open.session().syncAsync(), open);
            return withinPatience(open.session().catchUpAsync(), open);
        }

        private CompletableFuture<Open> poll(Open open) {
            return caughtUp.hasSucceeded() || !login.account().maySomewhere(Right.UPDATE)
                    ? CompletableFuture.completedFuture(open)
                    : orUnavailable(open.session().catchUpAsync(), open);
        }

        /** For a caller that wants an answer even if no newest epoch can be found, as while a node is silent. */
        CompletableFuture<Open> forAnyEpoch() {
            if (waited != null && !waited.isCompletedExceptionally()) return waited;
            CompletableFuture<Open> catchingUp = caughtUp.current();
            waited = forUpdates().thenCompose(open -> withinPatience(catchingUp, open));
            return waited;
        }

        private CompletableFuture<Open> withinPatience(CompletableFuture<?> catchingUp, Open open) {
            CompletableFuture<Open> over = new CompletableFuture<>();
            long millis = (long) CATCH_UP_INTERVALS * open.client().map().intervalMillis();
            var _ = loop.schedule(() -> over.complete(open), millis, TimeUnit.MILLISECONDS);
            var _ = catchingUp.thenRun(() -> over.complete(open));
            return over;
        }

        boolean hasCaughtUpInJobOf(String table) {
            Tidetable main = client();
            Tidetable job = main == null ? null : main.connectedJobOf(table);
            Seat there = job == null ? null : job.jobId().isMain() ? this : inNamedJobs.get(job.jobId());
            return there != null && there.caughtUp.hasSucceeded();
        }

        void leave() {
            SharedSessions.this.leave(name, shared);
        }
    }
}
