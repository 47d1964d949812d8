package io.tidetable.core.deputy;

import io.tidetable.core.config.NodeConfig;
import io.tidetable.core.config.Tuning;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.FromController;
import io.tidetable.core.message.Mail;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.Ports;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.wire.codec.Format;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One controller's end of its lines to all members. Either deputy's copy will do, so one that is paused or dead delays nothing. If
 * both fail a member, the controller bypasses them for a while, and both ends send again what the other has not taken.
 *
 * <pre>
 * plain -> through deputies, once the cluster is large
 * through deputies -> bypassed, when the member is overdue -> through deputies, when it has been on time for a while
 * </pre>
 */
public final class Dispatch {
    /** When the controller itself was cut off, all members are overdue. It could not keep up if all of them stayed bypassed. */
    private static final int MOST_BYPASSED = 100;

    private final Peer self;
    private final Tuning tuning;
    private final Ports ports;
    private final ClusterState state;
    private final long takeovers;
    /** By incarnation. A member that has a line gets no plain message any more. */
    private final Map<Long, Downlink> lines = new LinkedHashMap<>();
    /** The members to which plain messages may be on their way. The first numbered one follows those on the same link. */
    private final Set<Peer> toldPlainly = new HashSet<>();

    private List<Row> rows = List.of();
    private List<String> voters = List.of();
    private long followedVersion = -1;
    private long issue;
    private long turn;
    private long lastTick;
    private long listenedNanos;
    private boolean flushesNext;
    private boolean flushesSoon;

    /** Make it before the takeover, and send nothing until that has been decided. */
    public Dispatch(NodeConfig config, Ports ports, ClusterState state) {
        self = config.self();
        tuning = config.tuning();
        this.ports = ports;
        this.state = state;
        takeovers = state.takeovers() + 1;
    }

    /** Only an epoch's messages wait for the receiver to know the routing version. */
    public void send(Peer to, FromController message) {
        follow();
        var item = new Mail.Item(message instanceof ToExecutor ? state.routingVersion() : 0, message);
        Downlink line = lines.get(to.incarnation());
        if (line == null) {
            toldPlainly.add(to);
            send(to, item.routingVersion(), message);
        } else if (toldPlainly.remove(to) || line.row == null || line.bypassed || goesAlone(line, message)) {
            if (!line.unsent.isEmpty()) flush();
            sendDirectly(line, line.sent++, List.of(item));
        } else {
            line.unsent.add(item);
            flushLater(message);
        }
    }

    /** A bundle would save these no packet. Voters send their heartbeats out of step with their rows. */
    private boolean goesAlone(Downlink line, FromController message) {
        return message instanceof ToMember.State
                || message instanceof ToMember.Answer
                || (message instanceof ToMember.Lease && line.unsent.isEmpty() && voters.contains(line.member.name()));
    }

    /** Leases wait for the messages that have come already, since each heartbeat among those adds one. */
    private void flushLater(FromController message) {
        if (message instanceof ToExecutor.Tick tick && tick.tick() != lastTick) {
            lastTick = tick.tick();
            turn++;
        }
        if (message instanceof ToMember.Lease) {
            if (!flushesSoon) ports.host().execute(this::flush);
            flushesSoon = true;
        } else {
            if (!flushesNext) ports.host().continueWith(this::flush);
            flushesNext = true;
        }
    }

    private void follow() {
        if (followedVersion == state.version()) return;
        flush();
        followedVersion = state.version();
        voters = ports.controlLog().voters();
        lines.values().removeIf(line -> !state.isMember(line.member.peer()));
        toldPlainly.removeIf(peer -> !state.isMember(peer));
        lines.values().forEach(line -> line.row = null);
        rows = state.members().size() <= tuning.deputiesAbove()
                ? List.of()
                : Row.of(state.members().stream()
                        .filter(member -> !member.peer().equals(self))
                        .map(this::lineTo)
                        .toList());
        for (Row row : rows) row.lines().forEach(line -> line.row = row);
    }

