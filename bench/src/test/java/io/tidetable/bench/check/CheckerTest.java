package io.tidetable.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.bench.load.Load;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CheckerTest {
    private static final long PLENTY = 1 << 20;

    @ParameterizedTest
    @EnumSource(Load.class)
    void passesARightRun(Load load) {
        Checker.Outcome outcome = new NaiveCluster(load, NaiveCluster.Flaw.NONE).check(PLENTY);

        assertThat(outcome.wrong().examples()).isEmpty();
        assertThat(outcome.gaps().examples()).isEmpty();
        assertThat(outcome.rowsChecked()).isEqualTo(NaiveCluster.VIEWERS + NaiveCluster.VIDEOS);
        assertThat(outcome.readsChecked()).isPositive();
    }

    @Test
    void checksTheSameWhenVectorsFitOnlyInSlices() {
        NaiveCluster cluster = new NaiveCluster(Load.STANDARD, NaiveCluster.Flaw.NONE);

        assertThat(cluster.check(7L * NaiveCluster.MODEL_SIZE * Float.BYTES)).isEqualTo(cluster.check(PLENTY));
    }

    @ParameterizedTest
    @EnumSource(NaiveCluster.Flaw.class)
    void sharesTogetherFindWhatOneAloneDoes(NaiveCluster.Flaw flaw) {
        NaiveCluster cluster = new NaiveCluster(Load.STANDARD, flaw);

        for (int shares : new int[] {3, 20})
            assertThat(cluster.checkInPortions(shares, 7L * NaiveCluster.MODEL_SIZE * Float.BYTES))
                    .usingRecursiveComparison()
                    .ignoringFields("wrong.examples")
                    .isEqualTo(cluster.check(PLENTY));
    }

    @ParameterizedTest
    @EnumSource(value = NaiveCluster.Flaw.class, mode = EnumSource.Mode.MATCH_NONE, names = "NONE|UNKNOWN_.*")
    void catches(NaiveCluster.Flaw flaw) {
        NaiveCluster cluster = new NaiveCluster(Load.STANDARD, flaw);

        assertThat(cluster.check(PLENTY).wrong().count()).isPositive();
        assertThat(cluster.check(1).wrong().count()).isPositive();
    }

    @Test
    void namesTheRowTheEpochAndTheField() {
        Checker.Outcome outcome = new NaiveCluster(Load.STANDARD, NaiveCluster.Flaw.WRONG_FLOAT).check(PLENTY);

        assertThat(outcome.wrong().examples())
                .containsExactly("the export at epoch 100 shows viewers viewer-3 with another model");
    }

    @ParameterizedTest
    @EnumSource(value = NaiveCluster.Flaw.class, mode = EnumSource.Mode.MATCH_ALL, names = "UNKNOWN_.*")
    void saysWhatItCouldNotCheck(NaiveCluster.Flaw flaw) {
        assertThat(new NaiveCluster(Load.STANDARD, flaw).check(PLENTY).gaps().count())
                .isEqualTo(1);
    }
}
