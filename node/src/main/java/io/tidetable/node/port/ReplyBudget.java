package io.tidetable.node.port;

import io.netty.channel.Channel;
import io.tidetable.net.transport.SparseLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the memory that one node holds for clients that have yet to read their replies. When the budget is spent, the
 * connections that have gone longest without reading are closed, so clients that do read are not the ones to suffer. Any thread.
 */
final class ReplyBudget {
    private static final SparseLog LOG = new SparseLog(ReplyBudget.class);

    /** A connection with unread replies may also hold one read's worth of requests, which wait for room. */
    private static final long CONNECTION_BYTES = ClientPort.MAX_READ_BYTES;

    private final long limitBytes;

    /** The connection that has gone longest without reading comes first. */
    private final SequencedMap<Channel, Long> heldBytes = new LinkedHashMap<>();

    private long totalBytes;

    ReplyBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Counts a buffer that the connection's socket has not taken. One connection alone may pass the budget. */
    void hold(Channel channel, long bytes) {
        for (Channel stuck : add(channel, bytes)) hangUp(stuck);
    }

    /** The socket has taken that buffer, or has closed. */
    synchronized void release(Channel channel, long bytes) {
        Long held = heldBytes.remove(channel);
        if (held == null) return;
        totalBytes -= held;
        if (held - bytes > CONNECTION_BYTES) count(channel, held - bytes);
    }

    static void hangUp(Channel channel) {
        LOG.warn("closed the connection from {}, which does not read its replies", channel.remoteAddress());
        var _ = channel.close();
    }

    private synchronized List<Channel> add(Channel channel, long bytes) {
        count(channel, heldBytes.containsKey(channel) ? bytes : CONNECTION_BYTES + bytes);
        List<Channel> stuck = new ArrayList<>(0);
        while (totalBytes > limitBytes && heldBytes.size() > 1) {
            Map.Entry<Channel, Long> oldest = heldBytes.pollFirstEntry();
            totalBytes -= oldest.getValue();
            stuck.add(oldest.getKey());
        }
        return stuck;
    }

    private void count(Channel channel, long bytes) {
        heldBytes.merge(channel, bytes, Long::sum);
        totalBytes += bytes;
    }
}
