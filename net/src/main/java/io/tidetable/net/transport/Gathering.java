package io.tidetable.net.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * A node's one rule for whether requests wait for one another. Waiting saves packets and wake-ups, and adds latency. So requests
 * wait only while the node would otherwise be short of processor time. See journal/gathering.md. Any thread.
 */
public final class Gathering {
    /** Epochs come in bursts, and turn late well before the cores are full on average. */
    private static final double MIN_FREE_SHARE = 0.2;

    /** What gathering saves is only estimated. This leaves room for that error, so that gathering does not end and begin each second. */
    private static final double ENDING_FREE_SHARE = 0.3;

    /** The shortest commit groups may take a tenth of the cores, which must not make the node short of time. */
    private static final double AMPLE_FREE_SHARE = 0.5;

    /** Roughly what a packet and its answer cost a node. An error shifts only the load at which gathering ends. */
    private static final long PACKET_NANOS = 15_000;

    /** More requests than this in one packet are a caller's own batch, which would share a packet anyway. */
    private static final int MOST_GATHERED = 8;

    /** The share of one core below which batch work gains nothing from a sleeping network thread. */
    private static final double MIN_BATCH_SHARE = 0.1;

    private final long turnNanos;
    private final LongAdder savedPackets = new LongAdder();
    private final LongAdder batchNanos = new LongAdder();
    private final Map<EventLoop, Turns> turns = new ConcurrentHashMap<>();
    private volatile boolean pays;
    private volatile boolean batchesRun;
    private volatile boolean busy;

    /** @param turn the time between two turns of a network thread that gathers; zero if such a thread never sleeps */
    public Gathering(Duration turn) {
        turnNanos = turn.toNanos();
    }

    /** Whether requests should wait to share packets and syncs. */
    public boolean pays() {
        return pays;
    }

    /**
     * The time from one turn of a network thread to its next, or 0 if the thread should not sleep. Sleeping leaves the core to batch
     * work. Without batch work, sleeping would only slow down callers that wait for each answer.
     */
    public long turnNanos() {
        return pays && batchesRun ? turnNanos : 0;
    }

    /**
     * By how much the time between two commit groups is cut: by 1 while the node is short of time, by 2 if it is not, and by 4 if it
     * has ample time. The steps are powers of two, so nodes at different steps still begin their longer commit groups together.
     */
    public int lingerDivisor() {
        return pays ? 1 : busy ? 2 : 4;
    }

    /** Whether the node's workers have had more than a little work lately. */
    public boolean batchesRun() {
        return batchesRun;
    }

    public Turns turnsOf(EventLoop loop) {
        return turns.computeIfAbsent(loop, _ -> new PacedTurns((SingleThreadEventLoop) loop, this::turnNanos));
    }

    /** Counts a packet from a client. */
    public void countPacket(int requests) {
        if (requests > 1 && pays) savedPackets.add(Math.min(requests, MOST_GATHERED) - 1);
    }

    public void countBatchWork(long nanos) {
        batchNanos.add(nanos);
    }

    /**
     * Decides anew. The time that gathering has saved counts as used, or gathering would end as soon as it had helped.
     *
     * @param freeShare the share of the node's processor time that was free since the last call
     * @param cores how many cores are the node's
     */
    public void review(double freeShare, double cores, long elapsedNanos) {
        double savedShare = savedPackets.sumThenReset() * PACKET_NANOS / (cores * elapsedNanos);
        batchesRun = batchNanos.sumThenReset() >= MIN_BATCH_SHARE * elapsedNanos;
        pays = freeShare - savedShare < (pays ? ENDING_FREE_SHARE : MIN_FREE_SHARE);
        busy = freeShare - savedShare < AMPLE_FREE_SHARE;
    }
}
