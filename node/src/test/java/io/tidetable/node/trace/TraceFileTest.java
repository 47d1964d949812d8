package io.tidetable.node.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidetable.core.spi.engine.Workers.Urgency;
import io.tidetable.core.spi.meter.EpochStep;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceFileTest {
    @Test
    void aStepHasTheWorkersTimeByUrgency(@TempDir Path folder) throws IOException {
        Path path = folder.resolve("a.trace");
        try (var trace = new TraceFile(path)) {
            trace.counted(
                            Urgency.INPUT,
                            () -> assertThat(LongStream.range(0, 1_000_000).sum())
                                    .isPositive())
                    .run();
            trace.passed(EpochStep.LINEAGE_CAME, 7, 100);
            trace.passed(EpochStep.PREPARED, 7, 3);
        }
        List<String> lines = Files.readAllLines(path);
        assertThat(lines).hasSize(2);
        assertThat(lines.getFirst()).matches("\\d+ LINEAGE_CAME 7 100");
        assertThat(lines.getLast()).matches("\\d+ PREPARED 7 3 0 0 [1-9]\\d* 0 0 .*");
    }

    @Test
    void aMissingFolderIsNamed(@TempDir Path folder) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new TraceFile(folder.resolve("missing/a.trace")))
                .withMessageContaining("tidetable.trace")
                .withMessageContaining("missing");
    }
}
