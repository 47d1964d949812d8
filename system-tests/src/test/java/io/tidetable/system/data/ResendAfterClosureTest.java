package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.system.support.LedgerCluster;
import io.tidetable.wire.Catalog;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A closure is for good, so this has a cluster of its own. */
class ResendAfterClosureTest extends LedgerCluster {
    @Test
    void aPrefixThatCoversTheResendsStreamsNeitherEndsThemNorMakesThemForget() throws IOException {
        run("ingest", file(payment("ann", -1))).json();
        Path copy = folder.resolve("letters.jsonl");
        run("export", Catalog.DEAD_LETTERS, "-o", copy).json();
        mendAndResend();

        run("close-streams", "d", "--for-good").json();
        run("job", "deploy", "--param", "refunds=0").json();
        run("ingest", file(payment("ann", -10))).json();
        run("close-streams", "dead-letters-", "--for-good").json();
        run("import", Catalog.DEAD_LETTERS, copy).json();
        run("job", "deploy", "--param", "refunds=1").json();

        assertThat(run("dead-letters", "resend").error()).contains("sent 1 dead letters again, but kept 1");
        assertThat(row("ann").get("sum").asInt()).isEqualTo(-11);
    }

    private static void mendAndResend() {
        run("job", "deploy", "--param", "refunds=1").json();
        run("dead-letters", "resend").json();
    }
}
