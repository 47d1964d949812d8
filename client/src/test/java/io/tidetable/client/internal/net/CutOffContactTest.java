package io.tidetable.client.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.tidetable.client.ClientOptions;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.jobs.JobDirectory;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The operator names the one node that still answers. Its map names another, which may be silent. Nothing is sent here. */
class CutOffContactTest {
    private static final String NAMED = "127.0.0.1:1";
    private static final String OTHER = "127.0.0.1:2";

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final Dispatcher dispatcher = new Dispatcher(
            ClientOptions.of(List.of(NAMED)), new ClientOptions.Network(loops, NioSocketChannel.class), null);
    private final long now = System.nanoTime();

    @AfterEach
    void stop() {
        var unused = loops.shutdownGracefully();
    }

    @Test
    void aCallThatNeedsNoQuorumStaysWithTheNodeThatAnswers() {
        dispatcher.onMap(NAMED, map(true), now);

        assertThat(call().withoutQuorum().route(now)).isEqualTo(NAMED);
        assertThat(MapCall.any(dispatcher).route(now)).isEqualTo(NAMED);
        assertThat(call().route(now)).isEqualTo(OTHER);
    }

    @Test
    void itLeavesThatNodeForOneWithAController() {
        dispatcher.onMap(NAMED, map(true), now);
        dispatcher.onMap(OTHER, map(false), now);

        assertThat(call().withoutQuorum().route(now)).isEqualTo(OTHER);
    }

    @Test
    void itLeavesThatNodeWhenItFails() {
        dispatcher.onMap(NAMED, map(true), now);
        dispatcher.links().suspect(NAMED, now);

        assertThat(call().withoutQuorum().route(now)).isEqualTo(OTHER);
    }

    private NodeCall<Reply.StatusReport> call() {
        return new NodeCall<>(dispatcher, Reply.StatusReport.class, Request.GetStatus::new);
    }

    private static Reply map(boolean cutOff) {
        return new Reply.ClusterMap(
                0,
                7,
                1,
                1,
                500,
                List.of(new Reply.Endpoint("n1", NAMED), new Reply.Endpoint("n2", OTHER)),
                List.of(0, 1),
                new Catalog(1, List.of(new Catalog.Table(Catalog.DEAD_LETTERS, List.of(), 0)), List.of()),
                cutOff,
                JobDirectory.EMPTY,
                Reply.Withheld.NOTHING);
    }
}
