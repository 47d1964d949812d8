package io.tidetable.bench.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidetable.bench.load.Target;
import java.util.List;
import java.util.function.LongFunction;

/** One connection. It sends each of its reads when that is due, behind any that are still unanswered. */
final class GatewayReader extends ByteToMessageDecoder {
    /** Takes each read's outcome, on the connection's thread. */
    interface Outcomes {
        void settled(long number, boolean served);

        void sampled(long number, Dialect.Sample sample);
    }

    /** A prime, so that every connection has its share. */
    static final int SAMPLE_ONE_IN = 101;

    private final Dialect dialect;
    private final int stride;
    private final Outcomes outcomes;
    private boolean awaitsGreeting;
    private boolean gaveUp;
    private long nextToSend;
    private long nextToSettle;

    /** It sends the reads numbered {@code first}, {@code first + stride} and so on. */
    GatewayReader(Dialect dialect, int first, int stride, Outcomes outcomes) {
        this.dialect = dialect;
        this.stride = stride;
        this.outcomes = outcomes;
        nextToSend = first;
        nextToSettle = first;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        dialect.greeting().ifPresent(greeting -> {
            awaitsGreeting = true;
            var _ = context.writeAndFlush(ByteBufUtil.writeAscii(context.alloc(), greeting));
        });
    }

    /** The reads that are then left unanswered count as failed. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    void sendBefore(long end, LongFunction<Target> targets, Channel channel) {
        if (nextToSend >= end || !channel.isWritable()) return;
        ByteBuf requests = channel.alloc().ioBuffer();
        for (; nextToSend < end; nextToSend += stride)
            ByteBufUtil.writeAscii(requests, dialect.request(targets.apply(nextToSend), isSampled(nextToSend)));
        var _ = channel.writeAndFlush(requests);
    }

    boolean hasSettled(long end) {
        return nextToSettle >= end;
    }

    /** Counts what is still unanswered as failed. Replies that come later are dropped, or they would be checked as other reads'. */
    void giveUp(long end) {
        gaveUp = true;
        while (nextToSettle < end) settle(false);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        int end = dialect.endOfReply(in, in.readerIndex());
        if (end < 0) return;
        ByteBuf reply = in.readSlice(end - in.readerIndex());
        if (awaitsGreeting || gaveUp) {
            awaitsGreeting = false;
            return;
        }
        boolean sampled = isSampled(nextToSettle);
        if (sampled) dialect.sample(reply).ifPresent(sample -> outcomes.sampled(nextToSettle, sample));
        settle(dialect.isFreshRow(reply, sampled));
    }

    private static boolean isSampled(long number) {
        return number % SAMPLE_ONE_IN == 0;
    }

    private void settle(boolean served) {
        outcomes.settled(nextToSettle, served);
        nextToSettle += stride;
    }
}
