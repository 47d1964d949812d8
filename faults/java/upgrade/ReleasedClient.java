import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.Credentials;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Listing;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;
import java.util.StringJoiner;

/**
 * Runs on a release's libraries, and keeps one client, session and producer open through the upgrade. Each line of its
 * input is a command, and gets one line of JSON.
 */
public final class ReleasedClient {
    private static final int PAGE_ROWS = 7;

    public static void main(String[] addresses) {
        try (Tidetable client = Tidetable.connect(addresses);
                Producer producer = client.producer(ProducerOptions.of("plays")
                        .withStream("java", client.position("plays", "java").join()))) {
            Session session = client.session();
            for (var commands = new Scanner(System.in, UTF_8); commands.hasNextLine(); ) {
                var words = new Scanner(commands.nextLine());
                System.out.println(
                        switch (words.next()) {
                            case "send" -> send(client.source("plays"), producer, words);
                            case "add" -> add(session, words.next(), words.nextLong());
                            case "list" -> list(client, session);
                            case "erase" -> erase(addresses, RowKey.of(words.next(), words.next()), words.nextLine());
                            default -> throw new IllegalArgumentException("unknown command");
                        });
            }
        }
    }

    /** Takes a player, a time and points for each event. */
    private static String send(Schema plays, Producer producer, Scanner words) {
        EventBatch batch = producer.newBatch();
        while (words.hasNext())
            batch.setString(plays.field("player"), words.next())
                    .setLong(plays.field("at"), words.nextLong())
                    .setLong(plays.field("points"), words.nextLong())
                    .endEvent();
        producer.send(batch);
        producer.flush();
        return String.valueOf(batch.count());
    }

    /** Gives the sum that the session then reads. */
    private static String add(Session session, String key, long points) {
        session.update(Update.of("totals", key).add("sum", points));
        return String.valueOf(session.get("totals", key).row().getLong("sum"));
    }

    /** Gives the number of rows that existed. */
    private static String erase(String[] addresses, RowKey row, String credentialsFile) {
        var options = ClientOptions.of(List.of(addresses))
                .withCredentials(Credentials.read(Path.of(credentialsFile.strip())));
        try (Tidetable admin = Tidetable.connect(options)) {
            return String.valueOf(admin.erase(List.of(row)).rows());
        }
    }

    /** Gives each row's key, its sum in the listing, and its sum when it is read. */
    private static String list(Tidetable client, Session session) {
        session.sync();
        var rows = new StringJoiner(", ", "[", "]");
        long cursor = Listing.NO_CURSOR;
        do {
            Listing page = client.list("totals", entry -> true, PAGE_ROWS, cursor);
            for (Listing.Entry entry : page.rows()) {
                String key = new String(entry.key(), UTF_8);
                var read = session.getAll(List.of(RowKey.of("totals", key))).rows().getFirst();
                rows.add("[\"%s\", %d, %d]".formatted(key, entry.row().getLong("sum"), read.getLong("sum")));
            }
            cursor = page.cursor();
        } while (cursor != Listing.NO_CURSOR);
        return rows.toString();
    }
}
