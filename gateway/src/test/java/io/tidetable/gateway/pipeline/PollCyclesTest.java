package io.tidetable.gateway.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidetable.net.transport.Sockets;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PollCyclesTest {
    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, Sockets.NIO.io());
    private final SingleThreadEventLoop loop = (SingleThreadEventLoop) loops.next();
    private final BlockingQueue<String> seen = new LinkedBlockingQueue<>();
    private final PollCycles pollCycles = new PollCycles(loop, () -> 1_000_000);
    private final ChannelHandlerContext connection = new EmbeddedChannel(
                    new ChannelOutboundHandlerAdapter() {
                        @Override
                        public void flush(ChannelHandlerContext context) {
                            seen.add("flush");
                        }
                    },
                    new ChannelInboundHandlerAdapter())
            .pipeline()
            .lastContext();

    @AfterEach
    void stop() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void aTurnsAnswersLeaveTogetherAfterItsTasksEvenIfOneCallIsNeverAnswered() throws InterruptedException {
        loop.execute(() -> {
            pollCycles.started();
            answer("a");
            loop.execute(() -> answer("b"));
            seen.add("arrived");
        });
        expect("a", "arrived", "b", "flush");
    }

    @Test
    void aLateAnswerLeavesThoughNoFurtherCallComes() throws InterruptedException {
        loop.execute(() -> answer("first"));
        expect("first", "flush");
        loop.execute(() -> pollCycles.flush(connection));
        expect("flush");
    }

    private void answer(String name) {
        pollCycles.started();
        seen.add(name);
        pollCycles.flush(connection);
    }

    private void expect(String... events) throws InterruptedException {
        for (String event : events) assertThat(seen.take()).isEqualTo(event);
    }
}
