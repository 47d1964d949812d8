package io.tidetable.gateway.resp;

import static io.tidetable.gateway.TestGateway.resp;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import redis.clients.jedis.Jedis;

class RespCommandsTest {
    @AutoClose
    private final TestGateway gateway = new TestGateway();

    RespCommandsTest() throws IOException {}

    @Test
    void aRowThatThisNodeHasAtHandNeedsNoSocket() throws IOException {
        gateway.node.atHome =
                read -> read.key()[0] == 'a' ? new Reply.Row(read.id(), 1, false, 1, true, new byte[] {14}) : null;
        assertThat(TestGateway.talk(gateway.respPort(), "PING\r\nHGET viewers:a views\r\nHGET viewers:b views\r\n"))
                .isEqualTo("+PONG\r\n$1\r\n7\r\n$-1\r\n");
        assertThat(gateway.node.received(Request.Read.class))
                .singleElement()
                .returns((byte) 'b', read -> read.key()[0]);
    }

    /** redis-py 4 asks for the slots only after it has found this line. */
    @Test
    void infoSaysThatClusterCommandsWork() throws IOException {
        assertThat(talk("INFO\r\n")).contains("\r\ncluster_enabled:1\r\n");
    }

    /** A client in cluster mode refuses to send a command that the server has not listed. */
    @Test
    void listsEveryCommandOfItsOwnThatTheManualNames() throws IOException {
        List<String> documented = Pattern.compile("TT\\.[A-Z]+")
                .matcher(Files.readString(Path.of("../docs/redis.md")))
                .results()
                .map(name -> name.group().toLowerCase(Locale.ROOT))
                .toList();
        assertThat(documented).isNotEmpty();
        assertThat(talk("COMMAND LIST\r\n").lines()).containsAll(documented);
    }

    @Test
    void aRowIsAHashInResp2() throws IOException {
        talk(resp(
                "TT.UPDATE",
                "viewers:a:b",
                "1",
                "add",
                "views",
                "3",
                "SET",
                "sketch",
                "\r\n",
                "SET",
                "model",
                "1,2.5"));

        assertThat(talk("HGET viewers:a:b views\r\n")).isEqualTo("$1\r\n3\r\n");
        assertThat(talk("HMGET viewers:a:b model sketch\r\n")).isEqualTo(resp("[1.0,2.5]", "\r\n"));
        assertThat(talk("hgetall viewers:a:b\r\n"))
                .isEqualTo(resp("views", "3", "banned", "false", "note", "", "sketch", "\r\n", "model", "[1.0,2.5]"));
        assertThat(talk("EXISTS viewers:a:b viewers:x viewers:a:b\r\n")).isEqualTo(":2\r\n");
        assertThat(talk("TT.GET viewers:x viewers:a:b\r\n")).startsWith("*3\r\n:2\r\n:0\r\n*2\r\n$-1\r\n*10\r\n");
    }

    @Test
    void aMissingRowIsEmptyInEitherProtocol() throws IOException {
        String reads = "HGET viewers:x views\r\nHMGET viewers:x views\r\nHGETALL viewers:x\r\n";

        assertThat(talk(reads)).isEqualTo("$-1\r\n*1\r\n$-1\r\n*0\r\n");
        assertThat(talk("HELLO 3\r\n" + reads)).startsWith("%7\r\n").endsWith("_\r\n*1\r\n_\r\n%0\r\n");
    }

