package io.tidetable.bench.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DialectTest {
    @Test
    void overTheRedisProtocolOnlyARowCountsAsServed() {
        assertThat(outcomes(
                        Dialect.RESP, "*2\r\n$1\r\na\r\n$2\r\n\r\n\r\n-STALE old\r\n*0\r\n*2\r\n$1\r\na\r\n$0\r\n\r\n"))
                .containsExactly(true, false, false, true);
    }

    @Test
    void overHttpOnlyAFreshRowCountsAsServed() {
        String reply = "HTTP/1.1 %d X\r\ncontent-type: application/json\r\n\r\n{\"stale\":%b}\n";

        assertThat(outcomes(
                        Dialect.HTTP,
                        reply.formatted(200, false) + reply.formatted(200, true) + reply.formatted(404, false)))
                .containsExactly(true, false, false);
    }

    /** The replies arrive a byte at a time. */
    private static List<Boolean> outcomes(Dialect dialect, String replies) {
        List<Boolean> outcomes = new ArrayList<>();
        EmbeddedChannel channel =
                new EmbeddedChannel(new GatewayReader(dialect, 0, 1, (_, served) -> outcomes.add(served)));
        for (byte next : replies.getBytes(StandardCharsets.UTF_8))
            channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {next}));
        channel.finishAndReleaseAll();
        return outcomes;
    }
}
