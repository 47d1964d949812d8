package io.tidetable.gateway.limits;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.tidetable.net.transport.Transport;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a decoder in small slices, and stops at once when paused. One socket read can hold thousands of tiny requests,
 * which take far more memory once decoded. Long pipelines get their slices by {@link FairShares}.
 *
 * <p>A pause leaves further requests in the socket. But a client that writes a whole pipeline before it reads would then
 * wait for ever, so while its replies are stuck, its bytes are read on and held here undecoded.
 */
public final class Intake extends ChannelDuplexHandler {
    private static final int SLICE_BYTES = 2048;
    private static final int MAX_DEFERRED_READS = 4;

    /** The event that ends the input when requests were dropped. Its bytes follow the last answer. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Farewell(byte[] bytes) {}

    private final ArrayDeque<ByteBuf> held = new ArrayDeque<>();
    private final Budget budget;
    private final Rounds rounds;
    private final FairShares.Share share;
    private boolean carriesEvents;
    private boolean awaitsRound;
    /** The bytes that have been read wait for the next round. */
    private boolean defers;
    /** The socket is not read until the next round. */
    private boolean rests;
    /** This turn has brought so many bytes that more company would save nothing. */
    private boolean inBulk;

    private long charged;
    private boolean paused;
    private boolean repliesStuck;
    private @Nullable Farewell farewell;
    private boolean feeding;

    /** The socket has given its last byte. With epoll, to read it again would close it, with answers still to be sent. */
    private boolean inputEnded;

    private boolean endPassedOn;
    private boolean closing;

    public Intake(Budget budget, Rounds rounds, FairShares.Share share) {
        this.share = share;
        this.rounds = rounds;
        this.budget = budget;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (farewell != null) {
            bytes.release();
            return;
        }
        held.add(bytes);
        inBulk |= bytes.readableBytes() >= SLICE_BYTES || held.size() > MAX_DEFERRED_READS;
        defers = !inBulk && !rounds.admit();
        if (defers) awaitRound(context);
        if (repliesStuck) {
            budget.take(bytes.capacity());
            charged += bytes.capacity();
        }
        feed(context);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            if (closing) close(context.channel());
            feed(context);
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    /** Decoders are told instead when the bytes that are fed to them end, which may be later. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        inBulk = false;
    }

    /** Decoders ask for more whenever they lack a whole message, paused or not. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (!inputEnded && wantsBytes()) context.read();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        held.forEach(ByteBuf::release);
        held.clear();
        giveBack(charged);
    }

    public void setPaused(ChannelHandlerContext context, boolean pause) {
        if (paused == pause) return;
        paused = pause;
        feed(context);
    }

    /** For a client that sends without waiting for its answers: its next requests gather in the socket, and are read in one call. */
    public void restUntilNextRound(ChannelHandlerContext context) {
        if (rests || inBulk || !rounds.areOn()) return;
        rests = true;
        awaitRound(context);
    }

    /** P6: such a connection never waits for its share, since the cluster does not know of events that it has yet to read. */
    public void noteEvents() {
        carriesEvents = true;
    }

    public void setRepliesStuck(ChannelHandlerContext context, boolean stuck) {
        repliesStuck = stuck;
        feed(context);
    }

    /** Of the requests that came while replies were stuck. */
    public long heldBytes() {
        return charged;
    }

    public boolean lacksRoom() {
        return paused && !inputEnded && !wantsBytes();
    }

    /** Reads and drops all further bytes, so that the client can finish writing and then read its answers. */
    public void dropTheRest(ChannelHandlerContext context, Farewell last) {
        farewell = last;
        feed(context);
    }

    /**
     * Call after the last answer. Closing a socket with unread bytes resets it, and the client then loses answers. So a client
     * whose requests are being dropped gets time to finish writing.
     */
    public void close(Channel channel) {
        closing = true;
        if (farewell == null || inputEnded) {
            var _ = channel.close();
            return;
        }
        if (channel instanceof DuplexChannel socket) {
            var _ = socket.shutdownOutput();
        }
        var _ = Transport.closeAfter(channel, GatewayLimits.PATIENCE.toSeconds());
    }

    private void awaitRound(ChannelHandlerContext context) {
        if (awaitsRound) return;
        awaitsRound = true;
        rounds.beforeNext(() -> {
            awaitsRound = rests = false;
            feed(context);
            if (defers)
                Transport.submit(context.executor(), () -> {
                    rounds.admit();
                    defers = false;
                    feed(context);
                });
        });
    }

    private boolean wantsBytes() {
        return !(paused || rests || share.waits()) || farewell != null || (repliesStuck && !budget.isSpent());
    }

    private void giveBack(long bytes) {
        budget.giveBack(bytes);
        charged -= bytes;
    }

    private void feed(ChannelHandlerContext context) {
        if (feeding) return;
        feeding = true;
        while (!paused && !defers && !held.isEmpty()) {
            ByteBuf first = held.getFirst();
            boolean whole = first.readableBytes() <= SLICE_BYTES;
            if (!whole && !carriesEvents && !share.take(() -> feed(context))) break;
            if (whole && charged > 0) giveBack(Math.min(charged, first.capacity()));
            context.fireChannelRead(whole ? held.removeFirst() : first.readRetainedSlice(SLICE_BYTES));
            if (paused || held.isEmpty()) context.fireChannelReadComplete();
        }
        feeding = false;
        if (!inputEnded) context.channel().config().setAutoRead(wantsBytes());
        if ((inputEnded || farewell != null) && held.isEmpty() && !endPassedOn) {
            endPassedOn = true;
            context.fireUserEventTriggered(farewell != null ? farewell : ChannelInputShutdownEvent.INSTANCE);
        }
    }
}
