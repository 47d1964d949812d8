import io.tidetable.client.*;

/** Feed ADDRESS... gives one producer a view by ann every 50 ms, and prints the monotonic time at which each send returned. */
public class Feed {
    public static void main(String[] addresses) throws InterruptedException {
        try (Tidetable client = Tidetable.connect(addresses);
                Producer producer = client.producer("events")) {
            Schema events = client.source("events");
            while (true) {
                EventBatch batch = producer.newBatch();
                batch.setString(events.field("viewer"), "ann").setString(events.field("video"), "cats");
                batch.setString(events.field("type"), "view").endEvent();
                producer.send(batch);
                System.out.println(System.nanoTime());
                Thread.sleep(50);
            }
        }
    }
}
