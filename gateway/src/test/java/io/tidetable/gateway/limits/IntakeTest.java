package io.tidetable.gateway.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.tidetable.net.transport.Turns;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class IntakeTest {
    private final List<Object> seen = new ArrayList<>();
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<Runnable> nextTurn = new ArrayList<>();
    private long turnNanos;
    private long turnBeganNanos = System.nanoTime();
    private final Turns turns = new Turns() {
        @Override
        public long begin() {
            return turnBeganNanos;
        }

        @Override
        public void atEnd(Runnable task) {
            task.run();
        }
    };
    private final Intake intake = new Intake(
            new Budget(0),
            new Rounds(channel.eventLoop(), turns, () -> turnNanos),
            new FairShares(nextTurn::add, turns, () -> 0).newShare());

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
    void whileTheNodeGathersSmallRequestsWaitForTheNextRoundButTheFirstAndLargeOnesDoNot() {
        turnNanos = TimeUnit.HOURS.toNanos(1);
        channel.pipeline().addLast(intake);
        assertThat(channel.writeInbound(Unpooled.wrappedBuffer(new byte[10]))).isTrue();
        turnBeganNanos++;
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[10]));
        assertThat(channel.inboundMessages()).hasSize(1);
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[2048]));
        assertThat(channel.inboundMessages()).hasSize(3);

        channel.writeInbound(Unpooled.wrappedBuffer(new byte[10]));
        intake.restUntilNextRound(channel.pipeline().context(intake));
        assertThat(channel.inboundMessages()).hasSize(3);
        channel.advanceTimeBy(3, TimeUnit.HOURS);
        channel.runPendingTasks();
        channel.runPendingTasks();
        assertThat(channel.inboundMessages()).hasSize(4);
        assertThat(channel.config().isAutoRead()).isTrue();
    }

    @Test
    void aLongPipelineIsDecodedOverSeveralTurnsAndItsSocketAndItsEndWaitMeanwhile() {
        channel.pipeline().addLast(intake, new Decoder());
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[7 * 2048]));
        assertThat(channel.config().isAutoRead()).isFalse();
        channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        assertThat(seen).hasSize(FairShares.SLICES_PER_TURN).containsOnly("bytes");

        nextTurn.removeFirst().run();

        assertThat(seen).hasSize(8).endsWith("bytes", ChannelInputShutdownEvent.INSTANCE);
    }

    @Test
    void postedEventsWaitForNoTurn() {
        channel.pipeline().addLast(intake, new Decoder());
        intake.noteEvents();

        channel.writeInbound(Unpooled.wrappedBuffer(new byte[7 * 2048]));

        assertThat(seen).hasSize(7);
    }

    @Test
    void aSocketThatEndedDuringAPauseIsNotReadAgainAndItsEndFollowsItsBytes() {
        channel.pipeline().addLast(new Socket(), intake, new Decoder());
        ChannelHandlerContext gate = channel.pipeline().context(intake);
        intake.setPaused(gate, true);
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[10]));
        channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        seen.clear();

        for (boolean pause : List.of(false, true, false)) intake.setPaused(gate, pause);

        assertThat(seen).containsExactly("bytes", ChannelInputShutdownEvent.INSTANCE);
    }
}
