package io.tidetable.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.bench.check.Checker;
import io.tidetable.bench.check.Evidence;
import io.tidetable.bench.check.Findings;
import io.tidetable.bench.check.Portion;
import io.tidetable.bench.drive.ShareRecord;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.load.Plans;
import io.tidetable.bench.load.Side;
import io.tidetable.bench.load.Target;
import io.tidetable.bench.measure.Costs;
import io.tidetable.bench.measure.EpochWatch;
import io.tidetable.bench.measure.Judge;
import io.tidetable.bench.measure.Meter;
import io.tidetable.bench.measure.Report;
import io.tidetable.bench.measure.Timing;
import io.tidetable.wire.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class MeetingTest {
    private static final Plan PLAN = Plans.ofShares(2);

    @Test
    void sharesAgreeOnTheStartAndOnOneVerdict() throws Exception {
        InetSocketAddress collector = freeAddress();
        Findings.Summary none = new Findings().summary();
        Meter meter = new Meter(PLAN.totalSeconds());
        meter.time(Timing.READ, 5_000_000_000L, 20_000_000);
        Evidence evidence = new Evidence(
                1,
                List.of(new Evidence.StreamLog(1, "s", 9, List.of(new Reply.Mark(3, 0, 9)))),
                new long[] {3, Evidence.UNKNOWN},
                new long[] {Long.MAX_VALUE, 0},
                List.of(new Evidence.Sample(new Target(Side.VIDEOS, 2), 3, new long[] {Long.MIN_VALUE})),
                none);
        ShareRecord sent = new ShareRecord(evidence, meter.readings(), none, 0.5);
        Report report = new Judge(PLAN, meter, new EpochWatch())
                .report(
                        new Checker.Outcome(1, 1, none, none),
                        none,
                        0.5,
                        new Report.Cluster(5, 64, 500, 32, true, 0, 0, null, List.of(), Costs.NONE, 0),
                        List.of());

        try (Meeting first = new Meeting(new Share(0, collector), PLAN);
                Meeting second = new Meeting(new Share(1, collector), PLAN);
                ExecutorService other = Executors.newSingleThreadExecutor()) {
            Future<Long> start = other.submit(second::start);
            Future<List<Evidence>> dealt = other.submit(() -> second.handIn(sent));
            Future<Report> verdict = other.submit(() -> second.handIn(report.check()));

            assertThat(first.start()).isEqualTo(start.get());
            assertThat(first.collect()).usingRecursiveComparison().isEqualTo(List.of(sent));
            first.deal(List.of(evidence, evidence), 64);
            Evidence part = evidence.about(new Portion(1, 2, 64));
            assertThat(dealt.get()).usingRecursiveComparison().isEqualTo(List.of(part, part));
            assertThat(first.outcomes()).containsExactly(report.check());
            assertThat(first.announce(report)).isEqualTo(verdict.get());
        }
    }

    @Test
    void aShareWithOtherOptionsIsNamed() throws Exception {
        InetSocketAddress collector = freeAddress();
        try (ExecutorService other = Executors.newSingleThreadExecutor();
                Meeting second = new Meeting(new Share(1, collector), Plans.ofShares(3));
                Meeting first = new Meeting(new Share(0, collector), PLAN)) {
            var _ = other.submit(second::start);

            assertThatThrownBy(first::start).hasMessageContaining("share 1 has other options");
        }
    }

    private static InetSocketAddress freeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return (InetSocketAddress) socket.getLocalSocketAddress();
        }
    }
}
