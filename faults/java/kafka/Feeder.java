import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Usage: {@code Feeder BROKER TOPIC PARTITIONS}. Makes the topic anew, and writes each line {@code PARTITION VALUE} of standard input
 * to it, in transactions that end at a line {@code commit} or {@code abort}. A plain consumer prints what Kafka then holds, as
 * {@code PARTITION OFFSET VALUE}. That, and not what was sent, is what the cluster must apply.
 */
public final class Feeder {
    private static final int PATIENCE_MILLIS = 600_000;

    public static void main(String[] arguments) throws Exception {
        String broker = arguments[0];
        String topic = arguments[1];
        int partitions = Integer.parseInt(arguments[2]);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", broker, "enable.metrics.push", false))) {
            if (admin.listTopics().names().get().contains(topic)) {
                admin.deleteTopics(List.of(topic)).all().get();
            }
            admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 1))).all().get();
        }
        Thread.ofPlatform().daemon().start(() -> print(broker, topic, partitions));

        Map<String, Object> settings = Map.of("bootstrap.servers", broker, "enable.metrics.push", false, "transactional.id", topic,
                "max.block.ms", PATIENCE_MILLIS, "transaction.timeout.ms", PATIENCE_MILLIS, "delivery.timeout.ms", PATIENCE_MILLIS);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            IO.println("ready");
            producer.beginTransaction();
            for (String line = IO.readln(); line != null; line = IO.readln()) {
                if (line.equals("commit") || line.equals("abort")) {
                    // An abort would otherwise drop records before they reach the topic, and leave no gap.
                    producer.flush();
                    if (line.equals("commit")) {
                        producer.commitTransaction();
                    } else {
                        producer.abortTransaction();
                    }
                    IO.println("ready");
                    producer.beginTransaction();
                } else {
                    String[] words = line.split(" ", 2);
                    producer.send(new ProducerRecord<>(topic, Integer.valueOf(words[0]), null, words[1]));
                }
            }
        }
    }

    private static void print(String broker, String topic, int partitions) {
        Map<String, Object> settings = Map.of("bootstrap.servers", broker, "enable.metrics.push", false,
                "isolation.level", "read_committed", "auto.offset.reset", "earliest");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(IntStream.range(0, partitions).mapToObj(n -> new TopicPartition(topic, n)).toList());
            while (true) {
                for (var record : consumer.poll(Duration.ofSeconds(1))) {
                    IO.println(record.partition() + " " + record.offset() + " " + record.value());
                }
            }
        }
    }
}
