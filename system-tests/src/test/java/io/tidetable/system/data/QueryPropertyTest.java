package io.tidetable.system.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Listing;
import io.tidetable.client.Query;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.tools.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A query gives what filtering and sorting an export of its epoch gives, while scores fall, rows go and nodes die. */
@Timeout(300)
class QueryPropertyTest {
    private static final int PLAYERS = 30_000;

    /** A move sets a score, or deletes the row if it is a multiple of 10. */
    public static final class Scores implements Job {
        @Override
        public void define(JobBuilder job) {
            var moves = job.source("moves");
            var player = moves.key("player");
            var points = moves.integer("points");
            var players = job.table("players").expireAfter(Duration.ofSeconds(5));
            var score = players.integer("score");
            var count = players.integer("moves");
            players.rankBy(score);
            moves.keyBy(player).fold("play", players, (move, row, _) -> {
                row.set(score, move.get(points));
                row.add(count, 1);
                if (move.get(points) % 10 == 0) row.delete();
            });
        }
    }

    private final Random random = new Random(37);

    @Test
    void answersEqualASortedExport(@TempDir Path folder) throws Exception {
        var options = LocalCluster.Options.DEFAULTS
                .with("partitions", 20)
                .with("interval", "400ms")
                .with("job", LedgerJob.writeJar(Scores.class, folder.resolve("job.jar")));
        var running = new AtomicBoolean(true);
        try (var cluster = LocalCluster.start(folder.resolve("cluster"), options);
                Tidetable client = cluster.connect();
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var playing = threads.submit(() -> play(client, running));
            try {
                compare(client, 15);
                cluster.node(client.status().join().controller()).kill();
                compare(client, 15);
                cluster.revive();
                compare(client, 15);
            } finally {
                running.set(false);
            }
            playing.get();
        }
    }

    private static void play(Tidetable client, AtomicBoolean running) {
        var random = new Random(1);
        for (long offset = 0; running.get(); ) {
            var batch = new EventBatch(client.source("moves"));
            for (int i = 0; i < 2000; i++)
                batch.setString(0, "p" + random.nextInt(PLAYERS))
                        .setLong(1, random.nextInt(-3000, 3000))
                        .endEvent();
            long from = offset;
            await().atMost(Duration.ofMinutes(1))
                    .pollDelay(Duration.ZERO)
                    .ignoreExceptions()
                    .until(() -> client.send("moves", from, batch).join().nextOffset() > from);
            offset += batch.count();
        }
    }

    /** A query has the snapshot's epoch unless the next one commits in between, and is then not counted. */
    private void compare(Tidetable client, int answers) {
        for (int left = answers; left > 0; ) {
            String field = random.nextInt(4) == 0 ? "moves" : "score";
            boolean descending = random.nextBoolean();
            long least = random.nextBoolean() ? -3000 : random.nextInt(-3000, 3000);
            int moves = random.nextInt(1, 5);
            Query query = Query.of("players")
                    .where("score>=" + least)
                    .where("moves<=" + moves)
                    .orderBy((descending ? "-" : "") + field)
                    .limit(random.nextInt(1, 200))
                    .fields(field);
            Comparator<Listing.Entry> ascending =
                    Comparator.comparingLong(entry -> entry.row().getLong(field));
            left -= client.withSnapshot(snapshot -> {
                Listing answer = client.session().query(query);
                if (answer.epoch() != snapshot.epoch()) return 0;
                Queue<Listing.Entry> all = new ConcurrentLinkedQueue<>();
                snapshot.scan("players", 2, page -> page.forEach((key, row) -> all.add(new Listing.Entry(key, row))));
                assertThat(answer.rows().stream()
                                .map(entry -> show(entry, field))
                                .toList())
                        .isEqualTo(all.stream()
                                .filter(entry -> entry.row().getLong("score") >= least
                                        && entry.row().getLong("moves") <= moves)
                                .sorted((descending ? ascending.reversed() : ascending)
                                        .thenComparing(Listing.Entry::key, Arrays::compareUnsigned))
                                .limit(query.limit())
                                .map(entry -> show(entry, field))
                                .toList());
                return answer.rows().isEmpty() ? 0 : 1;
            });
        }
    }

    private static String show(Listing.Entry entry, String field) {
        return new String(entry.key(), UTF_8) + "=" + entry.row().getLong(field);
    }
}