    private Downlink lineTo(Member member) {
        return lines.computeIfAbsent(member.peer().incarnation(), _ -> new Downlink(member, listenedNanos));
    }

    /** Gives the deputies all that waits for them. */
    public void flush() {
        if (!flushesNext && !flushesSoon) return;
        flushesNext = flushesSoon = false;
        rows.forEach(this::flush);
    }

    private void flush(Row row) {
        List<Downlink> waiting =
                row.lines().stream().filter(line -> !line.unsent.isEmpty()).toList();
        if (waiting.isEmpty()) return;
        Mail.Route route = route(deputiesOf(row));
        List<Mail.Item> items = new ArrayList<>();
        var places = new IdentityHashMap<FromController, Integer>();
        List<Mail.Addressee> addressees = new ArrayList<>();
        for (Downlink line : waiting) {
            long first = line.sent;
            List<Integer> own = new ArrayList<>();
            for (Mail.Item item : line.unsent) {
                if (places.putIfAbsent(item.message(), items.size()) == null) items.add(item);
                own.add(places.get(item.message()));
                line.entrusted.add(new Downlink.Entrusted(line.sent++, item, listenedNanos));
            }
            line.unsent.clear();
            addressees.add(new Mail.Addressee(line.member.peer(), first, own, line.inbox.taken()));
            if (route.deputies().isEmpty()) sendEntrusted(line);
        }
        var bundle = new Mail.ToRow(route, items, addressees);
        route.deputies().forEach(deputy -> send(deputy, 0, bundle));
    }

    private List<Peer> deputiesOf(Row row) {
        return row.deputies(
                turn,
                member -> state.isMember(member) && !state.nodes().fenced().contains(member.name()));
    }

    private Mail.Route route(List<Peer> deputies) {
        return new Mail.Route(self, takeovers, ++issue, deputies);
    }

    private void sendDirectly(Downlink line, long first, List<Mail.Item> items) {
        Mail.Route route = route(line.row == null || line.bypassed ? List.of() : deputiesOf(line.row));
        send(line.member.peer(), 0, new Mail.Down(route, first, items, line.inbox.taken()));
    }

    private void sendEntrusted(Downlink line) {
        for (Downlink.Entrusted lost; (lost = line.entrusted.poll()) != null; )
            sendDirectly(line, lost.number(), List.of(lost.item()));
    }

    private void send(Peer to, long routingVersion, Message message) {
        ports.links().send(to, TrafficClass.PROMPT, new Envelope(state.format(), routingVersion, message));
    }

    public void receive(Format format, Mail.Letter letter) {
        Downlink line = lines.get(letter.member());
        if (line == null || letter.takeovers() != takeovers) return;
        while (!line.entrusted.isEmpty() && line.entrusted.element().number() < letter.taken()) line.entrusted.remove();
        line.inbox.add(letter.number(), new Envelope(format, 0, letter.message()), envelope -> {
            line.heardNanos = listenedNanos;
            ports.links().deliver(line.member.peer(), envelope);
        });
    }

    /**
     * Call often, with the time for which the controller has been listening since the last call. A member sends a heartbeat at least
     * once in a gap, and that acknowledges what it has taken. So it is overdue well before it would be suspect, or lose its read lease.
     */
    public void age(long elapsedNanos) {
        listenedNanos += elapsedNanos;
        long limitNanos = tuning.heartbeatGapNanos(state.members().size()) * 3 / 2 + Deputy.LINGER.toNanos();
        int bypassed = 0;
        for (Downlink line : lines.values()) {
            if (listenedNanos - line.waitingSinceNanos() > limitNanos) bypass(line);
            else if (line.bypassed)
                line.bypassed =
                        listenedNanos - line.overdueNanos < tuning.stallAfter().toNanos()
                                && ++bypassed <= MOST_BYPASSED;
        }
    }

    private void bypass(Downlink line) {
        line.overdueNanos = listenedNanos;
        if (line.bypassed) return;
        flush();
        line.bypassed = true;
        sendDirectly(line, line.sent, List.of());
        sendEntrusted(line);
    }
}
