package io.tidetable.client.internal.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.tidetable.client.JobId;
import io.tidetable.wire.Request;
import java.io.IOException;

/** Keeps a new connection from the later handlers until a named job's process has taken it over; see {@link Request#JOB_MAGIC}. */
final class JobPreamble extends SimpleChannelInboundHandler<ByteBuf> {
    private final JobId job;

    JobPreamble(JobId job) {
        this.job = job;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        var unused = context.writeAndFlush(
                context.alloc().buffer().writeInt(Request.JOB_MAGIC).writeLong(job.number()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf welcome) {
        context.pipeline().remove(this);
        context.fireChannelActive();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        context.fireExceptionCaught(new IOException("job '" + job.name() + "' does not run on that node now"));
        context.fireChannelInactive();
    }
}
