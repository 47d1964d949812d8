package io.tidetable.system.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.bench.Json;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.measure.Report;
import io.tidetable.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DemoCommandTest {
    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void killsANodeChecksEveryRowAndLeavesNothingBehind() {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();

        int exit = Main.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute("demo", "--seconds", "3", "--json");

        assertThat(exit).as(err.toString()).isZero();
        Report report = Json.MAPPER.readValue(out.toString(), Report.class);
        Plan.Keys keys = report.plan().keys();
        assertThat(report.wrongAnswers()).isZero();
        assertThat(report.check().rowsChecked()).isEqualTo((long) keys.viewers() + keys.videos());
        assertThat(report.notes()).anyMatch(note -> note.text().startsWith("killing n5"));
        String dir = err.toString().lines().findFirst().orElseThrow().replace("Starting five nodes in ", "");
        assertThat(Path.of(dir)).isAbsolute().doesNotExist();
        assertThat(ProcessHandle.current().children())
                .noneMatch(child -> child.info().commandLine().orElse("").contains(dir));
    }
}
