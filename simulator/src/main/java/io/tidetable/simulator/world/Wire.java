package io.tidetable.simulator.world;

import io.tidetable.core.port.Lane;
import io.tidetable.simulator.time.Timeline;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Turns messages into packets, as the real links and TCP do, and makes each machine work through its packets one at a
 * time. What a node sends to one lane of one peer at one moment shares packets. The count errs on the high side: TCP
 * acknowledges every write in a packet of its own, and every second packet of a long one.
 */
public final class Wire {
    /** The processor time that the sender and the receiver each spend. */
    public record Costs(long packetNanos, double byteNanos) {}

    private static final int PACKET_BYTES = 60_000;
    /** As in the real links: an acknowledgement that has found no ride for so long goes alone. */
    private static final long ACK_NANOS = 700 * Timeline.MILLI;

    private record Direction(int from, int to, Lane lane) {}

    private static final class Flow {
        long writeAt = -1;
        long writeBytes;
        /** Whether its sender has yet to acknowledge something that came the other way. */
        boolean owesAcknowledgement;

        long writes;
    }

    private final World world;
    private final Costs costs;
    private final Map<Direction, Flow> flows = new HashMap<>();
    private final long[] busyUntil;
    private final long[] packets;

    Wire(World world, Costs costs) {
        this.world = world;
        this.costs = costs;
        busyUntil = new long[world.setup.nodes()];
        packets = new long[world.setup.nodes()];
    }

    /** What each machine has sent since the last call, acknowledgements included. */
    public long[] takePackets() {
        long[] counts = packets.clone();
        Arrays.fill(packets, 0);
        return counts;
    }

    /** @param arrived runs once both machines have done their work, in the order of the calls for one direction */
    void carry(Server from, Server to, Lane lane, int bytes, Runnable arrived) {
        Direction forth = new Direction(from.index, to.index, lane);
        write(forth, bytes, () -> {
            acknowledgeLater(new Direction(to.index, from.index, lane));
            arrived.run();
        });
    }

    private void write(Direction direction, int bytes, Runnable arrived) {
        Flow flow = flow(direction);
        long before = flow.writeAt == world.now() ? flow.writeBytes : 0;
        flow.writeAt = world.now();
        flow.writeBytes = before + bytes;
        flow.writes++;
        flow.owesAcknowledgement = false;
        long data = packets(flow.writeBytes) - packets(before);
        long acks = Math.ceilDiv(packets(flow.writeBytes), 2) - Math.ceilDiv(packets(before), 2);
        packets[direction.from] += data;
        packets[direction.to] += acks;
        long nanos = data * costs.packetNanos + (long) (bytes * costs.byteNanos);
        long ackNanos = acks * costs.packetNanos;
        work(direction.from, nanos, () -> {
            work(direction.to, nanos, arrived);
            if (acks > 0) work(direction.to, ackNanos, () -> work(direction.from, ackNanos, () -> {}));
        });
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
