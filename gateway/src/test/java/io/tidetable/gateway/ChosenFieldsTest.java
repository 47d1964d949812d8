package io.tidetable.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Projection;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of chosen fields and of many keys, through both ports. */
class ChosenFieldsTest {
    private static final String ROW = "/v1/tables/viewers/rows/a";

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    ChosenFieldsTest() throws IOException {
        talk("TT.UPDATE viewers:a 1 SET views 3 SET banned true SET note hi\r\n");
    }

    @Test
    void onlyTheChosenFieldsAreAskedOfTheOwner() throws IOException {
        assertThat(gateway.get(ROW + "?fields=note,banned,note").body())
                .isEqualTo("{\"epoch\":2,\"stale\":false,\"row\":{\"banned\":true,\"note\":\"hi\"}}\n");
        assertThat(talk("HMGET viewers:a note _epoch banned note\r\n")).isEqualTo("*4 $2 hi $1 2 $4 true $2 hi");
        assertThat(gateway.node.received(Request.Read.class))
                .extracting(Request.Read::fields)
                .containsOnly(new Projection(new byte[] {0b110}));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"a?fields=nope", "missing?fields=views,nope", "a?fields=", "a?fields=views,", "a?field=views"})
    void anUnknownFieldIsRefusedOverHttp(String rest) {
        assertThat(gateway.get("/v1/tables/viewers/rows/" + rest).status()).isEqualTo(400);
    }

    @Test
    void eachKeyOfAReadHasItsOwnFields() {
        String keys = "{'keys': [{'table': 'viewers', 'key': 'a', 'fields': %s}, {'table': 'viewers', 'key': 'b'},"
                + " {'fields': [], 'table': 'viewers', 'key': 'a'}]}";
        assertThat(gateway.post("/v1/read", keys.formatted("['model']").replace('\'', '"'))
                        .json()
                        .get("rows"))
                .hasToString("[{\"model\":[0.0,0.0]},null,{}]");
        for (String wrong : List.of("['nope']", "'views'", "[1]", "null"))
            assertThat(gateway.post("/v1/read", keys.formatted(wrong).replace('\'', '"'))
                            .status())
                    .isEqualTo(400);
        assertThat(gateway.update(ROW + "?fields=views", "{\"delete\": true}").status())
                .isEqualTo(400);
    }

    @Test
    void mgetGivesOneFlatListEvenIfStale() throws IOException {
        gateway.node.stale = true;
        assertThat(talk("tt.mget viewers fields 2 note views keys a KEYS a\r\n"))
                .isEqualTo("*3 :2 :1 *6 $2 hi $1 3 $-1 $-1 $2 hi $1 3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "viewers FIELDS 1 views KEYS",
                "viewers FIELDS 2 views KEYS a",
                "viewers FIELDS 0 KEYS a",
                "viewers FIELDS -1 KEYS a",
                "viewers FIELDS 99999999999 KEYS a",
                "viewers 1 views KEYS a",
                "viewers FIELDS 1 nope KEYS a",
                "nope FIELDS 1 views KEYS a",
                "viewers FIELDS 2 views views KEYS a"
            })
    void aWrongMgetGetsOneError(String arguments) throws IOException {
        assertThat(TestGateway.talk(gateway.respPort(), "TT.MGET " + arguments + "\r\nPING\r\n"))
                .matches("-ERR [^\r]*\r\n\\+PONG\r\n");
    }

    @Test
    void aReadTakesTenThousandKeys() throws IOException {
        assertThat(talk(mget(10_000))).isEqualTo("*3 :2 :0 *10000" + " $1 3".repeat(10_000));
        assertThat(talk(mget(10_001))).startsWith("-ERR a read takes at most 10000 keys");
        String key = "{\"table\": \"viewers\", \"key\": \"a\"}";
        assertThat(gateway.post("/v1/read", "{\"keys\": " + Collections.nCopies(10_000, key) + "}")
                        .json()
                        .get("rows"))
                .hasSize(10_000);
    }

    @Test
    void pipelinedReadsFailApartAndKeepTheirOrderAroundAnUpdate() throws IOException {
        try (Socket socket = TestGateway.open(gateway.respPort())) {
            // Reads are joined only once the connection has its catalog.
            socket.getOutputStream().write("EXISTS viewers:a\r\n".getBytes(StandardCharsets.UTF_8));
            assertThat(socket.getInputStream().readNBytes(4)).asString().isEqualTo(":1\r\n");
            gateway.node.interceptor = request -> !(request instanceof Request.Read read)
                    ? null
                    : switch (read.key()[0]) {
                        case 's' -> new Reply.Row(read.id(), Math.max(2, read.epoch()), true, 1, false, new byte[0]);
                        case 'f' -> new Reply.Refused(read.id(), Refusal.FORBIDDEN, "no");
                        default -> null;
                    };
            String reads = Stream.of("a", "stale", "forbidden", "", "a")
                    .map(key -> "HGET viewers:" + key + " views\r\n")
                    .collect(Collectors.joining());
            socket.getOutputStream()
                    .write((reads + "TT.UPDATE viewers:a 2 ADD views 1\r\nHGET viewers:a views\r\n")
                            .getBytes(StandardCharsets.UTF_8));
            socket.shutdownOutput();
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8).lines())
                    .map(line -> line.replaceAll(" .*", ""))
                    .containsExactly("$1", "3", "-STALE", "-NOPERM", "-ERR", "$1", "3", "*2", ":3", ":3", "$1", "4");
        }
    }

    private static String mget(int keys) {
        return TestGateway.resp(Stream.concat(
                        Stream.of("TT.MGET", "viewers", "FIELDS", "1", "views", "KEYS"),
                        Collections.nCopies(keys, "a").stream())
                .toArray(String[]::new));
    }

    private String talk(String commands) throws IOException {
        return TestGateway.talk(gateway.respPort(), commands)
                .replace("\r\n", " ")
                .strip();
    }
}
