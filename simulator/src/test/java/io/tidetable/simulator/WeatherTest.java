package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.simulator.weather.Climate;
import io.tidetable.simulator.weather.Kind;
import io.tidetable.simulator.weather.Report;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The probes must see each sickness, and nothing in a calm cluster. The first seconds hurt however well a cluster reacts, so
 * these tests do not depend on its reaction. Each run is also judged as a seed is. All times are simulated.
 */
class WeatherTest {
    private static Report measure(Kind kind, String setting) {
        return Weather.measure(5, 4, kind, Climate.of(List.of("partitions=2", setting)));
    }

    @Test
    void aCalmClusterKeepsItsLevelsAndFencesNobody() {
        Report report = measure(Kind.CALM, "seed=1");

        assertThat(report.service().stalePercent()).isZero();
        assertThat(report.service().badRedisPercent()).isZero();
        assertThat(report.service().recoveryNanos()).hasValue(0);
        assertThat(report.cluster().fenced()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"LOSSY_NODE", "STUTTERING_DISK", "SLOW_CONTROLLER", "SLOW_LINK", "DEAD_LINK", "CRASH_LOOP"})
    void updatesFeelASickMachine(Kind kind) {
        Report report = measure(kind, "seed=1");

        assertThat(report.sick()).isNotEmpty();
        assertThat(report.service().slowestUpdateMillis()).isGreaterThanOrEqualTo(100);
    }

    @Test
    void aStarvedNodeMakesABusyClusterLate() {
        Report calm = measure(Kind.CALM, "work=80");
        Report starved = measure(Kind.STARVED_NODE, "work=80");

        assertThat(starved.cluster().longestGapNanos())
                .isGreaterThan(calm.cluster().longestGapNanos());
        assertThat(starved.service().stalePercent())
                .isGreaterThan(calm.service().stalePercent());
    }

    /** With more work than this, nearly all reads of a calm cluster are stale too. */
    @Test
    void andMakesSeveralTimesAsManyReadsStale() {
        assertThat(staleWhileBusy(Kind.STARVED_NODE)).isGreaterThan(2 * staleWhileBusy(Kind.CALM));
    }

    /** Four seconds hold ten such epochs, and one long task doubles their stale reads. So this sums over several seeds. */
    private static double staleWhileBusy(Kind kind) {
        return IntStream.rangeClosed(1, 8)
                .mapToObj(seed -> Climate.of(List.of("partitions=2", "work=60", "seed=" + seed)))
                .mapToDouble(climate ->
                        Weather.measure(5, 4, kind, climate).service().stalePercent())
                .sum();
    }

    @Test
    void updatesFeelStalledHosts() {
        long calm = measure(Kind.CALM, "stalls=0").service().updateP99Millis();

        assertThat(measure(Kind.CALM, "stalls=12").service().updateP99Millis()).isGreaterThan(calm + 10);
    }

    @Test
    void costlyRecordsAndSlowSendersMakeAKillWorse() {
        assertThat(staleAfterOneKill("record=0")).isZero();
        assertThat(staleAfterOneKill("record=1000")).isPositive();
        assertThat(staleAfterOneKill("move=1500")).isPositive();
    }

    /** With so many producers, whichever node is killed has one. */
    private static double staleAfterOneKill(String setting) {
        Climate climate = Climate.of(List.of("partitions=2", "producers=40", setting));
        return Weather.measure(5, 4, Kind.KILLS, climate).service().stalePercent();
    }

    @Test
    void andSoTheyDoRepeatedKills() {
        double free = staleUnderKills("record=0");

        assertThat(staleUnderKills("record=1000")).isGreaterThan(free);
        assertThat(staleUnderKills("move=1500")).isGreaterThan(free);
    }

    /** Eight kills, since a kill may hit a node that has no producer, and producers gather on the nodes that are spared. */
    private static double staleUnderKills(String setting) {
        Climate climate = Climate.of(List.of("partitions=2", "record=0", setting));
        return Weather.measure(5, 26, Kind.QUICK_KILLS, climate).service().stalePercent();
    }

    /** Most seeds take under 5 s. If a change only ends this one's bad luck, find another: see journal/judging-by-harm.md. */
    @Test
    void expectedToFailTheLevelsAreBackWithinHalfAMinuteOfAControllersLosingPackets() {
        Report report = Weather.measure(7, 30, Kind.LOSSY_CONTROLLER, Climate.of(List.of("partitions=4", "seed=10")));

        assertThatThrownBy(() -> assertThat(report.service().recoveryNanos()).isPresent())
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void aMistypedNameIsRefused() {
        assertThatThrownBy(() -> Kind.named("lossy")).hasMessageContaining("lossy-node");
        assertThatThrownBy(() -> Climate.of(List.of("stall=4"))).hasMessageContaining("stall");
    }
}
