package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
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
            boolean mended = job.intParameter("mended", 0) == 1;
            var mutes = job.table("mutes");
            var muted = mutes.bool("muted");
            mutes.timer("lifts_at").onFire("lift", (_, row, _) -> {
                if (!mended) throw new IllegalStateException("a bug");
                row.set(muted, false);
            });
        }
    }

    @Test
    void resendSaysWhichFiringsDidNothingAndLeavesNoLetter(@TempDir Path dir) throws IOException {
        try (var dev = DevCluster.start(dir, Mutes.class);
                Tidetable client = dev.connect()) {
            Session session = client.session();
            for (String who : List.of("ann", "bob", "eve"))
                session.update(Update.of("mutes", who).set("muted", true).set("lifts_at", 1));
            await().atMost(Duration.ofMinutes(1)).until(() -> lettersIn(dir) == 3);
            session.update(Update.of("mutes", "bob").delete());
            session.update(Update.of("mutes", "eve").set("lifts_at", System.currentTimeMillis() + 86_400_000));
            Run.in(dir, "job", "deploy", "--param=mended=1").json();

            Run resend = Run.in(dir, "dead-letters", "resend");
            assertThat(resend.json().get("outdated").asInt()).isEqualTo(2);
            assertThat(resend.err()).contains("2 firings of stage 'lift' did nothing");
            session.sync();
            assertThat(session.get("mutes", "ann").row().getBoolean("muted")).isFalse();
            assertThat(session.get("mutes", "bob").row()).isNull();
            assertThat(session.get("mutes", "eve").row().getBoolean("muted")).isTrue();
            assertThat(lettersIn(dir)).isZero();
        }
    }

    private static int lettersIn(Path dir) {
        return Run.in(dir, "dead-letters", "list").json().get("total").asInt();
    }
}
