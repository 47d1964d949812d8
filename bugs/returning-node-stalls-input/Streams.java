import io.tidetable.client.EventBatch;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** Streams ADDRESS COUNT: sends one event in each of so many streams, and prints how many were committed. */
public final class Streams {
    private static final int UNDER_WAY = 20_000;

    public static void main(String[] arguments) throws InterruptedException {
        var made = new AtomicInteger();
        try (Tidetable client = Tidetable.connect(arguments[0])) {
            Schema events = client.source("events");
            EventBatch batch = new EventBatch(events);
            batch.setString(events.field("viewer"), "ann").setString(events.field("video"), "cats");
            batch.setChoice(events.field("type"), 2).endEvent();
            var room = new Semaphore(UNDER_WAY);
            for (int stream = 0; stream < Integer.parseInt(arguments[1]); stream++) {
                room.acquire();
                client.send("device-" + stream, 0, batch).whenComplete((epoch, failure) -> {
                    if (failure == null) made.incrementAndGet();
                    room.release();
                });
            }
            room.acquire(UNDER_WAY);
        }
        System.out.println(made);
    }
}
