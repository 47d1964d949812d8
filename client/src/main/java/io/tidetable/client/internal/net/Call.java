package io.tidetable.client.internal.net;

import io.tidetable.client.HomeNode;
import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.TidetableException;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.RefusalDetail;
import io.tidetable.wire.Reply;
import io.tidetable.wire.codec.MalformedException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One request, tried until it succeeds, is refused for good, or runs out of time. Once a try of a write may have
 * arrived without a clear answer, every failure is reported as unknown (R7). Event loop only, once submitted.
 */
public abstract class Call<T> implements Exchange {
    /** How much longer than expected a reply may take before its node is doubted. */
    public static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Well before a silent node can be fenced, and well after most calls have ended. */
    private static final long WATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int BACKOFF_DOUBLINGS = 6;
    /** A retry with less time than this would mostly turn a clear refusal into an unknown outcome. */
    private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /** A lease can lapse for this long while a new controller is elected, and writes had better wait than fail then. */
    private static final Duration CONTROLLER_CHANGE = Duration.ofSeconds(2);

    public final Dispatcher dispatcher;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private long begunNanos;
    private long deadlineNanos;
    private long dueNanos;
    private int failures;
    private String address = "";
    private @Nullable RefusedException lastFailure;
    /** From when on the last try cannot take effect any more, if it was sent with such a limit. */
    private long tryEndNanos;

    /** The same, for all tries that got no clear answer. */
    private long lostEndNanos;

    /** The failure that waits for {@link #lostEndNanos}. */
    private @Nullable RefusedException heldFailure;

    private boolean doubtful;
    private boolean awaitsMap;
    private boolean ended;

