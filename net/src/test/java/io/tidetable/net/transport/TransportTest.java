package io.tidetable.net.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class TransportTest {
    @Test
    void aClosedConnectionIsNotJudgedByTheSocketThatTakesItsDescriptor() throws Exception {
        assumeTrue(Epoll.isAvailable());
        EventLoopGroup loops = Transport.loops("test", 1);
        try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Channel first = connect(loops, server);
            assertThat(Transport.seesNoLoss(first)).isTrue();

            first.close().sync();
            for (int i = 0; i < 20; i++) connect(loops, server);

            assertThat(Transport.seesNoLoss(first)).isFalse();
        } finally {
            Transport.stop(loops);
        }
    }

    private static Channel connect(EventLoopGroup loops, ServerSocket server) throws InterruptedException {
        return new Bootstrap()
                .group(loops)
                .channel(Transport.socket())
                .handler(new ChannelInboundHandlerAdapter())
                .connect(server.getLocalSocketAddress())
                .sync()
                .channel();
    }
}
