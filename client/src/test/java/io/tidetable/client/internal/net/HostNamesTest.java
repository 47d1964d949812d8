package io.tidetable.client.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostNamesTest {
    @Test
    void aSlowNameHoldsUpNeitherItsCallerNorOtherNames() throws Exception {
        var answers = new Semaphore(0);
        var names = new HostNames(host -> {
            if (host.equals("quick")) return List.of(InetAddress.getLoopbackAddress());
            answers.acquireUninterruptibly();
            throw new UnknownHostException(host);
        });
        var loop = new DefaultEventLoop();
        try {
            Future<List<InetAddress>> slow = names.find("slow", loop);
            Future<List<InetAddress>> quick = names.find("quick", loop);

            assertThat(quick.get()).containsExactly(InetAddress.getLoopbackAddress());
            assertThat(slow.isDone()).isFalse();
            answers.release();
            assertThat(slow.await().cause()).isInstanceOf(UnknownHostException.class);
        } finally {
            answers.release();
            loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }
}