    public Call(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /**
     * Prepares a try, and gives the node to send it to, or null if that needs a fresh map.
     *
     * @throws RefusedException as a node would refuse it
     */
    public abstract @Nullable String route(long now);

    /** Takes a reply that is neither a refusal nor unknown, and succeeds, fails or retries. */
    public abstract void onAnswer(Reply reply);

    /** Whether a late try at that node should be given up for another. */
    public abstract boolean leaves(String node);

    /** Whether it goes to a member of the map, and would go to another if the cluster went on without that one. */
    public boolean followsMembers() {
        return false;
    }

    /** Whether its answer waits for a commit group. */
    public boolean isUpdate() {
        return false;
    }

    public Links.TrafficClass trafficClass() {
        return Links.TrafficClass.POINT;
    }

    /** Whether it changes rows or streams. */
    public boolean writes() {
        return false;
    }

    /** What to report when a try may have taken effect; null for a call that changes nothing. */
    public @Nullable OutcomeUnknownException unknown(String cause) {
        return null;
    }

    /** The answer, if that node is in this process and has it at once. */
    public @Nullable Reply askHome(String node) {
        return null;
    }

    /** For how long to hold back a try that is about to be sent, since another way has been taken. */
    public long holdBackNanos(long now) {
        return 0;
    }

    /** Runs when a try has failed in a way that puts its node in doubt. */
    public void onNodeFailed(long now) {}

    /** Whether its retries count against the {@link RetryBudget}. */
    boolean rationed() {
        return false;
    }

    /** Whose ration a retry uses, after a try at that node. A node that has been replaced may never answer again. */
    String nextNode(String last) {
        return last;
    }

    /** Runs before the result is published. */
    public void onEnd() {}

    public boolean retries(Refusal reason) {
        return passes(reason);
    }

    /** Whether a refusal that it {@link #retries} is still worth a retry with that detail. */
    public boolean waitsOut(RefusalDetail detail) {
        return true;
    }

    /** Whether a refusal says nothing against the request itself. */
    public static boolean passes(Refusal reason) {
        return reason == Refusal.NOT_OWNER || reason == Refusal.UNAVAILABLE || reason == Refusal.BUSY;
    }

    final void begin(long now, long deadline) {
        begunNanos = now;
        tryEndNanos = now;
        lostEndNanos = now;
        deadlineNanos = deadline;
    }

    final CompletableFuture<T> result() {
        return result;
    }

    public final void attempt(long now) {
        awaitsMap = false;
        if (ended) return;
        if (dispatcher.closed()) fail(dispatcher.closedRefusal());
        else if (heldFailure != null) fail(heldFailure);
        else if (deadlineNanos - now <= (lastFailure == null ? 0 : MIN_RETRY_NANOS)) fail(timedOut());
        else {
            try {
                send(now);
            } catch (RefusedException e) {
                if (e.restsOnCatalog()) onInvalid(e);
                else onRefusal(e);
            } catch (MalformedException e) {
                onInvalid(RefusedException.invalid(String.valueOf(e.getMessage())));
            } catch (RuntimeException e) {
                failUnforeseen(e);
            }
        }
    }

    @Override
    public final void onReply(Reply reply) {
        if (ended) return;
        if (reply instanceof Reply.Refused refused) {
            // A final refusal is an answer too.
            if (rationed() && !passes(refused.reason()))
                dispatcher.retryBudget().served(address);
            onRefusal(new RefusedException(refused));
        } else if (reply instanceof Reply.Unknown unknown) {
            // A node that has passed the try on does not know where it is.
            lostEndNanos = tryEndNanos;
            onDoubt(true, unknown.message());
        } else {
            if (rationed()) dispatcher.retryBudget().served(address);
            try {
                onAnswer(reply);
            } catch (ClassCastException | MalformedException e) {
                doubtful = true;
                fail(RefusedException.invalid(address + " gave an answer that makes no sense: " + e.getMessage()));
            } catch (RuntimeException e) {
                doubtful = true;
                failUnforeseen(e);
            }
        }
    }

    @Override
    public final void onLost(boolean written, String why) {
        dispatcher.links().suspect(address, System.nanoTime());
        if (isUpdate()) dispatcher.reach().doubt(address, System.nanoTime());
        if (written) lostEndNanos = tryEndNanos;
        if (!ended) onDoubt(written, why);
    }

    @Override
    public boolean late(long waitedNanos) {
        return waitedNanos > GRACE_NANOS;
    }

    @Override
    public final boolean abandons(long now, boolean late) {
        if (followsMembers()) {
            if (dispatcher.view().hasLeft(address)) return true;
            if (now - begunNanos > WATCH_NANOS) dispatcher.watchMembers();
        }
        return now - deadlineNanos >= 0 || (late && leaves(address));
    }

    /** Uses up some of the ration if it says yes. A call whose time is up is due in any case, so as to fail. */
    final boolean due(long now) {
        return now - dueNanos >= 0 && admitted(now);
    }

    /** As {@link #due}, when the map has changed. That ends the backoff, and the wait for a node that it no longer names. */
    final boolean dueByNewMap(long now) {
        return !rationed() || leaves(address) || admitted(now);
    }

    private boolean admitted(long now) {
        return failures == 0
                || ended
                || heldFailure != null
                || !rationed()
                || remainingNanos(now) <= MIN_RETRY_NANOS
                || dispatcher.retryBudget().admitsRetry(nextNode(address), now);
    }

    final boolean awaitsMap() {
        return awaitsMap;
    }

    /** A read's standby can end it while its owner's try is still under way. */
    public final boolean ended() {
        return ended;
    }

    public final int failures() {
        return failures;
    }

    public final long remainingNanos(long now) {
        return deadlineNanos - now;
    }

    final boolean doubtful() {
        return doubtful;
    }

    public final void doubt() {
        doubtful = true;
    }

    public final void succeed(T value) {
        end();
        result.complete(value);
    }

    /** Gives the moment from which the try that is being sent must not take effect: after that long, or at the deadline. */
    public final long limitTry(long mostNanos) {
        long now = System.nanoTime();
        tryEndNanos = now + Math.min(mostNanos, remainingNanos(now));
        return tryEndNanos;
    }

    /** It waits while a lost try may still take effect, since that could overwrite what the caller writes next. */
    public final void fail(RefusedException refusal) {
        if (doubtful && dispatcher.canHoldCalls() && lostEndNanos - System.nanoTime() > 0) {
            heldFailure = refusal;
            dueNanos = lostEndNanos;
            dispatcher.park(this);
            return;
        }
        finish(Objects.requireNonNullElse(doubtful ? unknown(String.valueOf(refusal.getMessage())) : null, refusal));
    }

    /** Whether a try that got no answer may take effect. */
    public final boolean isDoubtful() {
        return doubtful;
    }

    /** Fails with exactly this, whatever came before. */
    public final void finish(TidetableException failure) {
        end();
        result.completeExceptionally(failure);
    }

    public final void retryWithFreshMap() {
        awaitsMap = true;
        retry(true);
    }

    private void send(long now) {
        if (writes() && heldByHome()) return;
        String node = route(now);
        if (node == null) awaitCurrentMap("no node that reaches the controller has answered");
        else {
            address = node;
            Reply atHome = askHome(node);
            if (atHome != null) onReply(atHome);
            else send(node, now);
        }
    }

    /** P7: a write that a cut-off node passed on would end as unknown, or be acknowledged through a minority. */
    private boolean heldByHome() {
        HomeNode home = dispatcher.options().home();
        Duration cutOff = home == null ? Duration.ZERO : home.cutOffFor().get();
        if (cutOff.isZero()) return false;
        lastFailure = new RefusedException(Refusal.UNAVAILABLE, "this node is cut off from the control majority");
        if (cutOff.compareTo(CONTROLLER_CHANGE) > 0) fail(lastFailure);
        else retry(false);
        return true;
    }

    private void send(String node, long now) {
        long held = holdBackNanos(now);
        dueNanos = now + held;
        if (held > 0) dispatcher.park(this);
        else if (failures == 0 && rationed() && !dispatcher.retryBudget().admitsFirstTry(node, now)) {
            failures++;
            lastFailure = new RefusedException(Refusal.UNAVAILABLE, "no node has answered lately");
            dispatcher.park(this);
        } else dispatcher.send(node, trafficClass(), this, now);
    }

    /** A deploy may have added the name, the choice or the room that is lacking, so the refusal stands only by a current map. */
    private void onInvalid(RefusedException refusal) {
        if (dispatcher.view().confirmedSince(begunNanos)) fail(refusal);
        else awaitCurrentMap("no node has confirmed the schema, by which: " + refusal.getMessage());
    }

    /** An exception that left the event loop's task would strand this call, and those that were to be handled after it. */
    private void failUnforeseen(RuntimeException cause) {
        if (!ended) fail(RefusedException.invalid("the call failed in the client: " + cause));
    }

    private void awaitCurrentMap(String failure) {
        lastFailure = new RefusedException(Refusal.UNAVAILABLE, failure);
        retryWithFreshMap();
    }

    private void onRefusal(RefusedException refusal) {
        lastFailure = refusal;
        if (retries(refusal.reason()) && waitsOut(refusal.detail())) retry(refusal.reason() != Refusal.BUSY);
        else fail(refusal);
    }

    private void onDoubt(boolean mayHaveArrived, String why) {
        doubtful |= mayHaveArrived;
        lastFailure = new RefusedException(Refusal.UNAVAILABLE, why);
        retry(true);
    }

    private void retry(boolean fetchMap) {
        long now = System.nanoTime();
        if (dispatcher.closed()) fail(dispatcher.closedRefusal());
        else if (now - deadlineNanos >= 0) fail(timedOut());
        else {
            dueNanos =
                    now + Math.min(FIRST_BACKOFF_NANOS << Math.min(failures++, BACKOFF_DOUBLINGS), deadlineNanos - now);
            dispatcher.park(this);
        }
        if (fetchMap) dispatcher.wantMap(now);
        if (fetchMap && !ended) onNodeFailed(now);
    }

    private RefusedException timedOut() {
        return lastFailure != null
                ? lastFailure
                : new RefusedException(Refusal.UNAVAILABLE, "no node answered in time");
    }

    private void end() {
        ended = true;
        dispatcher.onCallsEnded(1);
        onEnd();
    }
}
