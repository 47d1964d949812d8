package io.tidetable.core.controller.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidetable.core.message.StreamQuotas;
import io.tidetable.core.message.ToController.Demand;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sizer steers a model of a cluster, whose epochs take a fixed time and 10 ms for each megabyte of live input. */
class EpochSizerTest {
    private static final long MB = 1 << 20;
    private static final long MILLI = 1_000_000;
    private static final long ENDLESS = 48 * MB;

    private final EpochSizer sizer = new EpochSizer(2 << 20, true);
    private final List<Long> epochMillis = new ArrayList<>();
    private StreamQuotas quotas = StreamQuotas.first(2 << 20);
    private List<Demand> taken = List.of();
    private long fixedMillis = 50;
    private double bulkMillisPerMb = 10;

    @Test
    void underOverloadMostEpochsTakeFourIntervalsAndTheHungryShareWhatTheOthersLeave() {
        run(100, 0, MB, 20 * ENDLESS, 20 * ENDLESS);

        assertThat(medianMillis()).isCloseTo(2000, withinPercentage(10));
        assertThat(taken.get(0).bytes()).isEqualTo(MB);
        assertThat(taken.get(1).bytes()).isEqualTo(taken.get(2).bytes());
    }

    @Test
    void afterAFaultEpochsGrowOnlyWithTheTimeThatPassesWithoutAnother() {
        run(10, 0, 10 * MB);
        sizer.interrupted();
        quotas = sizer.quotas();
        epochMillis.clear();
        run(16, 0, MB, 20 * ENDLESS, 20 * ENDLESS);

        assertThat(epochMillis.subList(2, 5)).allMatch(millis -> millis >= 450 && millis <= 550);
        assertThat(epochMillis.subList(5, 9)).isSorted().allMatch(millis -> millis >= 550 && millis <= 1100);
        assertThat(epochMillis.subList(11, 16)).allMatch(millis -> millis >= 1800 && millis <= 2200);
    }

    @Test
    void aColdClusterWorksItsFirstBacklogOffInLongEpochs() {
        run(2, 0);
        fixedMillis = 600;
        run(1, 0, 40 * MB);

        assertThat(sizer.quotas().bytes(false)).isEqualTo(80 * MB);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 500, 700, 3000})
    void aLargeFixedCostDoesNotStarveTheInput(int millis) {
        fixedMillis = millis;
        sizer.interrupted();
        run(200, 0, 20 * ENDLESS);

        if (millis < 1000) assertThat(medianMillis()).isCloseTo(2000, withinPercentage(10));
        else assertThat(medianMillis()).isBetween(millis * 3L / 2, millis * 3L);
    }

    @Test
    void oneHiccupLimitsNothing() {
        run(10, 0, 10 * MB);
        fixedMillis = 2000;
        run(1, 0, 10 * MB);

        assertThat(sizer.quotas().bytes(false)).isGreaterThan(30 * MB);
    }

    @Test
    void aSlowDiskDoesNotCutTheLoadThatWasCarried() {
        run(10, 0, 10 * MB);
        fixedMillis = 1000;
        run(7, 0, ENDLESS);

        assertThat(taken.getFirst().bytes()).isGreaterThan(20 * MB);
    }

    @Test
    void afterAnOutageTheShareIsWhatEndsOnTime() {
        run(30, 0, 10 * MB, 10 * MB);
        assertThat(sizer.quotas().bytes(false)).isGreaterThan(ENDLESS);
        sizer.interrupted();

        assertThat(sizer.quotas().bytes(false)).isEqualTo(20 * MB);
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 10, 40})
    void bulkInputFillsAnEpochToThreeFifthsWhateverItCosts(double millisPerMb) {
        bulkMillisPerMb = millisPerMb;
        run(100, 20 * ENDLESS, 10 * MB);

        assertThat(medianMillis()).isCloseTo(300, withinPercentage(10));
        assertThat(epochMillis).allMatch(millis -> millis < 400);
        assertThat(taken.getFirst().bytes()).isEqualTo(10 * MB);
    }

    @ParameterizedTest
    @CsvSource({"50, 350", "600, 1200"})
    void bulkInputAloneTakesLongerEpochs(int fixed, int expectedMillis) {
        fixedMillis = fixed;
        run(200, 20 * ENDLESS);

        assertThat(medianMillis()).isCloseTo(expectedMillis, withinPercentage(25));
    }

    @Test
    void aTrialOfBulkInputLeavesHalfAnIntervalBeforeReadsTurnStale() {
        run(200, 20 * ENDLESS);
        assertThat(epochMillis).allMatch(millis -> millis < 725);
    }

    @Test
    void aShortOverloadKeepsEpochsToAnInterval() {
        run(10, 0, 10 * MB);
        sizer.interrupted();
        quotas = sizer.quotas();
        run(5, 0, 20 * ENDLESS);

        assertThat(epochMillis).allMatch(millis -> millis <= 500);
    }

    @Test
    void aBatchWithNoEventsLeavesBulkInputAlone() {
        run(10, 0);
        run(1, 0, 0);
        run(1, ENDLESS);

        assertThat(quotas.bulkAlone()).isTrue();
        assertThat(taken.getFirst().bytes()).isGreaterThan(10 * MB);
    }

    @Test
    void bulkInputTricklesOnUnderOverload() {
        run(100, ENDLESS, ENDLESS, ENDLESS);

        assertThat(taken.getLast().bytes()).isBetween(MB, taken.getFirst().bytes() / 4);
    }

    /** Shares take effect an epoch after they are sent, as on a node. */
    private void run(int epochs, long bulkBytes, long... liveBytes) {
        for (int epoch = 0; epoch < epochs; epoch++) {
            taken = new ArrayList<>();
            for (long bytes : liveBytes) taken.add(take(bytes, false));
            if (bulkBytes > 0) taken.add(take(bulkBytes, true));
            quotas = sizer.quotas().or(quotas);
            double work = taken.stream()
                    .mapToDouble(demand -> (demand.bulk() ? bulkMillisPerMb : 10.0) * (double) demand.bytes() / MB)
                    .sum();
            epochMillis.add(fixedMillis + (long) work);
            sizer.ended(taken, false, epochMillis.getLast() * MILLI, 500 * MILLI, 500 * MILLI, 5);
        }
    }

    private Demand take(long bytes, boolean bulk) {
        return new Demand(Math.min(bytes, quotas.bytes(bulk)), bulk, bytes >= quotas.bytes(bulk));
    }

    private long medianMillis() {
        return epochMillis.reversed().stream().limit(32).sorted().toList().get(16);
    }
}
