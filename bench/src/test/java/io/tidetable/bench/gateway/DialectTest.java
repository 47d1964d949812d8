package io.tidetable.bench.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidetable.client.Credentials;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DialectTest implements GatewayReader.Outcomes {
    private static final int NEVER_SAMPLED = 1;
    private static final int ALWAYS_SAMPLED = 0;

    private final List<Boolean> served = new ArrayList<>();
    private final List<Dialect.Sample> samples = new ArrayList<>();

    @Test
    void overTheRedisProtocolOnlyARowCountsAsServed() {
        receive(
                new RespDialect(new Credentials("ann", "secret")),
                NEVER_SAMPLED,
                "+OK\r\n*2\r\n$1\r\na\r\n$2\r\n\r\n\r\n-STALE old\r\n*0\r\n*2\r\n$1\r\na\r\n$0\r\n\r\n");

        assertThat(served).containsExactly(true, false, false, true);
        assertThat(samples).isEmpty();
    }

    @Test
    void aRedisSampleHasItsEpochAndFields() {
        String reply = "*3\r\n:7\r\n:%d\r\n*1\r\n%s\r\n";
        String row = "*4\r\n$1\r\na\r\n$1\r\n5\r\n$1\r\nb\r\n$0\r\n";

        receive(
                new RespDialect(Credentials.NONE),
                ALWAYS_SAMPLED,
                reply.formatted(0, row) + reply.formatted(1, row) + reply.formatted(0, "$-1") + "-BUSY\r\n");

        var whole = new Dialect.Sample(7, Map.of("a", "5", "b", ""));
        assertThat(served).containsExactly(true, false, false, false);
        assertThat(samples).containsExactly(whole, whole, new Dialect.Sample(7, Map.of()));
    }

    @Test
    void overHttpOnlyAFreshRowCountsAsServed() {
        String reply = "HTTP/1.1 %d X\r\ncontent-type: application/json\r\n\r\n{\"epoch\":7,\"stale\":%b,\"row\":%s}\n";
        String row = "{\"a\":[0.5],\"b\":\"x\"}";

        receive(
                new HttpDialect(Credentials.NONE),
                ALWAYS_SAMPLED,
                reply.formatted(200, false, row)
                        + reply.formatted(200, true, row)
                        + reply.formatted(404, false, "null"));

        var whole = new Dialect.Sample(7, Map.of("a", "[0.5]", "b", "x"));
        assertThat(served).containsExactly(true, false, false);
        assertThat(samples).containsExactly(whole, whole, new Dialect.Sample(7, Map.of()));
    }

    @Test
    void aReplyThatComesAfterItsReadWasGivenUpIsNotTakenForAnother() {
        var reader = new GatewayReader(new RespDialect(Credentials.NONE), 0, GatewayReader.SAMPLE_ONE_IN, this);
        var channel = new EmbeddedChannel(reader);

        reader.giveUp(1);
        channel.writeInbound(Unpooled.copiedBuffer("*3\r\n:7\r\n:0\r\n*1\r\n$-1\r\n", StandardCharsets.UTF_8));

        assertThat(served).containsExactly(false);
        assertThat(samples).isEmpty();
    }

    @Override
    public void settled(long number, boolean wasServed) {
        served.add(wasServed);
    }

    @Override
    public void sampled(long number, Dialect.Sample sample) {
        samples.add(sample);
    }

    /** The replies arrive a byte at a time. */
    private void receive(Dialect dialect, int first, String replies) {
        var channel = new EmbeddedChannel(new GatewayReader(dialect, first, GatewayReader.SAMPLE_ONE_IN, this));
        for (byte next : replies.getBytes(StandardCharsets.UTF_8))
            channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {next}));
        channel.finishAndReleaseAll();
    }
}
