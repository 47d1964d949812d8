package io.tidetable.client.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.tidetable.client.ClientOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A link finds its node by the node's name. */
@Timeout(60)
class LinksTest {
    private final InetAddress first = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
    private final InetAddress second = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    private final List<ServerSocket> servers = new ArrayList<>();
    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final EventLoop loop = loops.next();
    private final int port = serve(second, 0, Reply.Done::new);
    private final String node = "node:" + port;
    private volatile List<InetAddress> addresses = List.of();
    private final Links links = new Links(
            ClientOptions.of(List.of(node)),
            loop,
            new Packets(loop),
            new ClusterView(List.of(node), null),
            NioSocketChannel.class,
            new HostNames(host -> addresses));

    LinksTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        var unused = loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        for (ServerSocket server : servers) server.close();
    }

    @Test
    void aNamesNextAddressIsTriedWhenNobodyAnswersAtTheFirst() throws InterruptedException {
        addresses = List.of(first, second);

        assertThat(ask()).isEmpty();
        askUntilDone();
    }

    @Test
    void aNodeThatIsNotTheOwnerIsLeftOnceTheNameHasAnotherAddress() throws IOException, InterruptedException {
        serve(first, port, id -> new Reply.Refused(id, Refusal.NOT_OWNER, "another node owns it"));
        addresses = List.of(first);
        assertThat(ask()).containsInstanceOf(Reply.Refused.class);

        addresses = List.of(second);
        askUntilDone();
    }

    private void askUntilDone() throws InterruptedException {
        while (ask().filter(Reply.Done.class::isInstance).isEmpty()) Thread.sleep(20);
    }

    private Optional<Reply> ask() {
        var answer = new CompletableFuture<Optional<Reply>>();
        loop.execute(() -> {
            long now = System.nanoTime();
            var request = new SideRequest(
                    Request.GetMap::new, reply -> answer.complete(Optional.ofNullable(reply)), Long.MAX_VALUE);
            links.to(node, Links.TrafficClass.POINT, now).send(request, now);
        });
        return answer.join();
    }

    /** Takes one connection, welcomes it, and gives that answer to all its requests. Returns the port. */
    private int serve(InetAddress host, int wantedPort, LongFunction<Reply> answer) throws IOException {
        var server = new ServerSocket(wantedPort, 1, host);
        servers.add(server);
        Thread thread = new Thread(new FutureTask<Void>(() -> {
            try (Socket socket = server.accept()) {
                var in = new DataInputStream(socket.getInputStream());
                var out = new DataOutputStream(socket.getOutputStream());
                in.readInt();
                while (true) {
                    Request request = Request.CODEC.decode(in.readNBytes(in.readInt()));
                    byte[] reply = Reply.CODEC.encode(
                            request instanceof Request.Hello ? new Reply.Done(0) : answer.apply(request.id()));
                    out.writeInt(reply.length);
                    out.write(reply);
                }
            }
        }));
        thread.setDaemon(true);
        thread.start();
        return server.getLocalPort();
    }
}
