package io.tidetable.gateway.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidetable.net.transport.Turns;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandshakeWaitTest {
    private final List<Runnable> nextTurn = new ArrayList<>();
    private final FairShares shares = new FairShares(
            nextTurn::add,
            new Turns() {
                @Override
                public long begin() {
                    return 0;
                }

                @Override
                public void atEnd(Runnable task) {
                    task.run();
                }
            },
            () -> 0);
    private final ByteBuf hello = Unpooled.buffer().writeByte(1);

    @BeforeEach
    void useUpTheTurn() {
        for (int i = 0; i < FairShares.SLICES_PER_TURN; i++)
            assertThat(connect().writeInbound("hello")).isTrue();
    }

    @Test
    void aFurtherHandshakeWaitsForTheNextTurnAndItsLaterBytesDoNot() {
        EmbeddedChannel late = connect();
        assertThat(late.writeInbound(hello)).isFalse();
        assertThat(late.config().isAutoRead()).isFalse();

        nextTurn.removeFirst().run();
        late.writeInbound("request");

        assertThat(late.inboundMessages()).containsExactly(hello, "request");
        assertThat(late.config().isAutoRead()).isTrue();
    }

    @Test
    void aConnectionThatClosesWhileItWaitsKeepsNoBytes() {
        EmbeddedChannel late = connect();
        late.writeInbound(hello);

        late.close().syncUninterruptibly();
        nextTurn.removeFirst().run();

        assertThat(hello.refCnt()).isZero();
        assertThat(late.inboundMessages()).isEmpty();
    }

    private EmbeddedChannel connect() {
        return new EmbeddedChannel(new HandshakeWait(shares.newShare()));
    }
}
