package io.tidetable.peer;

import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.TimeoutOptions;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.protocol.ProtocolVersion;
import io.tidetable.bench.load.Side;
import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;

/**
 * Where things listen, and what Valkey holds. Shard n has the keys of Flink's subtask n, so a subtask writes to one primary.
 *
 * <pre>
 * KEY               the job's fields, a packed {@link Row}; only Flink writes it
 * m:KEY             label, strikes and flag, as a bit field; only moderators write it
 * outbox            a stream of the updates that the job must see
 * progress:TABLE    every event up to this time is in that table's rows on this shard
 * </pre>
 */
public record Shards(int count, int basePort) implements Serializable {
    public static final int KEY_GROUPS = 120;
    public static final String OUTBOX = "outbox";
    public static final String HOST = "127.0.0.1";

    private static final int PORTS_PER_SHARD = 10;
    private static final int EVENT_PORT = 3;

    public int of(String key) {
        return KeyGroupRangeAssignment.assignKeyToParallelOperator(key, KEY_GROUPS, count);
    }

    /** The shard's primary has the first of its ports, and the replicas the next two. */
    public int port(int shard, int offset) {
        return basePort + PORTS_PER_SHARD * shard + offset;
    }

    public int eventPort(int shard) {
        return port(shard, EVENT_PORT);
    }

    public static RedisClient client() {
        RedisClient client = RedisClient.create();
        client.setOptions(ClientOptions.builder()
                .protocolVersion(ProtocolVersion.RESP2)
                .autoReconnect(false)
                .timeoutOptions(TimeoutOptions.create())
                .build());
        return client;
    }

    public StatefulRedisConnection<byte[], byte[]> connect(RedisClient client, int shard) {
        return client.connect(ByteArrayCodec.INSTANCE, RedisURI.create(HOST, port(shard, 0)));
    }

    public List<StatefulRedisConnection<byte[], byte[]>> connectAll(RedisClient client) {
        return IntStream.range(0, count)
                .mapToObj(shard -> connect(client, shard))
                .toList();
    }

    public static byte[] moderationKey(String key) {
        return Input.bytes("m:" + key);
    }

    public static byte[] progressKey(Side side) {
        return Input.bytes("progress:" + side.table());
    }
}
