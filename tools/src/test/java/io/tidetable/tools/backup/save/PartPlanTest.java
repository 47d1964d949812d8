package io.tidetable.tools.backup.save;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.backup.BackupPart;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartPlanTest {
    private static final List<Integer> OWNERS =
            IntStream.range(0, 103).map(partition -> partition % 5).boxed().toList();

    @ParameterizedTest
    @CsvSource({"0, 5", "1000000, 10", "10000000, 20", "10000000000, 103"})
    void eachPartitionIsInOnePartOfItsOwner(long rows, int count) {
        List<BackupPart> parts = PartPlan.fresh(OWNERS, rows, 100 * rows);
        assertThat(parts)
                .hasSize(count)
                .allMatch(part ->
                        part.partitions().stream().map(OWNERS::get).distinct().count() == 1);
        assertThat(parts.stream().flatMap(part -> part.partitions().stream()))
                .hasSameSizeAs(OWNERS)
                .doesNotHaveDuplicates();
    }

    @Test
    void aLayerIsReusedUntilHalfOfItHasChangedOrTheTableHasOutgrownItsParts() {
        var half = new BackupPart.Layer("half", 1, 1, 100, 50, 1);
        var less = new BackupPart.Layer("less", 2, 1, 100, 49, 1);
        List<BackupPart> last = Collections.nCopies(5, new BackupPart(List.of(0), List.of(less, half), "live"));
        List<BackupPart> small = PartPlan.fresh(OWNERS, 0, 0);
        List<BackupPart> large = PartPlan.fresh(OWNERS, 10_000_000, 0);
        assertThat(PartPlan.after(last, small, _ -> true).getFirst().layers()).containsExactly(half);
        assertThat(PartPlan.after(last, small, _ -> false)).isEqualTo(small);
        assertThat(PartPlan.after(last, large, _ -> true)).isEqualTo(large);
    }
}
