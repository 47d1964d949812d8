package io.tidetable.client;

import static io.tidetable.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Updates go through another node while the client cannot reach their owner, and only then. */
class DetourTest {
    private final FakeCluster cluster = new FakeCluster();
    private final Update update = Update.of(FakeCluster.keyIn(1)).set("count", 1);

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aSilentOwnerIsBypassedUntilItAnswersAgain() throws Exception {
        Session session = cluster.connect().session();
        var saved = session.updateAsync(update);
        var direct = cluster.next();
        cluster.paused.add(1);

        var passed = cluster.next();
        var detour = (Request.Detour) passed.request();
        assertThat(passed.node()).isNotEqualTo(1);
        assertThat(detour.partition()).isOne();
        assertThat(detour.update().requestLow()).isEqualTo(direct.update().requestLow());
        passed.reply(id -> new Reply.Saved(id, 11, 7, 0));
        assertThat(await(saved)).isEqualTo(new Saved(11, 7));

        cluster.paused.clear();
        FakeCluster.Got got;
        int updates = 0;
        do {
            assertThat(++updates).isLessThan(200);
            Thread.sleep(50);
            saved = session.updateAsync(update);
            got = cluster.next();
            got.reply(id -> new Reply.Saved(id, 11, 8, 0));
            await(saved);
        } while (got.node() != 1);
        assertThat(got.request()).isInstanceOf(Request.Update.class);
    }

    @Test
    void anOwnerThatIsOnlySlowToSaveIsWaitedFor() throws Exception {
        cluster.script = got -> {
            if (got.node() != 1) got.reply(id -> new Reply.Saved(id, 0, 0, 0));
            else new Thread(() -> saveAfter(Duration.ofSeconds(2), got)).start();
        };

        assertThat(await(cluster.connect().session().updateAsync(update))).isEqualTo(new Saved(11, 7));
    }

    private static void saveAfter(Duration delay, FakeCluster.Got got) {
        try {
            Thread.sleep(delay.toMillis());
            got.reply(id -> new Reply.Saved(id, 11, 7, 0));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
