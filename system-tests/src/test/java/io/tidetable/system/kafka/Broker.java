package io.tidetable.system.kafka;

import io.tidetable.tools.cluster.PortBlocks;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A real Kafka broker in a process of its own, on loopback. One port is open, and one demands a password. */
final class Broker implements AutoCloseable {
    static final String PASSWORD = "swordfish-of-the-tests";

    private final Path folder;
    private final Path settings;
    private final Uuid clusterId;
    private final int port;
    private final int securedPort;
    private final int controllerPort;
    private final Admin admin;
    private Process process;

    /** It goes on with the records in the folder's subfolder "data", if there is one. */
    Broker(Path folder) throws Exception {
        this(folder, Uuid.randomUuid(), "");
    }

    /** @param overrides lines of settings */
    private Broker(Path folder, Uuid clusterId, String overrides) throws Exception {
        this.clusterId = clusterId;
        this.folder = Files.createDirectories(folder);
        settings = folder.resolve("server.properties");
        // While the broker is down, an outgoing connection could take a port that the system had chosen.
        port = PortBlocks.findFree(1);
        securedPort = port + 1;
        controllerPort = port + 2;
        Files.writeString(
                settings,
                """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%s,SASL_PLAINTEXT://%s,CONTROLLER://127.0.0.1:%d
                controller.listener.names=CONTROLLER
                listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT
                controller.quorum.voters=1@127.0.0.1:%3$d
                sasl.enabled.mechanisms=PLAIN
                listener.name.sasl_plaintext.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_reader="%s";
                log.dirs=%s
                metric.reporters=
                log.cleaner.backoff.ms=200
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                offsets.retention.minutes=2000000000
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                broker.session.timeout.ms=3000
                broker.heartbeat.interval.ms=300
                """.formatted(address(), securedAddress(), controllerPort, PASSWORD, folder.resolve("data"))
                        + overrides.formatted(address()));
        if (!Files.exists(data())) format();
        start();
        admin = Admin.create(Map.of("bootstrap.servers", address(), "enable.metrics.push", false));
    }

    private void format() throws IOException, InterruptedException {
        Process format =
                java("kafka.tools.StorageTool", "format", "-c", settings.toString(), "--cluster-id=" + clusterId);
        if (format.waitFor() != 0) throw new IOException(Files.readString(folder.resolve("log")));
    }

    private Process java(String... mainAndArguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1"));
        command.addAll(List.of(mainAndArguments));
        File log = folder.resolve("log").toFile();
        var builder = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(Redirect.appendTo(log));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.start();
    }

    /** Starts broker 2 of this one's cluster, which reaches the controller at that address. */
    Broker addSecond(Path home, String controller) throws Exception {
        return new Broker(home, clusterId, """
                process.roles=broker
                node.id=2
                listeners=PLAINTEXT://%s
                controller.quorum.voters=1@""" + controller);
    }

    String controllerAddress() {
        return "127.0.0.1:" + controllerPort;
    }

    String address() {
        return "127.0.0.1:" + port;
    }

    String securedAddress() {
        return "127.0.0.1:" + securedPort;
    }

    Admin admin() {
        return admin;
    }

    void start() throws IOException {
        if (process == null || !process.isAlive()) process = java("kafka.Kafka", settings.toString());
    }

    void kill() {
        process.destroyForcibly().onExit().join();
    }

    Path data() {
        return folder.resolve("data");
    }

    /** Cut while the broker is down, it loses its tail as in a crash before the disk had it. */
    Path firstSegment(String topic, int partition) {
        return data().resolve(topic + "-" + partition).resolve("0".repeat(20) + ".log");
    }

    String topicId(String name) throws Exception {
        return admin.describeTopics(List.of(name))
                .allTopicNames()
                .get()
                .get(name)
                .topicId()
                .toString();
    }

    void createTopic(String name, int partitions) throws Exception {
        admin.createTopics(List.of(new NewTopic(name, partitions, (short) 1)))
                .all()
                .get();
    }

    KafkaProducer<String, String> producer(Map<String, Object> more) {
        Map<String, Object> config = new HashMap<>(more);
        // A new partition may refuse a first batch and take the second, after which the first is out of sequence for
        // ever.
        config.put("max.in.flight.requests.per.connection", 1);
        config.putAll(Map.of("bootstrap.servers", address(), "enable.metrics.push", false));
        return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    }

    /** The topic's committed records: at least that many, and all that it had by the time that it had so many. */
    List<ConsumerRecord<String, String>> consume(String topic, long count) {
        List<ConsumerRecord<String, String>> seen = new ArrayList<>();
        Map<String, Object> config = Map.of(
                "bootstrap.servers", address(), "isolation.level", "read_committed", "enable.metrics.push", false);
        try (var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
            var partitions = consumer.partitionsFor(topic).stream()
                    .map(each -> new TopicPartition(topic, each.partition()))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            KafkaFixture.soon()
                    .pollInSameThread()
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> {
                        consumer.poll(Duration.ofMillis(100)).forEach(seen::add);
                        return seen.size() >= count
                                && partitions.stream()
                                        .allMatch(
                                                one -> consumer.currentLag(one).orElse(1) == 0);
                    });
        }
        return seen;
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
        kill();
    }
}
