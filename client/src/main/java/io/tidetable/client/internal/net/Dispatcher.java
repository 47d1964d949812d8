package io.tidetable.client.internal.net;

import io.netty.channel.EventLoop;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Futures;
import io.tidetable.client.HomeNode;
import io.tidetable.client.RefusedException;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a client's calls on its one event loop, so that none of their state needs a lock. One timer, which runs only
 * while something is under way, looks after all deadlines and retries.
 */
public final class Dispatcher {
    private static final long SWEEP_MILLIS = 20;
    private static final int MAX_CALLS = 200_000;

    private final ClientOptions options;
    private final EventLoop loop;
    private final Links links;
    private final ClusterView view;
    private final Outbox outbox;
    private final HotRows hotRows = new HotRows();
    private final ReadHedges readHedges = new ReadHedges();
    private final RetryBudget retryBudget = new RetryBudget();
    private final Reach reach = new Reach(this);
    private final Standbys standbys = new Standbys(this);
    private final MapFetcher maps = new MapFetcher(this);
    private final Lookouts lookouts = new Lookouts(this);
    private final AtomicInteger callsUnderWay = new AtomicInteger();
    private List<Call<?>> parked = new ArrayList<>();
    private boolean sweepSet;
    private volatile boolean closed;

    public Dispatcher(ClientOptions options, ClientOptions.Network network, @Nullable JobRoute route) {
        this.options = options;
        loop = network.loops().next();
        view = new ClusterView(
                route == null
                        ? options.addresses()
                        : options.addresses().stream().map(route::processOn).toList(),
                route);
        Packets packets = new Packets(loop);
        links = new Links(options, loop, packets, view, network.channelType(), HostNames.SYSTEM);
        outbox = new Outbox(loop, packets, options.gather());
    }

    /** A named job's dispatcher is also closed when that job has been removed. */
    public RefusedException closedRefusal() {
        if (!view.job().isMain() && view.mainMap().jobs().wasRemoved(view.job().number()))
            return new RefusedException(
                    Refusal.UNAVAILABLE,
                    "job '" + view.job().name()
                            + "' has been removed; if it was deployed again, ask for its client or producer again");
        return new RefusedException(Refusal.UNAVAILABLE, "the client is closed");
    }

    /** Any thread. */
    public <T> CompletableFuture<T> submit(Call<T> call, Duration timeout, boolean patient) {
        long now = System.nanoTime();
        call.begin(now, now + timeout.toNanos());
        RefusedException refusal = admit(1);
        if (refusal != null) call.fail(refusal);
        else outbox.add(call, patient, now);
        return call.result();
    }

    /** Any thread. */
    public <T> CompletableFuture<T> submit(Call<T> call) {
        return submit(call, options.timeout(), false);
    }

    /** Any thread but the event loop, where it would wait for itself. */
    public <T> T await(Supplier<CompletableFuture<T>> call) {
        if (loop.inEventLoop())
            throw new IllegalStateException("a blocking call on the client's network thread; use the asynchronous one");
        return Futures.await(call.get());
    }

    /** Counts so many calls as under way until {@link #onCallsEnded}, and gives their refusal if they may not run. Any thread. */
    public @Nullable RefusedException admit(int calls) {
        if (callsUnderWay.addAndGet(calls) > MAX_CALLS)
            return new RefusedException(Refusal.BUSY, "this client has " + MAX_CALLS + " calls under way");
        return closed ? closedRefusal() : null;
    }

    public void onCallsEnded(int calls) {
        callsUnderWay.addAndGet(-calls);
    }

    /** Whether the client runs in that node's process. */
    public boolean isHome(String node) {
        HomeNode home = options.home();
        return home != null && home.address().equals(node);
    }

    /** Whether that node is late, or has failed a call and answered none since. */
    public boolean doubts(String node) {
        return readHedges.suspects(node) || retryBudget.doubts(node);
    }

    /** A node has given rows of that epoch. An owner that is cut off goes on giving stale ones after its partitions have moved. */
    public void onRowsAt(long epoch, boolean stale, long now) {
        if (stale) doubtMap(now);
        else view.sawEpoch(epoch, now);
    }

    public void send(String address, Links.TrafficClass trafficClass, Exchange exchange, long now) {
        links.to(address, trafficClass, now).send(exchange, now);
        sweepSoon();
    }

    /** Holds a call until it is due again, or the map changes. */
    void park(Call<?> call) {
        parked.add(call);
        sweepSoon();
    }

    public void wantMap(long now) {
        if (!closed) maps.want(now);
    }

    /** As {@link #wantMap}, but less often: for signs that overload gives too. */
    public void doubtMap(long now) {
        if (!closed && maps.rested(now)) maps.want(now);
    }

    /** A call that waits at a member says so each time it is looked at, and is looked at again as soon as a member has left. */
    public void watchMembers() {
        lookouts.want();
    }

    /** Takes that node's answer to a request for the map. */
    void onMap(String address, Reply answer, long askedNanos) {
        long now = System.nanoTime();
        Reply.ClusterMap map = (Reply.ClusterMap) answer;
        boolean current = !map.cutOff();
        links.gaveMap(address, current, now);
        boolean news = view.sawMap(map, current, askedNanos, now);
        if (news && links.sweep(now)) wantMap(now);
        wake(call -> call.awaitsMap() || (news && call.dueByNewMap(now)), now);
    }

    /** Any thread. */
    public void close() {
        closed = true;
        loop.execute(() -> {
            links.close();
            outbox.drain();
            wake(call -> true, System.nanoTime());
        });
    }

    public boolean closed() {
        return closed;
    }

    /** Whether a parked call is looked at again. A port's client runs on its node's event loop, which outlasts it. */
    boolean canHoldCalls() {
        return !closed || (options.home() != null && options.network() != null);
    }

    public ClientOptions options() {
        return options;
    }

    public EventLoop loop() {
        return loop;
    }

    public Links links() {
        return links;
    }

    public ReadHedges readHedges() {
        return readHedges;
    }

    Reach reach() {
        return reach;
    }

    RetryBudget retryBudget() {
        return retryBudget;
    }

    public Standbys standbys() {
        return standbys;
    }

    public HotRows hotRows() {
        return hotRows;
    }

    public ClusterView view() {
        return view;
    }

    private void sweepSoon() {
        if (sweepSet) return;
        sweepSet = true;
        var unused = loop.schedule(this::sweep, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void sweep() {
        sweepSet = false;
        long now = System.nanoTime();
        if (links.sweep(now)) wantMap(now);
        lookouts.post(now);
        readHedges.decide(view.size(), now);
        wake(call -> call.due(now), now);
        if (!parked.isEmpty() || !links.idle()) sweepSoon();
    }

    private void wake(Predicate<Call<?>> which, long now) {
        List<Call<?>> waiting = parked;
        parked = new ArrayList<>();
        for (Call<?> call : waiting) {
            if (which.test(call)) call.attempt(now);
            else parked.add(call);
        }
    }
}
