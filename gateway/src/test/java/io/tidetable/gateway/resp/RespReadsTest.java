package io.tidetable.gateway.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.gateway.TestGateway;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import redis.clients.jedis.Jedis;

@Timeout(60)
class RespReadsTest {
    @AutoClose
    private final TestGateway gateway = new TestGateway();

    @AutoClose
    private final Jedis jedis = new Jedis("127.0.0.1", gateway.respPort(), 60_000);

    RespReadsTest() throws IOException {
        talk("TT.UPDATE viewers:a 1 SET views 3\r\n");
    }

    @Test
    void theOtherReadsOfAHashAreAnswered() {
        assertThat(jedis.hlen("viewers:a")).isEqualTo(5);
        assertThat(jedis.hkeys("viewers:a")).containsExactlyInAnyOrder("views", "banned", "note", "sketch", "model");
        assertThat(jedis.hvals("viewers:a")).hasSize(5).startsWith("3", "false");
        assertThat(jedis.hexists("viewers:a", "views")).isTrue();
        assertThat(jedis.hexists("viewers:a", "nope")).isFalse();

        assertThat(jedis.hlen("viewers:x")).isZero();
        assertThat(jedis.hkeys("viewers:x")).isEmpty();
        assertThat(jedis.hvals("viewers:x")).isEmpty();
        assertThat(jedis.hexists("viewers:x", "views")).isFalse();
    }

    @Test
    void aStaleRowIsServedOnlyToThoseWhoAskForItsEpoch() {
        assertThat(jedis.hmget("viewers:x", "_stale", "_epoch", "views")).containsExactly("false", "2", null);
        gateway.node.stale = true;

        assertThat(jedis.hmget("viewers:a", "views", "_epoch", "_stale")).containsExactly("3", "2", "true");
        assertThatThrownBy(() -> jedis.hvals("viewers:a")).hasMessageStartingWith("STALE");
        jedis.readonly();
        assertThatThrownBy(() -> jedis.hgetAll("viewers:a")).hasMessageStartingWith("STALE");
        jedis.readwrite();
        assertThatThrownBy(() -> jedis.hget("viewers:a", "views")).hasMessageStartingWith("STALE");
    }

    @Test
    void theReadOnlyThatALibrarySendsByItselfAcceptsNoStaleRow() throws IOException {
        gateway.node.stale = true;
        String read = "READONLY\r\nHMGET viewers:a views\r\n";

        for (String library : List.of("redis-rs", "valkey-swift", "redis-py", "ioredis"))
            assertThat(talk("CLIENT SETINFO LIB-NAME " + library + "\r\n" + read + read))
                    .matches("\\+OK\r\n(\\+OK\r\n-STALE .*\r\n){2}");
        assertThat(talk("READONLY\r\nHMGET viewers:a views _epoch _stale\r\n")).endsWith("$1\r\n2\r\n$4\r\ntrue\r\n");
    }

    @Test
    void aNewConnectionGetsAStaleRowWhileNoEpochCommits() throws IOException {
        gateway.node.stale = true;
        gateway.node.interceptor = request -> request instanceof Request.Sync ? unavailable(request) : null;
        assertThat(talk("HGET viewers:a _epoch\r\n")).isEqualTo("$1\r\n2\r\n");

        gateway.node.interceptor = request ->
                request instanceof Request.Sync || request instanceof Request.GetEpoch ? unavailable(request) : null;
        assertThat(talk("READONLY\r\nHGET viewers:a views\r\n")).startsWith("+OK\r\n-UNAVAILABLE");
    }

