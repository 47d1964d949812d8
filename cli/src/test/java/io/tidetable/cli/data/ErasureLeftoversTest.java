package io.tidetable.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.Tidetable;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What an erasure names and leaves, since removing it would lose what others were promised. */
class ErasureLeftoversTest extends LedgerCluster {
    /** A view waits for event time under its video, and is then counted for its viewer too. */
    public static final class Views implements Job {
        @Override
        public void define(JobBuilder job) {
            var views = job.source("views");
            var user = views.key("user");
            var video = views.key("video");
            var at = views.integer("at");
            var videos = job.table("videos");
            var plays = videos.integer("plays");
            var totals = job.table("totals");
            var sum = totals.integer("sum");
            views.keyBy(video)
                    .inEventTime(views.eventTime(at, Duration.ofSeconds(1)).waitForStreams(Duration.ZERO), at)
                    .fold("play", videos, (view, row, context) -> {
                        row.add(plays, 1);
                        context.emit(view);
                    })
                    .keyBy(user)
                    .fold("count", totals, (_, row, _) -> row.add(sum, 1));
            var seen = job.output("seen", Duration.ofHours(1));
            views.sendTo(seen, (view, record) -> record.set(seen.key(), view, user));
        }
    }

    @BeforeAll
    static void eraseAViewerWhoseViewWaits() throws IOException {
        run("job", "deploy", LedgerJob.writeJar(Views.class, folder.resolve("views.jar")))
                .json();
        String views = "user,video,at\nalice,cats,1000000\n";
        run("ingest", file(views), "--stream", "views").json();
        assertThat(run("erase", "totals", "alice", "--no-wait")
                        .json()
                        .get("kept_in")
                        .toString())
                .contains("videos:held:play", "output:seen");
        run("ingest", file(views + "bob,cats,1010000\nbob,cats,1020000\n"), "--stream", "views")
                .json();
        await().atMost(Duration.ofMinutes(1)).until(() -> !row("bob").isNull());
    }

    @Test
    void expectedToFailARecordThatWaitedUnderAnotherKeyDoesNotMakeTheRowAgain() {
        boolean gone = row("alice").isNull();
        assertThatThrownBy(() -> assertThat(gone).isTrue()).isInstanceOf(AssertionError.class);
    }

    @Test
    void expectedToFailAnOutputNoLongerHasTheKey() throws IOException {
        try (Tidetable client = cluster.connect()) {
            OutputCursor oldest = Futures.await(OutputCursor.from("oldest", client.session()));
            int records = client.readOutput("seen", oldest, 100, Duration.ofSeconds(5))
                    .records()
                    .size();
            assertThat(records).isBetween(2, 3);
            assertThatThrownBy(() -> assertThat(records).as("only those of bob").isEqualTo(2))
                    .isInstanceOf(AssertionError.class);
        }
    }
}
