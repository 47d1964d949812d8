package io.tidetable.gateway;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.tidetable.net.auth.Accounts;
import io.tidetable.net.auth.AccountsFile;
import io.tidetable.net.auth.Right;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.Derivations;
import io.tidetable.wire.names.KeptHistory;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Ports with an account that only reads and one that also writes, before a node whose empty table has a history and an index. */
public final class TwoAccounts implements AutoCloseable {
    public static final String READER = "reader";
    public static final String WRITER = "writer";
    public static final List<String> NAMES = List.of(READER, WRITER);
    public static final long NOW_MILLIS = 1_000_000;

    /** What an operator takes away. Of the rights, only that to ingest stays. */
    public enum Revocation {
        ACCOUNT,
        SECRET,
        RIGHTS
    }

    public final TestGateway gateway;

    private final Path file = Files.createTempDirectory("accounts").resolve("accounts");
    private final Map<String, String> secrets;
    private final Accounts accounts;

    public TwoAccounts() throws IOException {
        secrets = Map.of(
                READER, AccountsFile.add(file, READER, Set.of(Right.READ)),
                WRITER, AccountsFile.add(file, WRITER, Set.of(Right.READ, Right.UPDATE, Right.INGEST)));
        accounts = Accounts.load(file, false);
        gateway = new TestGateway(accounts);
        gateway.node.catalog = withHistoryAndIndex(FakeNode.CATALOG);
        gateway.node.interceptor = this::usualReply;
    }

    public String secretOf(String account) {
        return secrets.get(account);
    }

    /** Null where the node's own answer will do. */
    public Reply usualReply(Request request) {
        boolean stale = gateway.node.stale;
        return switch (request) {
            case Request.GetEpochTime _ -> new Reply.EpochTime(request.id(), NOW_MILLIS, 1, List.of());
            case Request.Query query
            when query.order() instanceof Request.Query.ByField -> new Reply.Top(query.id(), 1, stale, 1, List.of());
            case Request.Query query ->
                new Reply.Parts(query.id(), List.of(new Reply.Part(new byte[0], Reply.Part.END)), stale);
            default -> null;
        };
    }

    public void revokeWriter(Revocation revocation) throws IOException {
        String before = Files.readString(file);
        Files.writeString(
                file,
                revocation == Revocation.RIGHTS
                        ? before.replaceAll("(?m)^writer \\S+", "writer ingest")
                        : before.replaceAll("writer .*\n", ""));
        if (revocation == Revocation.SECRET)
            AccountsFile.add(file, WRITER, Set.of(Right.READ, Right.UPDATE, Right.INGEST));
        accounts.reload(file);
    }

    /** A stream's heartbeats keep its socket from timing out, so this has a limit of its own. */
    public static void assertEnds(Socket socket) throws IOException {
        try (socket) {
            assertTimeoutPreemptively(
                    Duration.ofSeconds(25), () -> socket.getInputStream().readAllBytes());
        }
    }

    private static Catalog withHistoryAndIndex(Catalog plain) {
        var derivations = new Derivations(
                Map.of("viewers", new KeptHistory(NOW_MILLIS, 10, Map.of("banned", 0L), 0, 0)),
                Map.of("viewers", List.of("note")),
                List.of(),
                Map.of());
        Stream<Catalog.Table> derived = Stream.of(
                        new TableKind.History("viewers").name(), new TableKind.Index("viewers", "note").name())
                .map(name -> new Catalog.Table(name, List.of(), 0));
        return new Catalog(1, Stream.concat(plain.tables().stream(), derived).toList(), plain.sources())
                .declaring(draft -> draft.derivations = derivations);
    }

    @Override
    public void close() throws IOException {
        gateway.close();
        try (Stream<Path> files = Files.list(file.getParent())) {
            for (Path each : files.toList()) Files.delete(each);
        }
        Files.delete(file.getParent());
    }
}