    @Test
    void aStaleReadIsRefusedUnlessItsReplyCanSaySo() throws IOException {
        gateway.node.stale = true;

        assertThat(talk("HGET viewers:a views\r\nHMGET viewers:a views\r\nHGETALL viewers:a\r\nEXISTS viewers:a\r\n")
                        .lines())
                .hasSize(4)
                .allMatch(line -> line.startsWith("-STALE "));
        assertThat(talk("TT.GET viewers:a\r\n")).isEqualTo("*3\r\n:1\r\n:1\r\n*1\r\n$-1\r\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            HSET viewers:a banned 1 note hi           | TT.UPDATE viewers:a ID SET banned 1 SET note hi
            HINCRBY viewers:a views 2                 | TT.UPDATE viewers:a ID ADD views 2
            DEL viewers:a                             | TT.UPDATE viewers:a ID DELETE
            HSET viewers:$(x) note a;b                | TT.UPDATE TABLE:KEY ID SET note VALUE
            INCR a                                    | TT.UPDATE TABLE:KEY ID
            NOPE                                      | unknown command 'NOPE'
            HGET viewers:a                            | wrong number of arguments
            HGET a views                              | TABLE:KEY
            HGET nope:a views                         | unknown table 'nope'
            HGET viewers:a nope                       | unknown field 'nope'
            TT.UPDATE viewers:a 1 SET views           | syntax error
            TT.UPDATE viewers:a 1 SET views x         | takes a 64-bit integer
            TT.UPDATE viewers:a 1 ADD banned 1        | not a number
            TT.UPDATE viewers:a 1 DELETE ADD views 1  | either deletes
            TT.SESSION junk                           | malformed session token
            SELECT 1                                  | out of range
            HELLO 4                                   | NOPROTO
            """)
    void aRefusalNamesItsCauseWritesNothingAndKeepsTheConnection(String command, String cause) throws IOException {
        assertThat(talk(command + "\r\nPING\r\n"))
                .startsWith("-")
                .contains(cause)
                .endsWith("\r\n+PONG\r\n")
                .hasLineCount(2);
        assertThat(gateway.node.received(Request.Update.class)).isEmpty();
    }

    @Test
    void usersTextCannotPoseAsAReply() throws IOException {
        assertThat(talk(resp("x\r\n+OK"))).hasLineCount(1);
    }

    @Test
    void anUnknownOutcomeHasItsOwnPrefixAndKeepsTheConnection() throws IOException {
        gateway.node.refuseUpdatesAfterAnUnknownOutcome();

        assertThat(talk("TT.UPDATE viewers:a 1 DELETE\r\nPING\r\n"))
                .startsWith("-UNKNOWN ")
                .endsWith("+PONG\r\n");
    }

    @Test
    void nothingInATransactionRuns() throws IOException {
        assertThat(talk("MULTI\r\nTT.UPDATE viewers:a 1 DELETE\r\nEXEC\r\nPING\r\n"))
                .contains("-EXECABORT ")
                .endsWith("+PONG\r\n");
        assertThat(gateway.node.received(Request.Update.class)).isEmpty();
    }

    @Test
    void nothingRunsAfterQuit() throws IOException {
        assertThat(talk("QUIT\r\nTT.UPDATE viewers:a 1 DELETE\r\n")).isEqualTo("+OK\r\n");
        assertThat(gateway.node.received(Request.Update.class)).isEmpty();
    }

    @Test
    void pipelinedCommandsOnOneRowTakeEffectInOrder() throws IOException {
        String commands = IntStream.range(0, 300)
                .mapToObj(i -> "TT.UPDATE viewers:a " + i + " SET note n" + i + "\r\nHGET viewers:a note\r\n")
                .collect(Collectors.joining());

        assertThat(talk(commands).lines().filter(line -> line.startsWith("n")))
                .isEqualTo(IntStream.range(0, 300).mapToObj(i -> "n" + i).toList());
    }

    @Test
    void pipelinedReadsNeverGoBackAnEpoch() throws IOException {
        CompletableFuture<Void> secondAsked = new CompletableFuture<>();
        gateway.node.interceptor = request -> {
            if (!(request instanceof Request.Read read)) return null;
            if (read.key()[0] == 'a') secondAsked.join();
            else secondAsked.complete(null);
            long epoch = Math.max(read.epoch(), read.key()[0] == 'a' ? 9 : 8);
            return new Reply.Row(read.id(), epoch, false, 1, false, new byte[0]);
        };

        assertThat(talk("TT.GET viewers:a\r\nTT.GET viewers:b\r\n"))
                .isEqualTo("*3\r\n:9\r\n:0\r\n*1\r\n$-1\r\n".repeat(2));
    }

    @Test
    void aNewConnectionsFirstReadWaitsUntilItHasCaughtUp() throws Exception {
        CompletableFuture<Long> committed = new CompletableFuture<>();
        gateway.node.interceptor =
                request -> request instanceof Request.Sync ? new Reply.AtEpoch(request.id(), committed.join()) : null;
        try (Jedis jedis = connect("service")) {
            var read = CompletableFuture.supplyAsync(() -> jedis.hget("viewers:a", "views"));
            await().until(() -> gateway.gauge("requests.in.flight") == 1);
            assertThat(gateway.node.received(Request.Read.class)).isEmpty();

            committed.complete(77L);
            read.join();
        }
        assertThat(gateway.node.received(Request.Read.class))
                .extracting(Request.Read::epoch)
                .containsExactly(77L);
    }

    @Test
    void connectionsOfOneNameAreOneClientAndATokenJoinsOthers() {
        try (Jedis writer = connect("pool");
                Jedis sibling = connect("pool");
                Jedis stranger = connect("other")) {
            List.of(writer, sibling, stranger).forEach(jedis -> jedis.exists("viewers:a"));
            writer.sendCommand(() -> bytes("TT.UPDATE"), "viewers:a", "1", "ADD", "views", "1");
            gateway.node.interceptor = request -> request instanceof Request.Read read
                    ? new Reply.Row(read.id(), read.epoch(), false, 1, read.epoch() >= 2, new byte[0])
                    : null;

            assertThat(sibling.exists("viewers:a")).isTrue();
            assertThat(stranger.exists("viewers:a")).isFalse();
            stranger.sendCommand(() -> bytes("TT.SESSION"), (byte[]) writer.sendCommand(() -> bytes("TT.SESSION")));
            assertThat(stranger.exists("viewers:a")).isTrue();
        }
    }

    private Jedis connect(String name) {
        Jedis jedis = new Jedis("127.0.0.1", gateway.respPort(), 60_000);
        jedis.clientSetname(name);
        return jedis;
    }

    private String talk(String commands) throws IOException {
        return TestGateway.talk(gateway.respPort(), commands);
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
