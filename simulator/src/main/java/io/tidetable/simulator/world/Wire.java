package io.tidetable.simulator.world;

import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.time.Timeline;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Turns messages into packets, as the real links and TCP do, and makes each machine work through its packets one at a
 * time. What a node sends to one traffic class of one peer at one moment shares packets. TCP acknowledges
 * every second packet at once. It does the same for a write's last packet on a connection that is mostly idle, but on the
 * prompt traffic class waits a little for an answer to ride on.
 */
public final class Wire {
    /** The processor time that the sender and the receiver each spend. */
    public record Costs(long packetNanos, double byteNanos) {}

    private static final int PACKET_BYTES = 60_000;
    /** As in the real links: an acknowledgement that has found no ride for so long goes alone. */
    private static final long ACK_NANOS = 700 * Timeline.MILLI;

    private static final long TCP_ACK_NANOS = 40 * Timeline.MILLI;

    private record Direction(int from, int to, TrafficClass trafficClass) {
        Direction back() {
            return new Direction(to, from, trafficClass);
        }
    }

    private static final class Flow {
        long writeAt = -1;
        long writeBytes;
        /** Whether its sender has yet to acknowledge something that came the other way. */
        boolean owesAcknowledgement;

        /** Packets that came the other way, and that TCP has not acknowledged. */
        long unanswered;

        long writes;
        long tcpAcks;
    }

    private final World world;
    private final Costs costs;
    private final Map<Direction, Flow> flows = new HashMap<>();
    private final long[] busyUntil;
    private final long[] packets;
    private final long[] busyNanos;

    Wire(World world, Costs costs) {
        this.world = world;
        this.costs = costs;
        busyUntil = new long[world.setup.nodes()];
        packets = new long[world.setup.nodes()];
        busyNanos = new long[world.setup.nodes()];
    }

    /** What each machine has sent since the last call, acknowledgements included. */
    public long[] takePackets() {
        long[] counts = packets.clone();
        Arrays.fill(packets, 0);
        return counts;
    }

    /** The time that each machine has been given to spend on packets since the last call. */
    public long[] takeBusyNanos() {
        long[] times = busyNanos.clone();
        Arrays.fill(busyNanos, 0);
        return times;
    }

    /** @param arrived runs once both machines have done their work, in the order of the calls for one direction */
    void carry(Server from, Server to, TrafficClass trafficClass, int bytes, Runnable arrived) {
        Direction forth = new Direction(from.index, to.index, trafficClass);
        write(forth, bytes, () -> {
            acknowledgeLater(forth.back());
            arrived.run();
        });
    }

    private void write(Direction direction, int bytes, Runnable arrived) {
        Flow flow = flow(direction);
        long before = flow.writeAt == world.now() ? flow.writeBytes : 0;
        flow.writeAt = world.now();
        flow.writeBytes = before + bytes;
        flow.writes++;
        flow.unanswered = 0;
        flow.owesAcknowledgement = false;
        long data = packets(flow.writeBytes) - packets(before);
        packets[direction.from] += data;
        long nanos = data * costs.packetNanos + (long) (bytes * costs.byteNanos);
        work(
                direction.from,
                nanos,
                () -> work(direction.to, nanos, () -> {
                    if (data > 0) acknowledgeInTcp(direction.back(), data);
                    arrived.run();
                }));
    }

    private void acknowledgeInTcp(Direction back, long data) {
        Flow flow = flow(back);
        flow.unanswered += data;
        if (back.trafficClass != TrafficClass.PROMPT || flow.unanswered > 1) {
            sendTcpAcks(back);
            return;
        }
        long writes = flow.writes;
        long acks = flow.tcpAcks;
        world.timeline.after(TCP_ACK_NANOS, () -> {
            if (flow.writes == writes && flow.tcpAcks == acks) sendTcpAcks(back);
        });
    }

    private void sendTcpAcks(Direction back) {
        Flow flow = flow(back);
        long acks = Math.ceilDiv(flow.unanswered, 2);
        flow.unanswered = 0;
        flow.tcpAcks += acks;
        packets[back.from] += acks;
        work(back.from, acks * costs.packetNanos, () -> work(back.to, acks * costs.packetNanos, () -> {}));
    }

    private void acknowledgeLater(Direction back) {
        Flow flow = flow(back);
        if (flow.owesAcknowledgement) return;
        flow.owesAcknowledgement = true;
        long writes = flow.writes;
        world.timeline.after(ACK_NANOS, () -> {
            if (flow.writes == writes) write(back, 1, () -> {});
        });
    }

    private void work(int machine, long nanos, Runnable then) {
        busyNanos[machine] += nanos;
        busyUntil[machine] = Math.max(busyUntil[machine], world.now()) + nanos;
        world.timeline.after(busyUntil[machine] - world.now(), then);
    }

    private Flow flow(Direction direction) {
        return flows.computeIfAbsent(direction, _ -> new Flow());
    }

    private static long packets(long bytes) {
        return Math.ceilDiv(bytes, PACKET_BYTES);
    }
}
