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
 * What a client in cluster mode asks. Every node answers for every key, so the slots say nothing of where rows are. They
 * only spread the client's commands over the nodes that own partitions, and no command is ever redirected.
 *
 * @param self this node's base address
 */
record ClusterCommands(Connection connection, String self) {
    private static final int SLOTS = 16_384;

    /** A node without a quorum gets no current map, and then gives its last one. */
    private static final long MAP_WAIT_MILLIS = 500;

    private record Shard(Reply.Endpoint node, int firstSlot, int lastSlot) {
        Address port() {
            return Address.parse(node.address()).resp();
        }

        /** Clients expect forty hexadecimal digits. */
        String id() {
            byte[] name = node.node().getBytes(StandardCharsets.UTF_8);
            return "%040x".formatted(Partitioning.hash(name, 0, name.length));
        }
    }

    private interface Description {
        void write(List<Shard> shards, long version, RespWriter out);
    }

    Plan cluster(Command command) {
        command.expectArguments(1, Integer.MAX_VALUE);
        Description description = switch (command.keyword(0)) {
            case "SLOTS" -> (shards, _, out) -> slots(shards, out);
            case "SHARDS" -> (shards, _, out) -> shards(shards, out);
            case "NODES" -> this::nodes;
            case "INFO" -> ClusterCommands::info;
            case "MYID" ->
                (shards, _, out) -> out.bulk(shards.stream()
                        .filter(this::isSelf)
                        .map(Shard::id)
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
                                description.write(shardsOf(map), map.generation(), out);
                                return out;
                            }));
        });
    }

    private static List<Shard> shardsOf(Reply.ClusterMap map) {
        // During a recovery no partition may have an owner, and some clients take an error here for a server without
        // cluster mode.
        Set<Integer> owning = map.owners().stream().filter(owner -> owner >= 0).collect(Collectors.toSet());
        List<Reply.Endpoint> owners = IntStream.range(0, map.nodes().size())
                .filter(node -> owning.isEmpty() || owning.contains(node))
                .mapToObj(map.nodes()::get)
                .sorted(Comparator.comparing(Reply.Endpoint::node))
                .toList();
        if (owners.isEmpty()) throw Failure.Kind.UNAVAILABLE.because("no node has joined the cluster yet");
        return IntStream.range(0, owners.size())
                .mapToObj(i -> new Shard(owners.get(i), i * SLOTS / owners.size(), (i + 1) * SLOTS / owners.size() - 1))
                .toList();
    }

    private boolean isSelf(Shard shard) {
        return shard.node.address().equals(self);
    }

    private static void slots(List<Shard> shards, RespWriter out) {
        out.array(shards.size());
        for (Shard shard : shards) {
            out.array(3).integer(shard.firstSlot).integer(shard.lastSlot);
            out.array(3).bulk(shard.port().host()).integer(shard.port().port()).bulk(shard.id());
        }
    }

    private static void shards(List<Shard> shards, RespWriter out) {
        out.array(shards.size());
        for (Shard shard : shards) {
            Address port = shard.port();
            out.map(2).bulk("slots").array(2).integer(shard.firstSlot).integer(shard.lastSlot);
            out.bulk("nodes").array(1).map(7).bulk("id").bulk(shard.id());
            out.bulk("port").integer(port.port());
            out.bulk("ip").bulk(port.host()).bulk("endpoint").bulk(port.host());
            out.bulk("role").bulk("master").bulk("replication-offset").integer(0);
            out.bulk("health").bulk("online");
        }
    }

    private void nodes(List<Shard> shards, long version, RespWriter out) {
        out.bulk(shards.stream()
                .map(shard -> "%s %s:%d@0 %smaster - 0 0 %d connected %d-%d\n"
                        .formatted(
                                shard.id(),
                                shard.port().host(),
                                shard.port().port(),
                                isSelf(shard) ? "myself," : "",
                                version,
                                shard.firstSlot,
                                shard.lastSlot))
                .collect(Collectors.joining()));
    }

    private static void info(List<Shard> shards, long version, RespWriter out) {
        out.bulk(String.join(
                "\r\n",
                "cluster_state:ok",
                "cluster_slots_assigned:" + SLOTS,
                "cluster_slots_ok:" + SLOTS,
                "cluster_slots_pfail:0",
                "cluster_slots_fail:0",
                "cluster_known_nodes:" + shards.size(),
                "cluster_size:" + shards.size(),
                "cluster_current_epoch:" + version,
                ""));
    }
}
