package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.system.support.Run;
import io.tidetable.testkit.DevCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(200)
class KeptLettersTest {
    /** Once it is mended, its stage has no room for a long key. */
    public static final class Counts implements Job {
        @Override
        public void define(JobBuilder job) {
            boolean mended = job.intParameter("mended", 0) == 1;
            var events = job.source("events");
            var given = events.key("key");
            var keys = job.schema("keys");
            var key = keys.string("key", mended ? 8 : 64);
            var counts = job.table("counts");
            var count = counts.integer("count");
            events.map(keys, (event, out) -> out.set(key, event, given))
                    .keyBy(key)
                    .fold("count", counts, (_, row, _) -> {
                        if (!mended) throw new IllegalStateException("a bug");
                        row.add(count, 1);
                    });
        }
    }

    @Test
    void anOlderLetterThatIsKeptLetsNoImportedOneApplyTwice(@TempDir Path folder) throws IOException {
        Path dir = folder.resolve("dev");
        Path letters = folder.resolve("letters.jsonl");
        try (var _ = DevCluster.start(dir, Counts.class)) {
            Run.in(dir, "ingest", Files.writeString(folder.resolve("a.csv"), "key\ntoo-long-to-fit\n"))
                    .json();
            Run.in(dir, "ingest", Files.writeString(folder.resolve("b.csv"), "key\nann\n"))
                    .json();
            Run.in(dir, "export", "dead_letters", "-o", letters).json();
            Run.in(dir, "job", "deploy", "--param=mended=1").json();
            for (int runs = 0; runs < 2; runs++)
                assertThat(Run.in(dir, "dead-letters", "resend")
                                .json()
                                .get("kept")
                                .asInt())
                        .isOne();

            Run.in(dir, "import", "dead_letters", letters).json();
            assertThat(Run.in(dir, "dead-letters", "resend").error()).contains("may have been applied");
            assertThat(Run.in(dir, "get", "counts", "ann", "--sync").out()).contains("\"count\":1");
        }
    }
}
