package io.tidetable.gateway.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.TestGateway;
import io.tidetable.gateway.TwoAccounts;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.FieldSource;

/** The rules that hold for all commands. Only those of {@code COMMAND LIST} run, and a new one fails the first test until it has a sample here. */
class EveryCommandTest {
    /** Their replies cannot say that they are stale. */
    private static final List<String> PLAIN_READS = List.of(
            "HGET viewers:ann views",
            "HMGET viewers:ann views",
            "HGETALL viewers:ann",
            "HEXISTS viewers:ann views",
            "HLEN viewers:ann",
            "HKEYS viewers:ann",
            "HVALS viewers:ann",
            "EXISTS viewers:ann",
            "SCAN 0 MATCH viewers:*",
            "SCAN 0 MATCH viewers:* WHERE note x");

    /** Their replies have the epoch, and then the stale mark. */
    private static final List<String> DATED_READS = List.of(
            "HMGET viewers:ann _epoch _stale",
            "TT.GET viewers:ann viewers:bob",
            "TT.MGET viewers FIELDS 1 views KEYS ann",
            "TT.HISTORY viewers:ann",
            "TT.ASOF viewers:ann " + TwoAccounts.NOW_MILLIS,
            "TT.QUERY viewers",
            "TT.QUERY viewers ORDER views",
            "TT.QUERY viewers BY note:x",
            "TT.WATCH none 0 viewers:ann");

    private static final List<String> READS =
            Stream.concat(PLAIN_READS.stream(), DATED_READS.stream()).toList();
    private static final String WRITE = "TT.UPDATE viewers:ann 1 DELETE";
    private static final List<String> WITHOUT_ROWS = List.of(
            "TT.SESSION",
            "CLUSTER INFO",
            "READONLY",
            "READWRITE",
            "PING",
            "ECHO a",
            "SELECT 0",
            "INFO",
            "CLIENT ID",
            "COMMAND COUNT",
            "HELLO");

    /** They do nothing that needs an account. A transaction holds only reads, which are checked at its end. */
    private static final List<String> FOR_ANYONE = List.of("AUTH", "QUIT", "MULTI", "EXEC", "DISCARD");

    @AutoClose
    private final TwoAccounts ports = new TwoAccounts();

    EveryCommandTest() throws IOException {}

    @Test
    void everyCommandHasASample() throws IOException {
        List<String> listed = reply(send(TwoAccounts.READER, "COMMAND LIST"))
                .lines()
                .filter(line -> !line.matches("[*$+].*"))
                .map(name -> name.toUpperCase(Locale.ROOT))
                .toList();

        assertThat(Stream.concat(needingALogin(), FOR_ANYONE.stream()).map(sample -> sample.split(" ", 2)[0]))
                .hasSameElementsAs(listed);
        assertThat(Arrays.stream(RowQuery.Verb.values()).map(verb -> verb.name().replace('_', '.')))
                .isSubsetOf(listed);
    }

    /** P4: such a node's rows may be older than those that the pool has had from another. */
    @ParameterizedTest
    @FieldSource("io.tidetable.gateway.TwoAccounts#NAMES")
    void aNodeThatIsCutOffTakesNoWriteAndGivesNoRows(String account) throws IOException {
        for (String read : READS)
            assertThat(reply(send(account, read))).as(read).doesNotContain("\r\n-");
        ports.gateway.node.cutOff = true;
        ports.gateway.node.stale = true;

        List<String> commands = new ArrayList<>(READS);
        commands.add("MULTI\r\nTT.GET viewers:ann\r\nEXEC");
        if (account.equals(TwoAccounts.WRITER)) commands.add(WRITE);
        List<Socket> sent = new ArrayList<>();
        for (String command : commands) sent.add(send(account, command));

        for (int i = 0; i < sent.size(); i++)
            assertThat(reply(sent.get(i))).as(commands.get(i)).contains("\r\n-UNAVAILABLE");
    }

    /** P6. */
    @Test
    void aStaleRowIsMarkedOrRefusedEvenAfterReadOnly() throws IOException {
        ports.gateway.node.stale = true;

        for (String account : TwoAccounts.NAMES) {
            for (String read : PLAIN_READS)
                assertThat(reply(send(account, "READONLY\r\n" + read))).as(read).startsWith("+OK\r\n+OK\r\n-STALE");
            for (String read : DATED_READS)
                assertThat(reply(send(account, "READONLY\r\n" + read)))
                        .as(read)
                        .containsPattern(":1\r\n:1\r\n|\r\n1\r\n\\$4\r\ntrue");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aRevocationEndsEveryConnectionThatHasUsedTheLogin(TwoAccounts.Revocation revocation) throws IOException {
        List<Socket> open = new ArrayList<>();
        for (String command : needingALogin().toList()) {
            open.add(send(TwoAccounts.WRITER, command));
            assertThat(open.getLast().getInputStream().read()).isEqualTo('+');
        }

        ports.revokeWriter(revocation);

        for (Socket socket : open) TwoAccounts.assertEnds(socket);
        Stream<String> refused = revocation == TwoAccounts.Revocation.RIGHTS
                ? Stream.concat(READS.stream(), Stream.of(WRITE))
                : needingALogin();
        for (String command : refused.toList())
            assertThat(reply(send(TwoAccounts.WRITER, command))).as(command).containsPattern("\r\n-NO(AUTH|PERM) ");
    }

    private static Stream<String> needingALogin() {
        return Stream.of(READS, List.of(WRITE), WITHOUT_ROWS).flatMap(List::stream);
    }

    private Socket send(String account, String commands) throws IOException {
        Socket socket = TestGateway.open(ports.gateway.respPort());
        String login = TestGateway.resp("AUTH", account, ports.secretOf(account));
        socket.getOutputStream().write((login + commands + "\r\n").getBytes(UTF_8));
        return socket;
    }

    private static String reply(Socket sent) throws IOException {
        try (sent) {
            sent.shutdownOutput();
            return new String(sent.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
