package io.tidetable.simulator;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.message.ToRunner;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.simulator.world.World;
import java.io.PrintStream;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Counts the messages between machines by kind, and apart from them those to and from the controller. */
final class TrafficMeter implements Watcher {
    private static final class Count {
        long messages;
        long bytes;

        void add(int size) {
            messages++;
            bytes += size;
        }
    }

    private final World world;
    private final Map<String, Count> byKind = new TreeMap<>();
    private Count controller = new Count();
    private Count controlLog = new Count();

    TrafficMeter(World world) {
        this.world = world;
    }

    @Override
    public void sent(Server from, Server to, Message message) {
        if (from.equals(to)) return;
        int size = Envelope.CODEC.size(new Envelope(0, message));
        byKind.computeIfAbsent(message.getClass().getSimpleName(), _ -> new Count())
                .add(size);
        if (message instanceof io.tidetable.core.message.ToController
                ? world.control.leader().equals(Optional.of(to))
                : ordersOfController(message)) controller.add(size);
    }

    private static boolean ordersOfController(Message message) {
        return message instanceof ToMember || message instanceof ToRunner.Tick || message instanceof ToRunner.Opening;
    }

    @Override
    public void committed(byte[] controlRecord) {
        controlLog.add(controlRecord.length);
    }

    void reset() {
        byKind.clear();
        controller = new Count();
        controlLog = new Count();
    }

    /** @param times what the counts are divided by, such as the epochs that they cover */
    void print(PrintStream out, String title, long times) {
        double nodes = world.servers.size();
        Count all = new Count();
        out.printf(Locale.ROOT, "%n%-42s %12s %14s%n", title, "messages", "bytes");
        byKind.forEach((kind, count) -> {
            all.messages += count.messages;
            all.bytes += count.bytes;
            line(out, "  " + kind, count, nodes * times);
        });
        line(out, "sent by a node, on average", all, nodes * times);
        line(out, "sent and taken by the controller's role", controller, (double) times);
        line(out, "records of the control log", controlLog, (double) times);
    }

    private static void line(PrintStream out, String label, Count count, double divisor) {
        out.printf(Locale.ROOT, "%-42s %,12.1f %,14.0f%n", label, count.messages / divisor, count.bytes / divisor);
    }
}
