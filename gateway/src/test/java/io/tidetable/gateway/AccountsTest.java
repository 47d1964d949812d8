package io.tidetable.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Accounts;
import io.tidetable.net.auth.AccountsFile;
import io.tidetable.net.auth.Right;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccountsTest {
    private Path file;
    private String reader;
    private String moderator;

    @BeforeEach
    void makeAccounts(@TempDir Path dir) throws IOException {
        file = dir.resolve("accounts");
        reader = AccountsFile.add(file, "reader", Set.of(Right.READ));
        moderator = AccountsFile.add(file, "moderator", Set.of(Right.READ, Right.UPDATE));
    }

    @Test
    void onlyAnAccountsOwnSecretOpensIt() throws IOException {
        Accounts accounts = Accounts.load(file, false);

        assertThat(accounts.authenticate("reader", reader, new EmbeddedChannel()))
                .contains(new Account("reader", Set.of(Right.READ)));
        assertThat(accounts.authenticate("reader", moderator, new EmbeddedChannel()))
                .isEmpty();
        assertThat(accounts.authenticate("nobody", reader, new EmbeddedChannel()))
                .isEmpty();
        assertThat(accounts.authenticate("", "", new EmbeddedChannel())).isEmpty();
    }

    @Test
    void anOpenClusterGrantsAllButAdminAndStillChecksSecrets() throws IOException {
        Accounts accounts = Accounts.load(file, true);

        assertThat(accounts.authenticate("", "", new EmbeddedChannel())
                        .orElseThrow()
                        .rights())
                .containsExactlyInAnyOrder(Right.READ, Right.UPDATE, Right.INGEST);
        assertThat(accounts.authenticate("reader", "wrong", new EmbeddedChannel()))
                .isEmpty();
    }

    @Test
    void aFilesStreamGetsAnOwnerButTheListsOfFilesAreForAll() throws IOException {
        Accounts accounts = Accounts.load(file, false);
        Account first = accounts.authenticate("moderator", moderator, new EmbeddedChannel())
                .orElseThrow();

        assertThat(accounts.nextOwner(first, "file-0a1b-0", "")).contains("moderator");
        for (String list : Set.of("file-firsts-0", "file-first-0a1b", "file-path-0a1b", "may#skipped-lines"))
            assertThat(accounts.nextOwner(first, list, "")).contains("");
    }

    @Test
    void theFileIsPrivateAndHoldsNoSecret() throws IOException {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        assertThat(file).content().doesNotContain(reader, moderator);
    }

    @Test
    void aDamagedFileIsRefusedWithItsLine() throws IOException {
        Files.writeString(file, Files.readString(file).replace("read,update", "read,write"));
        assertThatThrownBy(() -> Accounts.load(file, false)).hasMessageContaining("line 3: unknown right 'write'");

        Files.writeString(file, "tidetable-accounts 2\n");
        assertThatThrownBy(() -> Accounts.load(file, false)).hasMessageContaining("tidetable-accounts 1");
    }

    @Test
    void httpActsForTheCallersAccount() throws IOException {
        String row = "/v1/tables/viewers/rows/a";
        String delete = "{\"delete\": true}";
        try (TestGateway gateway = new TestGateway(Accounts.load(file, false))) {
            assertThat(gateway.get("/healthz").status()).isEqualTo(200);
            assertThat(gateway.get("/metrics").header("WWW-Authenticate")).startsWith("Basic");
            assertThat(gateway.get(row, basic("reader", moderator)).status()).isEqualTo(401);
            assertThat(gateway.get(row, basic("reader", reader)).status()).isEqualTo(404);
            assertThat(gateway.update(row, delete, basic("reader", reader)).status())
                    .isEqualTo(403);
            assertThat(gateway.update(row, delete, basic("moderator", moderator))
                            .status())
                    .isEqualTo(200);

            assertThat(updaters(gateway)).containsExactly("moderator");
            assertThat(gateway.node.received(Request.Read.class))
                    .as("the reads of an account that cannot update")
                    .isNotEmpty()
                    .allMatch(read -> read.options().equals(ReadOptions.PLAIN.forPool()));
        }
    }

    @Test
    void theRedisProtocolActsForTheCallersAccount() throws IOException {
        String update = "TT.UPDATE viewers:a 1 DELETE\r\n";
        try (TestGateway gateway = new TestGateway(Accounts.load(file, false))) {
            String replies = TestGateway.talk(
                    gateway.respPort(),
                    "PING\r\nHELLO 3\r\n" + update + "AUTH reader x\r\nAUTH reader " + reader + "\r\n" + update
                            + "AUTH moderator:" + moderator + "\r\n" + update);

            assertThat(replies.lines().map(line -> line.replaceAll(" .*", "")))
                    .containsExactly(
                            "-NOAUTH", "-NOAUTH", "-NOAUTH", "-WRONGPASS", "+OK", "-NOPERM", "+OK", "*2", ":2", ":2");
            assertThat(updaters(gateway)).containsExactly("moderator");
        }
    }

    @Test
    void aReloadAdmitsNewAccountsAndHangsUpOnRemovedOnes() throws IOException {
        Accounts accounts = Accounts.load(file, false);
        try (TestGateway gateway = new TestGateway(accounts);
                Socket removed = logIn(gateway, "reader", reader);
                Socket kept = logIn(gateway, "moderator", moderator)) {
            String added = AccountsFile.add(file, "added", Set.of(Right.READ));
            Files.writeString(file, Files.readString(file).replaceAll("reader .*\n", ""));
            assertThat(accounts.reload(file)).containsExactly("added", "reader");

            assertThat(removed.getInputStream().read()).isEqualTo(-1);
            assertThat(gateway.get("/v1/status", basic("reader", reader)).status())
                    .isEqualTo(401);
            assertThat(gateway.get("/v1/status", basic("added", added)).status())
                    .isEqualTo(200);

            Files.writeString(file, "damaged");
            assertThatThrownBy(() -> accounts.reload(file)).isInstanceOf(IOException.class);
            assertThat(accounts.authenticate("added", added, new EmbeddedChannel()))
                    .isPresent();
            kept.getOutputStream().write("PING\r\n".getBytes(UTF_8));
            assertThat(kept.getInputStream().readNBytes(5)).asString().isEqualTo("+PONG");
        }
    }

    @Test
    void anAccountThatCannotUpdateSyncsOnlyIfANodeDoesNotGiveItsEpoch() throws IOException {
        String read = "AUTH reader " + reader + "\r\nEXISTS viewers:a\r\n";
        try (TestGateway gateway = new TestGateway(Accounts.load(file, false))) {
            gateway.node.interceptor =
                    request -> request instanceof Request.GetEpoch ? new Reply.AtEpoch(request.id(), 7) : null;
            assertThat(TestGateway.talk(gateway.respPort(), read)).endsWith(":0\r\n");
            assertThat(gateway.node.received(Request.Read.class))
                    .singleElement()
                    .returns(7L, Request.Read::epoch);
            assertThat(gateway.node.received(Request.Sync.class)).isEmpty();

            gateway.node.interceptor = request -> request instanceof Request.GetEpoch
                    ? new Reply.Refused(request.id(), Refusal.NOT_OWNER, "another map")
                    : null;
            assertThat(TestGateway.talk(gateway.respPort(), read)).endsWith(":0\r\n");
            assertThat(gateway.node.received(Request.Sync.class)).hasSize(1);
        }
    }

    @Test
    void anAccountThatCannotUpdateIsServedThoughNoNewestEpochIsFound() throws IOException {
        try (TestGateway gateway = new TestGateway(Accounts.load(file, false))) {
            gateway.node.interceptor = request -> request instanceof Request.GetEpoch || request instanceof Request.Sync
                    ? new Reply.Refused(request.id(), Refusal.UNAVAILABLE, "epochs lag")
                    : null;
            gateway.node.stale = true;

            assertThat(TestGateway.talk(
                            gateway.respPort(),
                            "AUTH reader " + reader + "\r\nEXISTS viewers:a\r\nHGET viewers:a _stale\r\n"))
                    .contains("-STALE")
                    .endsWith("true\r\n");
        }
    }

    private static Socket logIn(TestGateway gateway, String account, String secret) throws IOException {
        Socket socket = TestGateway.open(gateway.respPort());
        socket.getOutputStream().write(TestGateway.resp("AUTH", account, secret).getBytes(UTF_8));
        assertThat(socket.getInputStream().readNBytes(5)).asString().isEqualTo("+OK\r\n");
        return socket;
    }

    private static Stream<String> updaters(TestGateway gateway) {
        return gateway.node.received().stream()
                .filter(received -> received.request() instanceof Request.Update)
                .map(FakeNode.Received::account);
    }

    private static String[] basic(String account, String secret) {
        byte[] pair = (account + ":" + secret).getBytes(StandardCharsets.UTF_8);
        return new String[] {"Authorization", "Basic " + Base64.getEncoder().encodeToString(pair)};
    }
}
