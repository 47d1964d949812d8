package io.tidetable.engine.run;

import io.tidetable.engine.memory.Bytes;
import io.tidetable.engine.memory.Warmer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The sources' event times in one epoch on one node. A clock's owner works it out in the first round, and tells every
 * node in the shuffle that follows. That takes an {@link Outbox} segment of its own, with one run in a bucket that no partition has:
 *
 * <pre>clock: int | its time before the epoch: long | its time now: long</pre>
 */
final class EventTimes {
    private static final int BUCKET = -1;
    private static final int SEGMENT_BYTES = Outbox.HEADER_BYTES + Outbox.RUN_BYTES + Integer.BYTES + 2 * Long.BYTES;

    /** By clock, from the second round on. */
    final long[] before;

    final long[] now;

    private final int version;
    private final List<byte[]> announced = new ArrayList<>();

    EventTimes(int version, int clocks) {
        this.version = version;
        before = new long[clocks];
        now = new long[clocks];
    }

    /** On a worker. */
    synchronized void announce(int clock, long before, long now) {
        ByteBuffer segment = ByteBuffer.allocate(SEGMENT_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        segment.putInt(version).putInt(1).putInt(BUCKET).putInt(SEGMENT_BYTES);
        announced.add(segment.putInt(clock).putLong(before).putLong(now).array());
    }

    /** A round's blocks, each with what has been announced in that round. */
    synchronized List<byte[]> addTo(List<byte[]> blocks) {
        if (announced.isEmpty()) return blocks;
        List<byte[]> longer = new ArrayList<>();
        for (byte[] block : blocks) {
            ByteBuffer out = ByteBuffer.allocate(block.length + announced.size() * SEGMENT_BYTES);
            announced.forEach(out::put);
            longer.add(out.put(block).array());
        }
        announced.clear();
        return longer;
    }

    void hear(Inbox inbox) {
        if (now.length == 0) return;
        Inbox.Runs runs = new Inbox.Runs();
        inbox.pick(BUCKET, BUCKET + 1, _ -> runs, new Warmer(0));
        for (int run = 0; run < runs.count(); run++) {
            byte[] block = inbox.block(runs.block(run));
            int clock = Bytes.getInt(block, runs.from(run));
            ByteBuffer times = ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN);
            times.position(runs.from(run) + Integer.BYTES);
            before[clock] = times.getLong();
            now[clock] = times.getLong();
        }
    }
}
