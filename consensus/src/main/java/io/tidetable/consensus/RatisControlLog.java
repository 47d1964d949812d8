package io.tidetable.consensus;

import io.tidetable.consensus.net.ControlPort;
import io.tidetable.consensus.net.Dialer;
import io.tidetable.consensus.net.Kind;
import io.tidetable.consensus.net.PooledDialer;
import io.tidetable.consensus.net.Sockets;
import io.tidetable.consensus.raft.Leadership;
import io.tidetable.consensus.raft.RatisHost;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.VoterCandidates;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The control log on embedded Apache Ratis. Every node runs one; see docs/contributing/control-log.md. */
public final class RatisControlLog implements ControlLog.Owned {
    private final Consumer<Throwable> onFatal;
    private final Leadership leadership = new Leadership();
    private final PooledDialer dialer;
    private final RatisHost host;
    private final VoterDriver voters;
    private final ControlScrub scrub;
    private final ControlPort port;
    private final Supplier<Optional<String>> objectionToFounding;
    private final AtomicBoolean ended = new AtomicBoolean();

    /** @param network stands between this node and its sockets, so that tests can cut links */
    RatisControlLog(ControlConfig config, Supplier<Machine> machines, UnaryOperator<Dialer> network)
            throws IOException {
        Sockets sockets = ControlConfig.sockets(config.tls());
        this.objectionToFounding = config.objectionToFounding();
        this.onFatal = config.onFatal();
        this.dialer = new PooledDialer(sockets);
        Semaphore wake = new Semaphore(0);
        Dialer links = network.apply(dialer);
        // The port comes first: a second process for the same node must fail before it touches the folder.
        this.port = new ControlPort(config.bindHost(), config.address(), sockets);
        try {
            this.host = new RatisHost(
                    config.folder(),
                    new RatisHost.Shared(
                            () -> new GuardedMachine(machines.get(), this::fail), leadership, links, wake::release));
            this.voters = new VoterDriver(config, host, links, wake, port::otherRelease);
        } catch (IOException | RuntimeException e) {
            port.close();
            throw e;
        }
        this.scrub = new ControlScrub(host, voters, config.damage());
        Thread.ofPlatform().daemon().name("control-port").start(() -> port.run(this::handle));
        Thread.ofPlatform().daemon().name("control-seats").start(() -> keep(voters::run));
        Thread.ofPlatform().daemon().name("control-scrub").start(() -> keep(scrub::run));
    }

    /**
     * Opens the control port and returns; the group forms in the background.
     *
     * @throws IOException if the port or the folder cannot be opened
     */
    public static RatisControlLog start(ControlConfig config, Supplier<ControlLog.Machine> machines)
            throws IOException {
        return new RatisControlLog(config, machines, UnaryOperator.identity());
    }

    @Override
    public void listen(Listener listener, Executor executor) {
        leadership.listen(listener, executor);
        host.nudge();
    }

    @Override
    public void propose(byte[] record) {
        leadership.propose(record);
    }

    @Override
    public OptionalLong unconfirmedNanos() {
        return leadership.unconfirmedNanos();
    }

    @Override
    public void keepLead(Duration time) {
        host.keepLead(time);
    }

    @Override
    public void resignFor(List<String> nodes) {
        host.resignFor(nodes);
    }

    @Override
    public void gone(String node) {
        host.gone(node);
    }

    @Override
    public void extendLoyalty(Duration extra) {
        host.extendLoyalty(extra);
    }

    @Override
    public void candidates(VoterCandidates nodes) {
        voters.candidates(nodes);
    }

    @Override
    public List<String> voters() {
        return voters.voters();
    }

    @Override
    public void retire(String node, Runnable saved) {
        voters.retire(node, saved);
    }

    @Override
    public List<String> retired() {
        return voters.retired();
    }

    @Override
    public String problem() {
        return voters.problem();
    }

    /** To the other nodes this is the same as a crash. */
    @Override
    public void close() {
        ended.set(true);
        port.close();
        scrub.stop();
        voters.stop();
        dialer.close();
    }

    private byte[] handle(Kind kind, byte[] body) throws IOException {
        if ((kind == Kind.REPORT || kind == Kind.OBJECTION) && body.length > 0)
            throw new IOException("a " + kind + " request has no body");
        return switch (kind) {
            case VOTERS -> voters.handle(body);
            case REPORT -> voters.report();
            case FOUND ->
                voters.allowNewCluster(NewCluster.Permit.CODEC.decode(body).absent());
            case OBJECTION -> objectionToFounding.get().orElse("").getBytes(StandardCharsets.UTF_8);
            case VOTE, APPEND, SNAPSHOT, TAKE_OVER, TERM -> host.handle(kind, body);
        };
    }

    /** Verifies the files now. */
    void scrub() {
        scrub.pass();
    }

    private interface Loop {
        void run() throws InterruptedException;
    }

    private void keep(Loop loop) {
        try {
            loop.run();
        } catch (InterruptedException | RuntimeException | Error e) {
            fail(e);
        }
    }

    /** On a thread of its own, since the caller may hold locks that closing needs. */
    private void fail(Throwable cause) {
        if (ended.getAndSet(true)) return;
        Thread.ofPlatform().name("control-fatal").start(() -> {
            close();
            onFatal.accept(cause);
        });
    }
}
