package io.tidetable.gateway.resp;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What HELLO, INFO and COMMAND say of this server. */
final class ServerFacts {
    /** Clients choose their handshake by it. */
    private static final String REDIS_VERSION = "7.2.0";

    /** Arity counts the name, and is negative for "or more". The keys are arguments 1 to {@code lastKey}. A client in cluster mode picks a node by them, and any node will do. */
    private record Entry(String name, int arity, String flag, int lastKey) {}

    private static final List<Entry> COMMANDS = List.of(
            new Entry("hget", 3, "readonly", 1),
            new Entry("hmget", -3, "readonly", 1),
            new Entry("hgetall", 2, "readonly", 1),
            new Entry("scan", -2, "readonly", 0),
            new Entry("tt.query", -2, "readonly", 0),
            new Entry("tt.watch", -4, "readonly", 0),
            new Entry("tt.history", 2, "readonly", 1),
            new Entry("tt.asof", -3, "readonly", 1),
            new Entry("hexists", 3, "readonly", 1),
            new Entry("hlen", 2, "readonly", 1),
            new Entry("hkeys", 2, "readonly", 1),
            new Entry("hvals", 2, "readonly", 1),
            new Entry("exists", -2, "readonly", -1),
            new Entry("tt.get", -2, "readonly", 1),
            new Entry("tt.mget", -7, "readonly", 1),
            new Entry("cluster", -2, "fast", 0),
            new Entry("tt.update", -4, "write", 1),
            new Entry("tt.session", -1, "fast", 0),
            new Entry("readonly", 1, "fast", 0),
            new Entry("readwrite", 1, "fast", 0),
            new Entry("multi", 1, "fast", 0),
            new Entry("exec", 1, "fast", 0),
            new Entry("discard", 1, "fast", 0),
            new Entry("hello", -1, "no_auth", 0),
            new Entry("auth", -2, "no_auth", 0),
            new Entry("quit", -1, "no_auth", 0),
            new Entry("ping", -1, "fast", 0),
            new Entry("echo", 2, "fast", 0),
            new Entry("select", 2, "fast", 0),
            new Entry("info", -1, "fast", 0),
            new Entry("client", -2, "fast", 0),
            new Entry("command", -1, "fast", 0));

    private static final Set<String> NAMES = COMMANDS.stream()
            .map(entry -> entry.name().toUpperCase(Locale.ROOT))
            .collect(Collectors.toUnmodifiableSet());

    private ServerFacts() {}

    /** @param name in upper case */
    static boolean lists(String name) {
        return NAMES.contains(name);
    }

    static RespWriter hello(Connection connection) {
        RespWriter out = connection.reply().map(7);
        out.bulk("server").bulk("tidetable");
        out.bulk("version").bulk(REDIS_VERSION);
        out.bulk("proto").integer(connection.speaksResp3() ? 3 : 2);
        out.bulk("id").integer(connection.id());
        out.bulk("mode").bulk("standalone");
        out.bulk("role").bulk("master");
        return out.bulk("modules").array(0);
    }

    static RespWriter info(RespWriter out) {
        return out.bulk(String.join(
                "\r\n",
                "# Server",
                "server_name:tidetable",
                "redis_version:" + REDIS_VERSION,
                "redis_mode:standalone",
                "",
                "# Persistence",
                "loading:0",
                "",
                "# Replication",
                "role:master",
                "",
                "# Cluster",
                "cluster_enabled:1",
                ""));
    }

    static RespWriter command(Command command, RespWriter out) {
        return switch (command.count() == 0 ? "INFO" : command.keyword(0)) {
            case "INFO" -> describe(command, out);
            case "COUNT" -> out.integer(COMMANDS.size());
            case "DOCS" -> out.map(0);
            case "LIST" -> {
                out.array(COMMANDS.size());
                COMMANDS.forEach(entry -> out.bulk(entry.name()));
                yield out;
            }
            default -> throw command.unknownSubcommand();
        };
    }

    private static RespWriter describe(Command command, RespWriter out) {
        List<String> names = command.count() > 1
                ? IntStream.range(1, command.count()).mapToObj(command::text).toList()
                : COMMANDS.stream().map(Entry::name).toList();
        out.array(names.size());
        for (String name : names)
            COMMANDS.stream()
                    .filter(entry -> entry.name().equalsIgnoreCase(name))
                    .findFirst()
                    .ifPresentOrElse(entry -> describe(entry, out), out::nothing);
        return out;
    }

    private static void describe(Entry entry, RespWriter out) {
        int firstKey = entry.lastKey() == 0 ? 0 : 1;
        out.array(7).bulk(entry.name()).integer(entry.arity());
        out.array(1).status(entry.flag());
        out.integer(firstKey).integer(entry.lastKey()).integer(firstKey).array(0);
    }
}
