package io.tidetable.node.port;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;
import io.tidetable.net.transport.Transport;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits a client's bytes into requests. A frame that is too large, malformed or beyond the node's memory is refused by
 * its id and skipped, which harms no other request. Nothing is decoded while the client is not reading its replies.
 */
final class RequestDecoder extends ByteToMessageDecoder {
    interface Listener {
        /** Offers a request's bytes, and returns whether they were taken as they are. If not, they are decoded. */
        boolean takeUndecoded(ByteBuf in, int at, int length);

        void request(Request request);

        void refuse(long id, Refusal reason, String message);

        /** Whether the client has said who it is. Until then it may send little. */
        boolean isKnown();

        Dialect dialect();
    }

    /** A length, a tag and an id. */
    private static final int HEAD_BYTES = Integer.BYTES + Short.BYTES + Long.BYTES;

    private static final int TICKETED_HEAD_BYTES = HEAD_BYTES + Short.BYTES;
    private static final short TICKETED_TAG = Codec.tag(Request.Ticketed.class);

    private static final int HELLO_BYTES = 1024;
    /** Frames up to this size are not charged to the budget. */
    private static final int SMALL_BYTES = 16 << 10;

    private static final long LARGE_FRAME_SECONDS = 60;

    private final Listener listener;
    private final Budget budget;
    private boolean sawMagic;
    private long toSkip;
    private int charged;
    private @Nullable Future<?> deadline;

    RequestDecoder(Listener listener, Budget budget) {
        this.listener = listener;
        this.budget = budget;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (!sawMagic) {
            if (in.readableBytes() < Integer.BYTES) return;
            if (in.readInt() != Request.MAGIC) throw new MalformedException("not a Tidetable client");
            sawMagic = true;
        }
        boolean more = true;
        while (more && context.channel().isWritable()) more = step(context, in);
    }

    /** Unlike its parent it asks for no more bytes, so that a paused connection stays paused. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
        context.fireChannelReadComplete();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(context.channel().isWritable());
        // Requests that were read before the pause are taken up in a task, since this may be called from a decode.
        if (context.channel().isWritable())
            Transport.submit(
                    context.executor(),
                    () -> context.pipeline()
                            .fireChannelRead(Unpooled.EMPTY_BUFFER)
                            .fireChannelReadComplete());
        context.fireChannelWritabilityChanged();
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        settle();
    }

    /** @return whether another step may find something to do */
    private boolean step(ChannelHandlerContext context, ByteBuf in) {
        int skipped = (int) Math.min(toSkip, in.readableBytes());
        in.skipBytes(skipped);
        toSkip -= skipped;
        if (in.readableBytes() < Integer.BYTES) return false;
        long length = in.getUnsignedInt(in.readerIndex());
        if (length < HEAD_BYTES - Integer.BYTES || (length > HELLO_BYTES && !listener.isKnown()))
            throw new MalformedException("a frame of " + length + " bytes cannot come here");
        int start = in.readerIndex();
        if (length <= Limits.FRAME_BYTES && in.readableBytes() - Integer.BYTES >= length) {
            settle();
            int at = start + Integer.BYTES;
            in.readerIndex(at + (int) length);
            if (!listener.takeUndecoded(in, at, (int) length)) read(in.slice(at, (int) length), id(in, start, length));
            return true;
        }
        if (in.readableBytes() < HEAD_BYTES || in.readableBytes() < headBytes(in, start, length)) return false;
        long id = id(in, start, length);
        if (length > Limits.FRAME_BYTES) {
            skip(
                    length,
                    id,
                    Refusal.INVALID,
                    "a request holds at most " + Limits.FRAME_BYTES + " bytes, not " + length);
        } else if (length <= SMALL_BYTES || charged > 0 || charge(context, (int) length)) {
            return false;
        } else {
            skip(length, id, Refusal.BUSY, "too many large requests are arriving at this node");
        }
        return true;
    }

    private static long id(ByteBuf in, int start, long length) {
        return in.getLong(start + headBytes(in, start, length) - Long.BYTES);
    }

    /** A request with a ticket has a second tag before its id. */
    private static int headBytes(ByteBuf in, int start, long length) {
        boolean hasTicket = in.getShort(start + Integer.BYTES) == TICKETED_TAG;
        return hasTicket && Integer.BYTES + length >= TICKETED_HEAD_BYTES ? TICKETED_HEAD_BYTES : HEAD_BYTES;
    }

    private void read(ByteBuf frame, long id) {
        Request request;
        try {
            request = listener.dialect().read(frame);
        } catch (MalformedException e) {
            listener.refuse(id, Refusal.INVALID, String.valueOf(e.getMessage()));
            return;
        }
        listener.request(request);
    }

    private void skip(long length, long id, Refusal reason, String message) {
        toSkip = Integer.BYTES + length;
        listener.refuse(id, reason, message);
    }

    private boolean charge(ChannelHandlerContext context, int length) {
        if (!budget.tryTake(length)) return false;
        charged = length;
        deadline = Transport.closeAfter(context.channel(), LARGE_FRAME_SECONDS);
        return true;
    }

    private void settle() {
        if (deadline == null) return;
        deadline.cancel(false);
        deadline = null;
        budget.giveBack(charged);
        charged = 0;
    }
}
