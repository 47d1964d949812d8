package io.tidetable.node.link;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Dials until a connection stands. Tries overlap, because TCP waits a second before it repeats a lost SYN, and a healed
 * network should be found sooner. It lives on one event loop.
 */
final class Redialler implements Dial.Listener {
    interface Owner {
        /** How many of the other node's bytes have arrived. */
        long received();

        void connected(Channel channel, long received);

        /** The address refused the connection, or answered as another incarnation. */
        void foundGone();

        boolean wantsConnection();
    }

    private static final long FIRST_PAUSE_MILLIS = 5;
    private static final long PAUSE_MILLIS = 200;
    /** A busy node gets this many pauses to answer, so that more handshakes do not make it busier. */
    private static final int PAUSES_ONCE_ACCEPTED = 10;

    private final EventLoop loop;
    private final Dial.Route route;
    private final Owner owner;
    private final List<Dial> dials = new ArrayList<>();
    private @Nullable Future<?> next;
    private long pauseMillis = FIRST_PAUSE_MILLIS;
    private int pauses;

    Redialler(EventLoop loop, Dial.Route route, Owner owner) {
        this.loop = loop;
        this.route = route;
        this.owner = owner;
    }

    /** Does nothing if it is dialling already. */
    void start() {
        if (next == null && !loop.isShuttingDown()) dial();
    }

    void stop() {
        if (next != null) next.cancel(false);
        next = null;
        dials.forEach(Dial::cancel);
        dials.clear();
        pauseMillis = FIRST_PAUSE_MILLIS;
    }

    /** Whether the other machine has taken a connection whose handshake is under way. */
    boolean accepted() {
        return !dials.isEmpty() && dials.getLast().accepted();
    }

    @Override
    public long received() {
        return owner.received();
    }

    @Override
    public void connected(Channel channel, long received) {
        stop();
        owner.connected(channel, received);
    }

    @Override
    public void failed(Dial dial, boolean gone) {
        dials.remove(dial);
        if (gone) owner.foundGone();
        if (!dials.isEmpty()) return;
        // A dying process may still accept a connection and then reset it. A quick second try finds it gone.
        later(pauseMillis);
        pauseMillis = Math.min(2 * pauseMillis, PAUSE_MILLIS);
    }

    private void dial() {
        pauses = 0;
        dials.add(new Dial(loop, route, this));
        later(PAUSE_MILLIS);
    }

    private void later(long millis) {
        if (next != null) next.cancel(false);
        next = loop.schedule(this::again, millis, TimeUnit.MILLISECONDS);
    }

    private void again() {
        if (!owner.wantsConnection()) stop();
        else if (accepted() && ++pauses < PAUSES_ONCE_ACCEPTED) later(PAUSE_MILLIS);
        else dial();
    }
}
