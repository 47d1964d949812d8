package io.tidetable.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;

class KeepAliveTest {
    @Test
    void eachTransportProbesAnIdleConnectionWithinFourMinutes() {
        if (Epoll.isAvailable()) assertProbed(new EpollSocketChannel(), EpollChannelOption.TCP_KEEPIDLE);
        assertProbed(new NioSocketChannel(), NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE));
    }

    private static void assertProbed(Channel channel, ChannelOption<Integer> idleSeconds) {
        try {
            Transport.keepAlive(channel);

            assertThat(channel.config().getOption(ChannelOption.SO_KEEPALIVE)).isTrue();
            assertThat(channel.config().getOption(idleSeconds)).isLessThan(240);
        } finally {
            channel.unsafe().closeForcibly();
        }
    }
}
