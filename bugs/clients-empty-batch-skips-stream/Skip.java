import io.tidetable.client.*;

/** One client sends no events for offsets 10 to 1,000 of a stream. The stream's own producer then sends its next ten. */
public class Skip {
    public static void main(String[] arguments) throws Exception {
        try (Tidetable owner = Tidetable.connect(arguments[0]); Tidetable other = Tidetable.connect(arguments[0])) {
            Producer producer = owner.producer(ProducerOptions.of("events").withStream("clicks", 0));
            String first = send(producer);
            if (!arguments[1].equals("True"))
                other.send("clicks", 10, 1000, new EventBatch(other.source("events"))).exceptionally(refused -> null).join();
            String second = send(producer);
            producer.abort();
            Session session = owner.session();
            session.sync();
            long likes = session.get("viewers", "ann").row().getLong("likes");
            System.out.printf("%s: the producer's batches got %s and %s; %d of its 20 events were applied%n",
                    likes == 20 ? "RIGHT" : "BUG", first, second, likes);
        }
    }

    static String send(Producer producer) {
        EventBatch batch = producer.newBatch();
        Schema events = batch.source();
        for (int i = 0; i < 10; i++)
            batch.setString(events.field("viewer"), "ann").setString(events.field("video"), "cats")
                    .setString(events.field("type"), "like").endEvent();
        return producer.send(batch).handle((epoch, failure) -> failure == null ? "success" : Futures.cause(failure).getClass().getSimpleName()).join();
    }
}
