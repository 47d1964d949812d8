package io.tidetable.simulator;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.FromController;
import io.tidetable.core.message.Mail;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.simulator.world.Wire;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.codec.Format;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Counts the messages between machines by kind, their packets, and apart from them the controller's messages. */
final class TrafficMeter implements Watcher {
    record Count(double messages, double bytes) {
        static final Count NONE = new Count(0, 0);

        Count plus(Count other) {
            return new Count(messages + other.messages, bytes + other.bytes);
        }

        Count over(double divisor) {
            return new Count(messages / divisor, bytes / divisor);
        }
    }

    /**
     * @param byKind what a node sent, on average
     * @param packets what each machine sent, fewest first
     * @param epochMillis for each epoch, from its tick to its commit
     * @param busyShares the share of the time that each machine spent on packets, least first
     */
    record Traffic(
            Map<String, Count> byKind,
            double[] packets,
            Count controller,
            Count controlLog,
            List<Long> epochMillis,
            double[] busyShares) {
        double meanPackets() {
            return Arrays.stream(packets).average().orElseThrow();
        }

        void print(PrintStream out, String title) {
            out.printf(Locale.ROOT, "%n%-42s %12s %14s%n", title, "messages", "bytes");
            byKind.forEach((kind, count) -> line(out, "  " + kind, count));
            line(out, "sent by a node, on average", byKind.values().stream().reduce(Count.NONE, Count::plus));
            line(out, "sent and taken by the controller's role", controller);
            line(out, "records of the control log", controlLog);
            out.printf(
                    Locale.ROOT,
                    "packets sent by a machine: mean %.0f, second most %.0f, most %.0f%nms from tick to commit: %s%n",
                    meanPackets(),
                    packets[packets.length - 2],
                    packets[packets.length - 1],
                    epochMillis);
            out.printf(
                    Locale.ROOT,
                    "time spent on packets: median machine %.0f%%, second busiest %.0f%%, busiest %.0f%%%n",
                    100 * busyShares[busyShares.length / 2],
                    100 * busyShares[busyShares.length - 2],
                    100 * busyShares[busyShares.length - 1]);
        }

        private static void line(PrintStream out, String label, Count count) {
            out.printf(Locale.ROOT, "%-42s %,12.1f %,14.0f%n", label, count.messages, count.bytes);
        }
    }

    private final World world;
    private final Wire wire;
    private final Map<String, Count> byKind = new TreeMap<>();
    private final Phases phases;
    private Count controller = Count.NONE;
    private Count controlLog = Count.NONE;
    private long takenNanos;

    TrafficMeter(World world, Wire wire, Phases phases) {
        this.phases = phases;
        this.world = world;
        this.wire = wire;
        takenNanos = world.now();
    }

    @Override
    public void carried(Server from, Server to, Message message) {
        if (from.equals(to)) return;
        Count one = new Count(1, Envelope.CODEC.size(new Envelope(Format.CURRENT, 0, message)));
        Message kind = message instanceof Mail.Up up ? up.letter().message() : message;
        byKind.merge(kind.getClass().getSimpleName(), one, Count::plus);
        Optional<Server> leader = world.control.leader();
        boolean isMail = message instanceof Mail;
        if ((leader.equals(Optional.of(to)) && (isMail || message instanceof ToController))
                || (leader.equals(Optional.of(from)) && (isMail || message instanceof FromController)))
            controller = controller.plus(one);
    }

    @Override
    public void committed(byte[] controlRecord) {
        controlLog = controlLog.plus(new Count(1, controlRecord.length));
    }

    /**
     * What was sent since the last call.
     *
     * @param times what the counts are divided by, such as the epochs that they cover
     */
    Traffic take(int times) {
        Map<String, Count> perNode = new TreeMap<>(byKind);
        perNode.replaceAll((_, count) -> count.over((double) world.servers.size() * times));
        double[] packets = Arrays.stream(wire.takePackets())
                .sorted()
                .mapToDouble(sent -> (double) sent / times)
                .toArray();
        double[] busyShares = Arrays.stream(wire.takeBusyNanos())
                .sorted()
                .mapToDouble(nanos -> (double) nanos / Math.max(1, world.now() - takenNanos))
                .toArray();
        takenNanos = world.now();
        var traffic = new Traffic(
                perNode, packets, controller.over(times), controlLog.over(times), phases.takeEpochMillis(), busyShares);
        byKind.clear();
        controller = controlLog = Count.NONE;
        return traffic;
    }
}
