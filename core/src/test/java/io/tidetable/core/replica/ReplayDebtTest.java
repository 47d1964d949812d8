package io.tidetable.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When a partition writes a base in place of a delta. */
class ReplayDebtTest {
    private static final long BASE_BYTES = 1000;

    private final ReplayDebt.UsualDelta usual = new ReplayDebt.UsualDelta();

    @Test
    void deltasAddUpToAThirdOfTheBaseAtMost() {
        ReplayDebt debt = based();
        int deltas = 0;
        for (; !debt.wantsBase(usual); deltas++) debt.wrote(false, 100, BASE_BYTES, usual);

        assertThat(deltas).isEqualTo(3);
    }

    @Test
    void whereAllRowsAreRewrittenFewPartitionsKeepADeltaAsLargeAsTheirBase() {
        int deltas = 0;
        for (ReplayDebt debt : IntStream.range(0, 100).mapToObj(_ -> based()).toList()) {
            boolean base = debt.wantsBase(usual);
            debt.wrote(base, BASE_BYTES, BASE_BYTES, usual);
            if (!base) deltas++;
        }

        assertThat(deltas).isBetween(2, 6);
    }

    @Test
    void partitionsThatBeganTogetherTakeTurnsWithTheirBases() {
        List<ReplayDebt> debts = IntStream.range(0, 100).mapToObj(this::based).toList();
        for (int round = 0; round < 30; round++) {
            int bases = 0;
            for (ReplayDebt debt : debts) {
                boolean base = debt.wantsBase(usual);
                debt.wrote(base, base ? BASE_BYTES : 40, BASE_BYTES, usual);
                if (base) bases++;
            }
            assertThat(bases).as("in round %d", round).isLessThan(20);
        }
    }

    private ReplayDebt based() {
        return based(0);
    }

    private ReplayDebt based(int partition) {
        var debt = new ReplayDebt(partition);
        debt.wrote(true, BASE_BYTES, BASE_BYTES, usual);
        return debt;
    }
}
