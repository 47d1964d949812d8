package io.tidetable.gateway.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.ArrayOutput;
import io.lettuce.core.output.ByteArrayOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
import io.lettuce.core.protocol.ProtocolVersion;
import io.tidetable.gateway.OutsidePrograms;
import io.tidetable.gateway.ReplyDropper;
import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.exceptions.JedisConnectionException;

/** Real clients, through a proxy that loses replies so that updates are sent twice. */
class StockClientsTest {
    private static final byte[] UPDATE = "TT.UPDATE".getBytes(StandardCharsets.UTF_8);

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    @AutoClose
    private final ReplyDropper proxy = new ReplyDropper(gateway.respPort());

    StockClientsTest() throws IOException {}

    @ParameterizedTest
    @EnumSource(names = {"RESP2", "RESP3"})
    void jedisReportsALostReplyAndItsCallerResends(RedisProtocol protocol) {
        var config = DefaultJedisClientConfig.builder()
                .protocol(protocol)
                .clientName("service")
                .timeoutMillis(60_000)
                .build();
        CommandArguments update =
                new CommandArguments(() -> UPDATE).addObjects("viewers:a", "drop-1", "ADD", "views", 5);
        try (RedisClient jedis = RedisClient.builder()
                .hostAndPort("127.0.0.1", proxy.port())
                .clientConfig(config)
                .build()) {
            assertThatThrownBy(() -> jedis.executeCommand(update)).isInstanceOf(JedisConnectionException.class);
            jedis.executeCommand(update);

            assertThat(jedis.hgetAll("viewers:a")).containsEntry("views", "5");
            assertThat(jedis.hmget("viewers:none", "views")).containsOnlyNulls();
            assertThatThrownBy(() -> jedis.del("viewers:a")).hasMessageContaining("TT.UPDATE viewers:a ID DELETE");
        }
        assertThat(gateway.node.received(Request.Update.class)).hasSize(2);
    }

    @ParameterizedTest
    @EnumSource
    void lettuceResendsByItself(ProtocolVersion protocol) {
        ProtocolKeyword update = () -> UPDATE;
        try (var lettuce = io.lettuce.core.RedisClient.create("redis://127.0.0.1:" + proxy.port() + "/0")) {
            lettuce.setOptions(io.lettuce.core.ClientOptions.builder()
                    .protocolVersion(protocol)
                    .build());
            var commands = lettuce.connect().sync();

            List<Object> saved = commands.dispatch(
                    update,
                    new ArrayOutput<>(StringCodec.UTF8),
                    new CommandArgs<>(StringCodec.UTF8).addValues("viewers:a", "drop-1", "ADD", "views", "5"));

            assertThat(saved).containsExactly(2L, 2L);
            assertThat(commands.hgetall("viewers:a")).containsEntry("views", "5");
            assertThat(commands.exists("viewers:a", "viewers:none")).isEqualTo(1);
            assertThat(io.lettuce.core.models.command.CommandDetailParser.parse(commands.command()))
                    .anyMatch(command -> command.getName().equals("tt.update"));
        }
        assertThat(gateway.node.received(Request.Update.class)).hasSize(2);
    }

    /** Spring Data Redis reads the reply to any command that it does not know with this output. */
    @Test
    void anUpdateCanBeAnsweredInAFormThatSpringTakes() {
        try (var lettuce = io.lettuce.core.RedisClient.create("redis://127.0.0.1:" + gateway.respPort())) {
            byte[] saved = lettuce.connect()
                    .sync()
                    .dispatch(
                            () -> UPDATE,
                            new ByteArrayOutput<>(StringCodec.UTF8),
                            new CommandArgs<>(StringCodec.UTF8)
                                    .addValues("viewers:a", "1", "JSON", "ADD", "views", "5"));

            assertThat(saved)
                    .asString(StandardCharsets.UTF_8)
                    .isEqualTo("{\"stamp\":2,\"position\":2,\"key_lifetime_s\":700}");
        }
    }

    @Test
    @OutsidePrograms.Needed
    void ioredisAndNodeRedis() throws Exception {
        OutsidePrograms.run("node", "src/test/js/redis-clients.js", String.valueOf(proxy.port()));

        assertThat(proxy.drops()).isEqualTo(3);
        assertThat(gateway.node.received(Request.Update.class)).hasSize(6);
    }

    @Test
    @OutsidePrograms.Needed
    void redisCli() throws Exception {
        String port = String.valueOf(proxy.port());
        String[] update = {"redis-cli", "-p", port, "TT.UPDATE", "viewers:a b", "drop-1", "ADD", "views", "5"};

        assertThatThrownBy(() -> OutsidePrograms.run(update)).hasMessageContaining("closed the connection");
        OutsidePrograms.run(update);

        assertThat(OutsidePrograms.run("redis-cli", "-p", port, "HGET", "viewers:a b", "views"))
                .isEqualTo("5\n");
        assertThat(OutsidePrograms.run("redis-cli", "-p", port, "--json", "TT.GET", "viewers:a b", "viewers:none"))
                .startsWith("[2,0,[{\"views\":\"5\",")
                .endsWith("},null]]\n");
    }
}
