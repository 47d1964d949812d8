package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.system.support.Run;
import io.tidetable.testkit.DevCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(200)
class ResentFiringsTest {
    public static final class Mutes implements Job {
        @Override
        public void define(JobBuilder job) {
            int mended = job.intParameter("mended", 0);
            var accounts = job.table("accounts");
            accounts.integer("bans");
            var changes = accounts.changes();
            var counts = job.table("counts");
            var count = counts.integer("changes");
            changes.keyBy(changes.key()).fold("count", counts, (_, row, _) -> {
                if (mended < 2) throw new IllegalStateException("another bug");
                row.add(count, 1);
            });
            var mutes = job.table("mutes");
            var muted = mutes.bool("muted");
            var lifts = mutes.timer("lifts_at");
            var verdicts = job.source("verdicts");
            verdicts.keyBy(verdicts.key("key")).fold("forGood", mutes, (_, row, _) -> {
                if (row.timer(lifts) != 0) row.cancelTimer(lifts);
            });
            lifts.onFire("lift", (_, row, _) -> {
                if (mended == 0) throw new IllegalStateException("a bug");
                row.set(muted, false);
            });
        }
    }

    @Test
    void resendSaysWhichFiringsDidNothingAndLeavesNoLetter(@TempDir Path dir) throws IOException {
        try (var dev = DevCluster.start(dir, Mutes.class);
                Tidetable client = dev.connect()) {
            Session session = client.session();
            for (String who : List.of("ann", "bob", "eve", "joe", "sue"))
                session.update(Update.of("mutes", who).set("muted", true).set("lifts_at", 1));
            await().atMost(Duration.ofMinutes(1)).until(() -> lettersIn(dir) == 5);
            var verdict = new EventBatch(client.source("verdicts")).set(0, "sue");
            verdict.endEvent();
            client.send("verdicts", 0, verdict).join();
            session.update(Update.of("mutes", "joe").set("lifts_at", 0));
            session.update(Update.of("mutes", "bob").delete());
            session.update(Update.of("mutes", "eve").set("lifts_at", System.currentTimeMillis() + 86_400_000));
            Run.in(dir, "job", "deploy", "--param=mended=1").json();

            Run resend = Run.in(dir, "dead-letters", "resend");
            assertThat(resend.json().get("outdated").asInt()).isEqualTo(3);
            assertThat(resend.err())
                    .contains("3 firings of stage 'lift' did nothing", "kept 1 of stage 'lift'", "a fold has found");
            assertThat(resend.json().get("kept").asInt()).isOne();
            session.sync();
            assertThat(session.get("mutes", "ann").row().getBoolean("muted")).isFalse();
            assertThat(session.get("mutes", "bob").row()).isNull();
            assertThat(session.get("mutes", "eve").row().getBoolean("muted")).isTrue();
            assertThat(session.get("mutes", "joe").row().getBoolean("muted")).isTrue();
            assertThat(session.get("mutes", "sue").row().getBoolean("muted")).isTrue();
            assertThat(Run.in(dir, "dead-letters", "resend", "--out-of-order")
                            .json()
                            .get("resent")
                            .asInt())
                    .isOne();
            session.sync();
            assertThat(session.get("mutes", "sue").row().getBoolean("muted")).isFalse();
            assertThat(lettersIn(dir)).isZero();

            session.update(Update.of("accounts", "ann").set("bans", 13));
            session.sync();
            Run.in(dir, "job", "deploy", "--param=mended=2").json();
            Run kept = Run.in(dir, "dead-letters", "resend");
            assertThat(kept.json().get("kept").asInt()).isOne();
            assertThat(kept.err()).contains("they come from a table's changes", "--stage 'count' --out-of-order");
            assertThat(Run.in(dir, "dead-letters", "resend", "--stage=count", "--out-of-order")
                            .json()
                            .get("resent")
                            .asInt())
                    .isOne();
            session.sync();
            assertThat(session.get("counts", "ann").row().getLong("changes")).isOne();
        }
    }

    private static int lettersIn(Path dir) {
        return Run.in(dir, "dead-letters", "list").json().get("total").asInt();
    }
}
