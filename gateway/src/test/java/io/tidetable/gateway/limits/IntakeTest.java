package io.tidetable.gateway.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IntakeTest {
    private final List<Object> seen = new ArrayList<>();
    private final Intake intake = new Intake(new Budget(0));

    private final class Socket extends ChannelOutboundHandlerAdapter {
        @Override
        public void read(ChannelHandlerContext context) {
            seen.add("the socket is read");
        }
    }

    private final class Decoder extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            ((ByteBuf) bytes).release();
            seen.add("bytes");
            context.read();
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            seen.add(event);
        }
    }

    @Test
    void aSocketThatEndedDuringAPauseIsNotReadAgainAndItsEndFollowsItsBytes() {
        var channel = new EmbeddedChannel(new Socket(), intake, new Decoder());
        ChannelHandlerContext gate = channel.pipeline().context(intake);
        intake.setPaused(gate, true);
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[10]));
        channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        seen.clear();

        for (boolean pause : List.of(false, true, false)) intake.setPaused(gate, pause);

        assertThat(seen).containsExactly("bytes", ChannelInputShutdownEvent.INSTANCE);
    }
}
