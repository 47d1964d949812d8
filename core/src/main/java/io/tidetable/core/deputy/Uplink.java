package io.tidetable.core.deputy;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.Mail;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.Ports;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.wire.codec.Format;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A member's end of its line to the controller. It sends plain messages until the controller sends it {@link Mail}, and then answers
 * by the route that the controller names. It has no timer: only the controller can tell a failed deputy from its own pause.
 */
public final class Uplink {
    private static final class Line {
        final Inbox<Envelope> inbox = new Inbox<>();
        /** Those that only deputies have been given, until the controller has taken them. */
        final Queue<Mail.Letter> entrusted = new ArrayDeque<>();

        Mail.Route route;
        long sent;

        Line(Mail.Route route) {
            this.route = route;
        }
    }

    private final Peer self;
    private final Ports ports;
    private final ClusterState state;
    /** The controllers to which plain messages may be on their way. The next letter follows those on the same link. */
    private final Set<Peer> toldPlainly = new HashSet<>();

    private @Nullable Line line;

    public Uplink(Peer self, Ports ports, ClusterState state) {
        this.self = self;
        this.ports = ports;
        this.state = state;
    }

    /** A message is dropped if a later controller than the state's has been heard. The sender repeats it after that takeover. */
    public void send(ToController message) {
        if (line == null || line.route.takeovers() < state.takeovers()) {
            toldPlainly.add(state.controller());
            send(state.controller(), message);
        } else if (line.route.takeovers() == state.takeovers()) {
            post(line, message);
        }
    }

    private void post(Line to, ToController message) {
        Peer controller = to.route.controller();
        var letter = new Mail.Letter(self.incarnation(), to.route.takeovers(), to.sent++, message, to.inbox.taken());
        var up = new Mail.Up(controller, letter);
        if (toldPlainly.remove(controller) || to.route.deputies().isEmpty() || goesAlone(message)) {
            send(controller, up);
            return;
        }
        to.entrusted.add(letter);
        to.route.deputies().forEach(deputy -> send(deputy, up));
    }

    /** A forwarded request may hold a jar. And a voter must notice at once that the controller's process has ended, which only their link shows. */
    private boolean goesAlone(ToController message) {
        return message instanceof ToController.Forward
                || (message instanceof ToController.Heartbeat
                        && ports.controlLog().voters().contains(self.name()));
    }

    public void receive(Format format, Mail.Down down) {
        Mail.Route route = down.route();
        if (line == null || line.route.takeovers() < route.takeovers()) line = new Line(route);
        Line current = line;
        if (current.route.takeovers() > route.takeovers()) return;
        if (current.route.issue() < route.issue()) current.route = route;
        current.entrusted.removeIf(letter -> letter.number() < down.taken());
        while (current.route.deputies().isEmpty() && !current.entrusted.isEmpty())
            send(route.controller(), new Mail.Up(route.controller(), current.entrusted.remove()));
        long number = down.first();
        for (Mail.Item item : down.items())
            current.inbox.add(
                    number++,
                    new Envelope(format, item.routingVersion(), item.message()),
                    envelope -> ports.links().deliver(route.controller(), envelope));
    }

    private void send(Peer to, Message message) {
        if (!state.nodes().wasRemoved(to))
            ports.links().send(to, TrafficClass.PROMPT, new Envelope(state.format(), state.routingVersion(), message));
    }
}
