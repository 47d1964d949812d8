package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerCluster;
import io.tidetable.system.support.Run;
import io.tidetable.wire.Catalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** No resend removes a letter that it has not applied, or applies one twice. */
class ResendCommandTest extends LedgerCluster {
    @BeforeEach
    void breakTheJob() {
        run("job", "deploy", "--param", "refunds=0").json();
    }

    @Test
    void lettersThatWereSetAsideDuringAResendAreNotLost() throws IOException {
        makeLetters("parked", 10);
        Path export = folder.resolve("parked.jsonl");
        run("export", Catalog.DEAD_LETTERS, "-o", export).json();
        List<String> aside = Files.readAllLines(export).subList(0, 5);
        for (String letter : aside)
            run(
                            "update",
                            Catalog.DEAD_LETTERS,
                            JsonMapper.shared().readTree(letter).get("key").asString(),
                            "--delete")
                    .json();
        run("dead-letters", "resend").json();
        run("import", Catalog.DEAD_LETTERS, file(String.join("\n", aside))).json();

        assertThat(run("dead-letters", "resend").error()).contains("kept 5");
        run("dead-letters", "resend", "--stream", "parked").json();
        assertThat(row("parked").get("sum").asInt()).isEqualTo(-10);
    }

    @Test
    void runsThatOverlapApplyEachLetterOnce() throws IOException {
        makeLetters("raced", 100);
        Stream.of(resendAside("--stream", "a"), resendAside("--stream", "b"), resendAside("--stage", "add_up"))
                .toList()
                .forEach(run -> run.join().json());
        assertThat(row("raced").get("sum").asInt()).isEqualTo(-100);
        assertThat(run("dead-letters", "list").json().get("total").asInt()).isZero();
    }

    @Test
    void whatAnEarlierReleaseMayHaveSentIsKeptAndNamed() throws IOException {
        makeLetters("earlier", 1);
        var letter = run("dead-letters", "list").json().at("/letters/0");
        long time = Instant.parse(letter.get("time").asString()).toEpochMilli();
        try (Tidetable client = cluster.connect()) {
            Futures.await(
                    client.send("dead-letters-add_up", 0, (time << 20) + 1, new EventBatch(client.source("payments"))));
        }
        assertThat(run("dead-letters", "resend").error())
                .contains(letter.get("key").asString());
        assertThat(row("earlier").isNull()).isTrue();
        run("update", Catalog.DEAD_LETTERS, letter.get("key").asString(), "--delete")
                .json();
    }

    /** Leaves the job mended. */
    private static void makeLetters(String user, int count) throws IOException {
        run("ingest", file(payment(user, -1).repeat(count))).json();
        run("job", "deploy", "--param", "refunds=1").json();
    }

    private static CompletableFuture<Run> resendAside(String option, String value) {
        return CompletableFuture.supplyAsync(
                () -> run("dead-letters", "resend", option, value), Thread::startVirtualThread);
    }
}
