package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.avro.Schema;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SchemaRegistryTest extends KafkaFixture {
    private static final String AVRO = """
            {"type": "record", "name": "Event", "fields": [%s
              {"name": "viewer", "type": "string"}, {"name": "video", "type": "string"}, {"name": "type", "type": "string"},
              {"name": "watch_ms", "type": "%s"}, {"name": "ts", "type": "long"}]}""";

    @AutoClose
    private final StubRegistry registry = new StubRegistry();

    SchemaRegistryTest() throws IOException {}

    @Test
    void recordsOfANewAvroSchemaWaitWhileTheRegistryIsDown() throws Exception {
        broker.createTopic(topic, 1);
        sendAvro(AVRO.formatted("", "int"), 1);
        deployFormat("avro");
        awaitEvents(0, LongStream.of(1));
        awaitStale(false);

        registry.down = true;
        sendAvro(AVRO.formatted("{\"name\": \"device\", \"type\": \"string\"},", "long"), 2);
        sendAvro(AVRO.formatted("", "int"), 3);
        awaitProblem("the schema registry at " + registry.url() + " does not answer");
        awaitStale(true);

        registry.down = false;
        awaitEvents(0, LongStream.of(1, 2, 3));
        awaitStale(false);
        assertThat(deadLetters()).isEmpty();
    }

    @Test
    void theDeployThatMendsTheFormatChecksTheCredentialsAndTheFields() throws Exception {
        broker.createTopic(topic, 1);
        String schema = AVRO.formatted("", "int").replace("watch_ms", "watched");
        String json = """
                {"viewer": "ann", "video": "v", "type": "view", "watched": 1, "ts": 1}""";
        send(StubRegistry.avro(registry.register("AVRO", schema), new Schema.Parser().parse(schema), json));
        deploy();
        assertThatThrownBy(() -> deploy("format", "avro", "schema.registry.url", registry.url()))
                .hasMessageContaining("refuses the credentials");
        assertThatThrownBy(() -> deployFormat("avro")).hasMessageContaining("missing=watch_ms");
    }

    @Test
    void protobufIsRead() throws Exception {
        broker.createTopic(topic, 1);
        int id = registry.register("PROTOBUF", """
                syntax = "proto3";
                message Event {
                  enum Type { VIEW = 0; }
                  string viewer = 1; string video = 2; Type type = 3; int64 watch_ms = 4; int64 ts = 5;
                }""");
        var body = new ByteArrayOutputStream();
        CodedOutputStream out = CodedOutputStream.newInstance(body);
        out.writeSInt32NoTag(0);
        out.writeString(1, topic + "-0");
        out.writeString(2, "v");
        out.writeInt64(4, 7);
        out.writeInt64(5, 7);
        out.flush();
        send(StubRegistry.framed(id, body.toByteArray()));
        deployFormat("protobuf");
        awaitEvents(0, LongStream.of(7));
    }

    private void deployFormat(String format) {
        deploy(
                "format",
                format,
                "schema.registry.url",
                registry.url(),
                "schema.registry.basic.auth.user.info",
                StubRegistry.USER_INFO);
    }

    private void sendAvro(String schema, long number) throws Exception {
        String json = """
                {"device": "tv", "viewer": "%s-0", "video": "v", "type": "view", "watch_ms": %d, "ts": %2$d}""".formatted(topic, number);
        if (!schema.contains("device")) json = json.replace("\"device\": \"tv\", ", "");
        send(StubRegistry.avro(registry.register("AVRO", schema), new Schema.Parser().parse(schema), json));
    }

    private void send(byte[] value) throws Exception {
        try (var bytes = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", broker.address()),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
            bytes.send(new ProducerRecord<>(topic, value)).get();
        }
    }
}
