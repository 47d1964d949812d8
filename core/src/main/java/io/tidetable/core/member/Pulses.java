package io.tidetable.core.member;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Feels the pulse of this node's two neighbours, and tells the controller if one has stopped. It does so only while the controller is
 * on the alert and epochs commit. A link's own thread echoes a pulse, so a node whose protocol thread is busy is not taken for silent.
 * See journal/quick-fence.md.
 */
public final class Pulses {
    public static final int WATCHERS = 2;
    public static final Duration PERIOD = Duration.ofMillis(50);

    /** A neighbour that has been silent for so many periods is reported in each further one. */
    public static final int SILENT_PERIODS = 4;

    /** A later fence would cost more than the rest of most pauses, so a longer silence is left to the controller's own rules. */
    private static final int LAST_REPORTED_PERIOD = 6;

    /** An idle cluster sends no pulses. */
    private static final int BUSY_INTERVALS = 4;

    private static final class Neighbour {
        /** Its silence means nothing until the connection stands. */
        boolean hasEchoed;

        /** Counted, and not timed, so that a stall of this node makes no neighbour look silent. */
        int silentPeriods;
    }

    private final Context context;
    private final ClusterState state;
    private final Map<Peer, Neighbour> neighbours = new LinkedHashMap<>();
    private long committed;
    private long busyUntilNanos;
    private boolean alert;
    private boolean running;

    public Pulses(Context context) {
        this.context = context;
        state = context.state();
    }

    public void setAlert(boolean alert) {
        this.alert = alert;
    }

    /** Call after each change of the state, while this node is a member. */
    public void follow() {
        if (!alert) return;
        List<Peer> next = state.nodes().fenced().contains(context.self().name())
                ? List.of()
                : context.nextMembers(state.nodes()::fit, WATCHERS);
        neighbours.keySet().retainAll(next);
        next.forEach(peer -> neighbours.computeIfAbsent(peer, _ -> new Neighbour()));
        if (committed != state.committed()) busyUntilNanos = context.now() + BUSY_INTERVALS * state.intervalNanos();
        committed = state.committed();
        if (!running) feel();
    }

    private void feel() {
        running = alert && context.now() < busyUntilNanos && !neighbours.isEmpty();
        if (!running) return;
        neighbours.forEach((peer, neighbour) -> {
            int periods = ++neighbour.silentPeriods;
            if (periods == 1) send(peer, new ToMember.Pulse());
            else if (neighbour.hasEchoed && periods >= SILENT_PERIODS && periods <= LAST_REPORTED_PERIOD)
                context.tellController(new ToController.Silent(peer));
        });
        context.host().after(PERIOD.toNanos(), this::feel);
    }

    /** Any thread. */
    public void echo(Peer to) {
        send(to, new ToMember.PulseEcho());
    }

    private void send(Peer to, ToMember message) {
        context.ports().links().send(to, TrafficClass.EPOCH, new Envelope(0, message));
    }

    public void echoed(Peer from) {
        Neighbour neighbour = neighbours.get(from);
        if (neighbour == null) return;
        neighbour.hasEchoed = true;
        neighbour.silentPeriods = 0;
    }
}
