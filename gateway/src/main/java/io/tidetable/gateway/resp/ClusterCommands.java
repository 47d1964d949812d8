package io.tidetable.gateway.resp;

import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import io.tidetable.net.transport.Address;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Reply;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a client in cluster mode asks. Every node answers for every key, so the slots say nothing of where rows are, and no command is ever
 * redirected. Such a client scans each master that has slots, and a node cannot tell it from a plain client that scans only there. So a client
 * is told of one master with all slots, and of the other nodes for when that one is lost. Different clients get different masters.
 *
 * @param self this node's base address
 */
record ClusterCommands(Connection connection, String self) {
    private static final int SLOTS = 16_384;

    /** A node without a quorum gets no current map, and then gives its last one. */
    private static final long MAP_WAIT_MILLIS = 500;

    private record Server(Reply.Endpoint node) {
        Address port() {
            return Address.parse(node.address()).resp();
        }

        /** Clients expect forty hexadecimal digits. */
        String id() {
            return "%040x".formatted(hash(node.node()));
        }
    }

    private interface Description {
        /** @param servers the caller's master, and then the others */
        void write(List<Server> servers, long version, RespWriter out);
    }

    Plan cluster(Command command) {
        command.expectArguments(1, Integer.MAX_VALUE);
        Description description = switch (command.keyword(0)) {
            case "SLOTS" -> (servers, _, out) -> slots(servers, out);
            case "SHARDS" -> (servers, _, out) -> shards(servers, out);
            case "NODES" -> this::nodes;
            case "INFO" -> ClusterCommands::info;
            case "MYID" ->
                (servers, _, out) -> out.bulk(servers.stream()
                        .filter(this::isSelf)
                        .map(Server::id)
                        .findAny()
                        .orElse("0".repeat(40)));
            default -> throw command.unknownSubcommand();
        };
        return new Plan(Footprint.NOTHING, Operation.OTHER, () -> {
            RespWriter out = connection.reply();
            return connection
                    .seat()
                    .forUpdates()
                    .thenCompose(open -> open.client()
                            .refresh()
                            .orTimeout(MAP_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                            .handle((_, _) -> {
                                Reply.ClusterMap map = open.client().map();
                                description.write(serversOf(map, connection.caller()), map.generation(), out);
                                return out;
                            }));
        });
    }

    /** Every node gives a caller the same order, and the loss of a node changes only its own callers' master. */
    private static List<Server> serversOf(Reply.ClusterMap map, String caller) {
        // During a recovery no partition may have an owner, and some clients take an error here for a server without
        // cluster mode.
        Set<Integer> owning = map.owners().stream().filter(owner -> owner >= 0).collect(Collectors.toSet());
        List<Server> owners = IntStream.range(0, map.nodes().size())
                .filter(node -> owning.isEmpty() || owning.contains(node))
                .mapToObj(map.nodes()::get)
                .sorted(Comparator.comparingLong(node -> hash(node.node() + " " + caller)))
                .map(Server::new)
                .toList();
        if (owners.isEmpty()) throw Failure.Kind.UNAVAILABLE.because("no node has joined the cluster yet");
        return owners;
    }

    private static long hash(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return Partitioning.hash(bytes, 0, bytes.length);
    }

    private boolean isSelf(Server server) {
        return server.node.address().equals(self);
    }

    private static void slots(List<Server> servers, RespWriter out) {
        out.array(1).array(2 + servers.size()).integer(0).integer(SLOTS - 1);
        for (Server server : servers)
            out.array(3)
                    .bulk(server.port().host())
                    .integer(server.port().port())
                    .bulk(server.id());
    }

    private static void shards(List<Server> servers, RespWriter out) {
        out.array(1).map(2).bulk("slots").array(2).integer(0).integer(SLOTS - 1);
        out.bulk("nodes").array(servers.size());
        for (Server server : servers) {
            Address port = server.port();
            out.map(7).bulk("id").bulk(server.id());
            out.bulk("port").integer(port.port());
            out.bulk("ip").bulk(port.host()).bulk("endpoint").bulk(port.host());
            out.bulk("role").bulk(server.equals(servers.getFirst()) ? "master" : "replica");
            out.bulk("replication-offset").integer(0);
            out.bulk("health").bulk("online");
        }
    }

    /** Here the others have no role. Lettuce would scan a master without slots, and Redisson by default reads from replicas, after READONLY. */
    private void nodes(List<Server> servers, long version, RespWriter out) {
        var lines = new StringBuilder();
        for (Server server : servers) {
            boolean isMaster = server.equals(servers.getFirst());
            String flags =
                    isMaster ? (isSelf(server) ? "myself,master" : "master") : isSelf(server) ? "myself" : "noflags";
            lines.append("%s %s:%d@0 %s - 0 0 %d connected%s\n"
                    .formatted(
                            server.id(),
                            server.port().host(),
                            server.port().port(),
                            flags,
                            version,
                            isMaster ? " 0-" + (SLOTS - 1) : ""));
        }
        out.bulk(lines.toString());
    }

    private static void info(List<Server> servers, long version, RespWriter out) {
        out.bulk(String.join(
                "\r\n",
                "cluster_state:ok",
                "cluster_slots_assigned:" + SLOTS,
                "cluster_slots_ok:" + SLOTS,
                "cluster_slots_pfail:0",
                "cluster_slots_fail:0",
                "cluster_known_nodes:" + servers.size(),
                "cluster_size:1",
                "cluster_current_epoch:" + version,
                ""));
    }
}
