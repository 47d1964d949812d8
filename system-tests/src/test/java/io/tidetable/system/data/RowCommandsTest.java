package io.tidetable.system.data;

import static java.nio.charset.StandardCharsets.*;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerCluster;
import io.tidetable.system.support.Run;
import io.tidetable.tools.export.Layout;
import io.tidetable.tools.export.PackedRecords;
import io.tidetable.wire.Catalog;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The commands for rows, dead letters, job parameters and nodes. */
class RowCommandsTest extends LedgerCluster {
    @Test
    void anUpdateWithAnIdIsAppliedOnceAndAnImportPutsTheRowBack() throws IOException {
        for (int i = 0; i < 2; i++)
            run("update", "totals", "edited", "--add", "sum=4", "--set", "vector=1.5,-2", "--id", "case-1")
                    .json();
        Path export = folder.resolve("totals.jsonl");
        run("export", "totals", "-o", export).json();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(export)))
                .isEqualTo("rw-------");
        run("update", "totals", "edited", "--delete").json();
        assertThat(row("edited").isNull()).isTrue();
        run("import", "totals", export).json();
        assertThat(row("edited").toString()).isEqualTo("{\"sum\":4,\"note\":\"\",\"vector\":[1.5,-2.0]}");
    }

    @Test
    void aFileOfKeysIsReadAsItWasMeantOrRefusedBeforeAnythingIsErased() throws IOException {
        run("ingest", file(payment("listed1", 1) + payment("listed2", 1))).json();
        for (String padded : List.of("\"listed2\"", "listed2 ", "listed2;;", "listed2,2027-01-05"))
            assertThat(run("erase", "totals", "--keys", file("listed1\n" + padded))
                            .error())
                    .contains("[" + padded + "]", "Nothing was erased");
        assertThat(run("erase", "totals", "--keys", file("listed1\n".getBytes(UTF_16LE)))
                        .error())
                .contains("UTF-16");
        assertThat(row("listed1").isNull()).isFalse();

        Path joined = file("\uFEFFuser\r\nlisted1\r\n\uFEFFlisted2\r\n");
        JsonNode erased = run("erase", "totals", "--keys", joined, "--no-wait").json();
        assertThat(erased.get("rows").asInt()).isEqualTo(2);
        assertThat(erased.get("keys_without_rows").toString()).isEqualTo("[\"user\"]");
    }

    @Test
    void anExportDeletesWhatAKilledOneLeftButNotTheFileOfOneThatRuns() throws IOException {
        Path out = Files.createDirectory(folder.resolve("exports"));
        for (String name : List.of("rows.1.partial", "rows.2.partial", "rows.mine.partial"))
            Files.writeString(out.resolve(name), "rows");
        try (FileChannel running = FileChannel.open(out.resolve("rows.2.partial"), StandardOpenOption.WRITE)) {
            running.lock();
            run("export", "totals", "-o", out.resolve("rows")).json();
        }
        assertThat(out.toFile().list()).containsExactlyInAnyOrder("rows", "rows.2.partial", "rows.mine.partial");
    }

    @Test
    void deadLettersAreListedAndSentAgainOnce() throws IOException {
        run("ingest", file(payment("refunded", 10) + payment("refunded", -3) + payment("refunded", -4)))
                .json();
        JsonNode letters = run("dead-letters", "list").json().get("letters");
        assertThat(letters).hasSize(2);
        assertThat(letters.at("/0/cause").asString()).contains("no refunds");
        assertThat(letters.at("/0/record/amount_cents").asInt()).isEqualTo(-3);
        Path kept = folder.resolve("letters.jsonl");
        run("export", Catalog.DEAD_LETTERS, "-o", kept).json();

        run("job", "deploy", jar, "--param", "refunds=1").json();
        assertThat(run("dead-letters", "resend").json().get("resent").asInt()).isEqualTo(2);
        assertThat(run("dead-letters", "list").json().get("total").asInt()).isZero();

        // Nothing shows whether imported letters are those that were sent, so they are neither applied nor removed.
        run("import", Catalog.DEAD_LETTERS, kept).json();
        assertThat(run("dead-letters", "resend").error()).contains("kept 2", "imported", "--stream");
        assertThat(row("refunded").get("sum").asInt()).isEqualTo(3);
        assertThat(run("dead-letters", "list").json().get("total").asInt()).isEqualTo(2);

        // As if another cluster had made them, long ago.
        String older = Files.readString(kept).replaceAll("\"time\":\\d+", "\"time\":1000");
        run("import", Catalog.DEAD_LETTERS, file(older)).json();
        assertThat(run("dead-letters", "resend").error()).contains("imported", "--stream");
        run("dead-letters", "resend", "--stream", "other").json();
        assertThat(row("refunded").get("sum").asInt()).isEqualTo(-4);
        assertThat(run("dead-letters", "list").json().get("total").asInt()).isZero();
    }

    @Test
    void lettersThatNoSourceTakesAreNamedAndHoldUpNoOthers() throws IOException {
        String letter = """
                {"key": "%s", "row": {"stage": "%s", "source": "%s", "time": %d, "record": "%s"}}
                """;
        String payment;
        String fields;
        try (Tidetable client = cluster.connect()) {
            var batch = new EventBatch(client.source("payments"));
            batch.setString(0, "resent").setLong(1, 7).endEvent();
            payment = Base64.getEncoder().encodeToString(Arrays.copyOfRange(batch.toBytes(), 1, batch.sizeBytes()));
            fields = Layout.of(PackedRecords.find("payments", client.map().catalog())
                            .orElseThrow())
                    .toJson();
        }
        String letters = letter.formatted("0-tombstone", "(read)", "", 1, "")
                + letter.formatted("0-orphan", "a_gone", "backup:gone", 1, payment)
                + letter.formatted("0-sound", "z_last", "payments", 1, payment)
                        .replace("}}", "}, \"fields\": " + fields + "}");
        run("import", Catalog.DEAD_LETTERS, file(letters)).json();

        Run resend = run("dead-letters", "resend");

        assertThat(resend.json().toString()).isEqualTo("{\"resent\":1,\"kept\":2,\"outdated\":0}");
        assertThat(resend.err()).contains("0-tombstone", "hold no event", "0-orphan", "no source 'backup:gone'");
        assertThat(row("resent").get("sum").asInt()).isEqualTo(7);
        for (String key : List.of("0-tombstone", "0-orphan")) {
            assertThat(run("dead-letters", "list").json().findValuesAsString("key"))
                    .contains(key);
            run("update", Catalog.DEAD_LETTERS, key, "--delete").json();
        }
    }

    @Test
    void parametersCarryOverUntilTheyAreDroppedByName() {
        run("job", "deploy", jar, "--param", "refunds=2").json();
        run("job", "deploy", jar).json();
        assertThat(run("job", "show").json().get("parameters").toString()).isEqualTo("{\"refunds\":\"2\"}");
        assertThat(run("job", "deploy", "--drop-param", "refund").error()).contains("no parameter [refund]");
        assertThat(run("job", "deploy", "--drop-param", "refunds").json().get("parameters"))
                .isEmpty();
    }

    @Test
    void statusListsTheNodesAndAMistypedOneIsNotRetired() {
        assertThat(run("status").json().get("nodes")).hasSize(5);
        assertThat(run("retire", "n55").error()).contains("no node 'n55'");
    }
}
