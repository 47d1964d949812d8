package io.tidetable.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
    private static final Plan.Keys KEYS = new Plan.Keys(1_000_000, 100_000);

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 1.0})
    void ranksFollowZipfsLaw(double exponent) {
        int ranks = 100_000;
        int draws = 4_000_000;
        Zipf zipf = new Zipf(ranks, exponent);
        int[] drawn = new int[ranks];
        for (int i = 0; i < draws; i++) drawn[zipf.rank(Dice.roll(1, i))]++;

        double total = weight(0, ranks, exponent);
        for (int from = 0, to = 1; to <= ranks; from = to, to *= 10)
            assertThat((double) Arrays.stream(drawn, from, to).sum())
                    .isCloseTo(draws * weight(from, to, exponent) / total, withinPercentage(3));
    }

    @Test
    void anEventDoesNotDependOnWhereItsBatchStarts() {
        Workload workload = workload(Load.VIRAL);
        Events whole = new Events();
        Events tail = new Events();
        workload.events(3, 0, 200, 0, whole);
        workload(Load.VIRAL).events(3, 150, 200, 0, tail);

        assertThat(Arrays.copyOf(tail.viewer, 50)).isEqualTo(Arrays.copyOfRange(whole.viewer, 150, 200));
        assertThat(Arrays.copyOf(tail.video, 50)).isEqualTo(Arrays.copyOfRange(whole.video, 150, 200));
        assertThat(Arrays.copyOf(tail.timestamp, 50)).isEqualTo(Arrays.copyOfRange(whole.timestamp, 150, 200));
    }

    @Test
    void theViralVideoTakesThreeTenthsOfEventsAndReadsAndThenChanges() {
        Workload workload = workload(Load.VIRAL);
        Map.Entry<Integer, Long> first = commonest(column(workload, 0, events -> events.video));
        Map.Entry<Integer, Long> second = commonest(column(workload, 3000, events -> events.video));
        Map.Entry<Target, Long> read = commonest(IntStream.range(0, 300)
                .boxed()
                .flatMap(number -> IntStream.range(0, 10).mapToObj(share -> workload.read(share, number))));

        assertThat(first.getValue()).isCloseTo(900, withinPercentage(10));
        assertThat(second.getKey()).isNotEqualTo(first.getKey());
        assertThat(read.getKey()).isEqualTo(new Target(Side.VIDEOS, first.getKey()));
        assertThat(read.getValue()).isCloseTo(900, withinPercentage(10));
    }

    @Test
    void theBotSendsThreeTenthsOfEvents() {
        assertThat(commonest(column(workload(Load.BOT), 0, events -> events.viewer))
                        .getValue())
                .isCloseTo(900, withinPercentage(10));
    }

    @Test
    void sixUpdatesInTenAddAndFewBan() {
        Workload workload = workload(Load.STANDARD);
        List<Moderation.Verdict> verdicts = IntStream.range(0, 100_000)
                .mapToObj(number -> workload.update(0, number))
                .filter(Moderation.Verdict.class::isInstance)
                .map(Moderation.Verdict.class::cast)
                .toList();

        assertThat(verdicts.size()).isCloseTo(40_000, withinPercentage(2));
        assertThat(verdicts.stream().filter(Moderation.Verdict::flag).count()).isBetween(1L, verdicts.size() / 100L);
    }

    @Test
    void aBurstTriplesTheRateForItsSeconds() {
        Schedule schedule =
                Plans.of(Load.STANDARD, KEYS, new Plan.Burst(3, 1, 5, 4)).eventSchedule();

        assertThat(LongStream.of(7, 11, 12).map(second -> schedule.dueBefore(second * 1_000_000_000)))
                .containsExactly(7000L, 19_000L, 20_000L);
        assertThat(schedule.total()).isEqualTo(30_000);
        for (long item = 0; item < schedule.total(); item++)
            assertThat(schedule.dueBefore(schedule.dueNanos(item) + 10)).isEqualTo(item + 1);
    }

    private static Workload workload(Load load) {
        return new Workload(Plans.of(load, KEYS, Plan.Burst.NONE));
    }

    /** One column of the 3,000 events, three seconds' worth, from that offset. */
    private static Stream<Integer> column(Workload workload, long from, Function<Events, int[]> column) {
        Stream.Builder<Integer> values = Stream.builder();
        Events events = new Events();
        for (long at = from; at < from + 3000; at += events.count) {
            workload.events(0, at, from + 3000, 0, events);
            Arrays.stream(column.apply(events), 0, events.count).forEach(values::add);
        }
        return values.build();
    }

    private static <T> Map.Entry<T, Long> commonest(Stream<T> values) {
        Map<T, Long> counts = values.collect(Collectors.groupingBy(value -> value, Collectors.counting()));
        return Collections.max(counts.entrySet(), Map.Entry.comparingByValue());
    }

    private static double weight(int from, int to, double exponent) {
        return IntStream.range(from, to)
                .mapToDouble(rank -> Math.pow(rank + 1.0, -exponent))
                .sum();
    }
}
