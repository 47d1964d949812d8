package io.tidetable.gateway.resp;

import io.netty.channel.Channel;
import io.tidetable.client.Tidetable;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.pipeline.Login;
import io.tidetable.gateway.request.Failure;
import io.tidetable.net.auth.Accounts;
import io.tidetable.net.auth.Right;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Who is on a connection, and how it is spoken to. Belongs to the connection's thread. */
final class Connection {
    private final long id;
    private final Channel channel;
    private final Accounts accounts;
    private final SharedSessions sessions;
    private SharedSessions.@Nullable Seat seat;
    private String name = "";
    private boolean resp3;

    private boolean crowded;
    private final List<Runnable> inputTasks = new CopyOnWriteArrayList<>();
    private volatile boolean inputEnded;

    Connection(long id, Channel channel, Accounts accounts, SharedSessions sessions) {
        this.id = id;
        this.channel = channel;
        this.accounts = accounts;
        this.sessions = sessions;
        Login.check(accounts, "", "", channel).ifPresent(this::sit);
        Runnable dropStranger = () -> {
            if (seat == null) {
                var _ = channel.close();
            }
        };
        ScheduledFuture<?> deadline =
                channel.eventLoop().schedule(dropStranger, GatewayLimits.PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> {
            deadline.cancel(false);
            endInput();
            if (seat != null) seat.leave();
            seat = null;
        });
    }

    long id() {
        return id;
    }

    String name() {
        return name;
    }

    /** The caller's machine and client name, which all nodes see alike. */
    String caller() {
        return (channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getHostString() : "") + " " + name;
    }

    boolean speaksResp3() {
        return resp3;
    }

    void speakResp3(boolean wanted) {
        resp3 = wanted;
    }

    /** Null until the connection has authenticated, and its client has connected. */
    @Nullable
    Tidetable client() {
        return seat == null ? null : seat.client();
    }

    /** Until then, a read that states its epoch waits for less than others do. */
    boolean hasCaughtUp(String table) {
        return seat != null && seat.hasCaughtUpInJobOf(table);
    }

    /** Whether a read has ever had to queue behind other commands. */
    boolean wasCrowded() {
        return crowded;
    }

    void noteCrowding() {
        crowded = true;
    }

    /** Runs the task once the client has closed its side, and returns what calls that off. Any thread. */
    Runnable whenInputEnds(Runnable task) {
        inputTasks.add(task);
        if (inputEnded) task.run();
        return () -> inputTasks.remove(task);
    }

    void endInput() {
        inputEnded = true;
        inputTasks.forEach(Runnable::run);
    }

    RespWriter reply() {
        return new RespWriter(resp3);
    }

    /** @throws Failure if the connection has not authenticated */
    SharedSessions.Seat seat() {
        if (seat == null) throw Failure.Kind.UNAUTHENTICATED.because("Authentication required.");
        return seat;
    }

    /** @throws Failure if the connection has not authenticated, or its account lacks the right */
    SharedSessions.Seat seat(Right right) {
        seat().login().require(right);
        return seat();
    }

    /**
     * The way to the session for every command that reads rows.
     *
     * @throws Failure if the connection has not authenticated, or its account may not read
     */
    CompletableFuture<SharedSessions.Seat> seatForReadsOf(String table) {
        return seat(Right.READ).inJobOf(table);
    }

    /** @throws Failure if the credentials are wrong; the connection then stays what it was */
    Login check(String account, String secret) {
        return Login.check(accounts, account, secret, channel)
                .orElseThrow(() -> Failure.Kind.WRONG_CREDENTIALS.because("the account or its secret is wrong"));
    }

    void become(Login login, String clientName) {
        if (seat != null && seat.login().equals(login) && name.equals(clientName)) return;
        name = clientName;
        sit(login);
    }

    private void sit(Login login) {
        if (!channel.isOpen()) return;
        if (seat != null) seat.leave();
        seat = sessions.join(login, name, channel.eventLoop());
        // Catching up starts now, so that a pooled connection has usually finished before its first read.
        if (login.account().maySomewhere(Right.READ)) seat.catchUpAhead();
    }
}