    @Test
    void aLongPipelineWaitsForOneFailedCatchUpAndNotForOneAfterAnother() throws IOException {
        // The other connection starts to catch up as it connects, and must not take the sync that fails.
        jedis.hget("viewers:a", "views");
        var failsFirst = new CompletableFuture<Reply>();
        var syncs = new AtomicInteger();
        gateway.node.interceptor = request -> {
            if (!(request instanceof Request.Sync))
                return request instanceof Request.GetEpoch ? unavailable(request) : null;
            (syncs.getAndIncrement() == 0 ? failsFirst : new CompletableFuture<Reply>()).join();
            return new Reply.Refused(request.id(), Refusal.INVALID, "no");
        };
        try (Socket socket = TestGateway.open(gateway.respPort())) {
            socket.getOutputStream()
                    .write("HGET viewers:a views\r\n".repeat(3000).getBytes(StandardCharsets.UTF_8));
            socket.shutdownOutput();
            await().until(() -> gateway.budgets().inFlight().used() > GatewayLimits.IN_FLIGHT_PER_CONNECTION * 3 / 4);
            failsFirst.complete(null);

            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8).lines())
                    .hasSize(3000)
                    .allMatch(line -> line.startsWith("-UNAVAILABLE") && line.endsWith(": no"));
        }
    }

    @Test
    void eachReadOfAPipelineTakesAStaleRowOrRefusesItByItself() {
        jedis.hget("viewers:a", "views");
        gateway.node.stale = true;
        var pipeline = jedis.pipelined();
        var plain = pipeline.hget("viewers:a", "views");
        var dated = pipeline.hmget("viewers:a", "views", "_stale");
        var plainAgain = pipeline.hget("viewers:a", "views");
        pipeline.sync();

        assertThatThrownBy(plain::get).hasMessageStartingWith("STALE");
        assertThat(dated.get()).containsExactly("3", "true");
        assertThatThrownBy(plainAgain::get).hasMessageStartingWith("STALE");
    }

    @Test
    void theReadsOfATransactionShowOneEpoch() throws IOException {
        gateway.node.interceptor = request -> request instanceof Request.Read read
                ? new Reply.Row(
                        read.id(),
                        Math.max(read.epoch(), read.key()[0] == 'a' ? 8 : 9),
                        false,
                        1,
                        read.key()[0] == 'a',
                        new byte[] {14})
                : null;

        assertThat(
                        talk(
                                "MULTI\r\nHMGET viewers:a _epoch views\r\nEXISTS viewers:a viewers:b\r\nHGET viewers:b views\r\nEXEC\r\n"))
                .isEqualTo("+OK\r\n" + "+QUEUED\r\n".repeat(3) + "*3\r\n*2\r\n$1\r\n9\r\n$1\r\n7\r\n:1\r\n$-1\r\n");
    }

    @Test
    void aTransactionIsAbortedByABadReadOrPastItsLimit() throws IOException {
        assertThat(talk("MULTI\r\nHGET viewers:a\r\nHLEN viewers:a\r\nEXEC\r\nMULTI\r\nEXEC\r\n"))
                .contains("-EXECABORT ")
                .endsWith("+OK\r\n*0\r\n");
        assertThat(talk("MULTI\r\n" + "HLEN viewers:a\r\n".repeat(10_001) + "EXEC\r\n"))
                .contains("-EXECABORT ");
        assertThat(gateway.node.received(Request.Read.class)).isEmpty();
    }

    @Test
    void anEpochIsNotShownUntilEveryOwnerHasIt() {
        assertThat(jedis.hget("viewers:a", "_epoch")).isEqualTo("2");
        // The port asks one epoch ahead, and this node answers for any epoch.
        CompletableFuture<Void> spread = new CompletableFuture<>();
        gateway.node.interceptor = request -> {
            if (request instanceof Request.AwaitEpoch wait && wait.epoch() > 3) spread.join();
            return null;
        };
        byte[] update = "TT.UPDATE".getBytes(StandardCharsets.US_ASCII);
        for (String id : List.of("3", "4")) jedis.sendCommand(() -> update, "viewers:a", id, "SET", "views", id);

        var read = CompletableFuture.supplyAsync(() -> jedis.hget("viewers:a", "_epoch"));
        await().until(() ->
                gateway.node.received(Request.AwaitEpoch.class).stream().anyMatch(wait -> wait.epoch() == 4));
        assertThat(read).isNotDone();
        spread.complete(null);
        assertThat(read.join()).isEqualTo("4");
        assertThat(gateway.node.received(Request.Read.class))
                .allMatch(asked -> asked.options().pooled());
    }

    private static Reply unavailable(Request request) {
        return new Reply.Refused(request.id(), Refusal.UNAVAILABLE, "no epoch came");
    }

    private String talk(String commands) throws IOException {
        return TestGateway.talk(gateway.respPort(), commands);
    }
}
