package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.channel.ChannelException;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
public class NoSocketTest {
    /** As in a process that has no file descriptor left. */
    public static final class Unmade extends NioSocketChannel {
        public Unmade() {
            super(noSocket());
        }

        private static java.nio.channels.SocketChannel noSocket() {
            throw new ChannelException(new IOException("Too many open files"));
        }
    }

    /** Netty tells listeners of this failure on its global thread, which must not touch a link. So that thread is held. */
    @Test
    void theCauseIsNamedFromTheClientsOwnThread() throws IOException {
        var loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        var resume = new Semaphore(0);
        GlobalEventExecutor.INSTANCE.execute(resume::acquireUninterruptibly);
        try (var cluster = new FakeCluster()) {
            var options = cluster.options().withEventLoops(loops, Unmade.class).withTimeout(Duration.ofSeconds(2));
            assertThatExceptionOfType(TidetableException.class)
                    .isThrownBy(() -> Tidetable.connect(options).close())
                    .withMessageContaining("Too many open files");
        } finally {
            resume.release();
            var unused = loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }
}
