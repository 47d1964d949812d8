import io.tidetable.client.*;
import io.tidetable.wire.batch.StreamState;
import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Senders PORT NODES: "round STREAMS BYTES [AT_ONCE]" sends one more event in each stream, with a state of that size, and resends until it is committed. */
public class Senders {
    public static void main(String[] a) throws Exception {
        List<String> seeds = new ArrayList<>();
        for (int i = 0; i < Integer.parseInt(a[1]); i++) seeds.add("127.0.0.1:" + (Integer.parseInt(a[0]) + 10 * i));
        Tidetable client = Tidetable.connect(ClientOptions.of(seeds));
        Schema source = client.source("events");
        EventBatch batch = new EventBatch(source);
        batch.setString(source.field("viewer"), "ann").setString(source.field("video"), "cats").setChoice(source.field("type"), 0).endEvent();
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
        long offset = 0, saved = 0;
        Random random = new Random(1);
        for (String line; (line = in.readLine()) != null; ) {
            String[] w = line.split(" ");
            Map<String, Integer> failures = new ConcurrentHashMap<>();
            if (w[0].equals("round")) {
                int atOnce = w.length > 3 ? Integer.parseInt(w[3]) : 4000;
                Semaphore room = new Semaphore(atOnce);
                Queue<Integer> left = new ConcurrentLinkedQueue<>();
                for (int i = 0; i < Integer.parseInt(w[1]); i++) left.add(i);
                AtomicLong done = new AtomicLong();
                for (long end = System.nanoTime() + 150_000_000_000L; !left.isEmpty() && System.nanoTime() < end; ) {
                    for (Integer i; System.nanoTime() < end && (i = left.poll()) != null; ) {
                        int stream = i;
                        byte[] state = new byte[Integer.parseInt(w[2])];
                        random.nextBytes(state);
                        room.acquire();
                        client.send("sender-" + stream, offset, offset + 1, batch, new StreamState(state)).whenComplete((r, e) -> {
                            if (e == null) done.incrementAndGet();
                            else { left.add(stream); failures.merge(String.valueOf(e.getMessage()).replaceAll("\\d+", "#").replace('"', '\''), 1, Integer::sum); }
                            room.release();
                        });
                    }
                    room.acquire(atOnce);
                    room.release(atOnce);
                }
                saved += done.get();
                offset++;
            }
            System.out.printf("{\"saved\": %d, \"failures\": \"%s\"}%n", saved, failures);
        }
        System.exit(0);
    }
}
