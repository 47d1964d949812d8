package io.tidetable.bench.scenario;

import io.tidetable.bench.Stage;
import io.tidetable.tools.cluster.LocalNode;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/** Scenarios that use up the time between a tick and the moment at which reads turn stale. */
final class SlackScenarios {
    /** A little over two seconds, so that six pauses in a row meet every part of an interval. */
    private static final double PAUSE_PERIOD_SECONDS = 2 + 0.5 / 6;

    private static final String PAUSE = "trap 'kill -CONT $1' EXIT; kill -STOP $1 && sleep 0.3";
    private static final int WINDOW_SECONDS = 10;

    static final Scenario PAUSES = Scenario.of("pauses", "Each node in turn stops for 300 ms every two seconds.")
            .withLoad("scale", 0.5)
            .withLoad("seconds", 65)
            .withFaults()
            .acting(SlackScenarios::pauseEach);

    static final Scenario OVERLOAD = Scenario.of(
                    "overload", "For two minutes, events come far faster than they can be taken.")
            .withLoad("seconds", 120)
            .withLoad("burst-events", 60)
            .withLoad("burst-at", 0)
            .withLoad("burst-seconds", 120)
            .withFaults()
            .acting((stage, _) -> noteThroughput(stage));

    private SlackScenarios() {}

    private static void pauseEach(Stage stage, ScratchCluster scratch) throws IOException, InterruptedException {
        List<LocalNode> nodes = scratch.cluster().nodes();
        int each = stage.seconds() / nodes.size();
        for (int turn = 0; turn < nodes.size(); turn++) {
            LocalNode node = nodes.get(turn);
            stage.sleepUntil(turn * each);
            boolean controller = Faults.status(stage).controller().equals(node.id());
            var stretch = new Stretch(stage);
            for (int pause = 0; pause < (int) (each / PAUSE_PERIOD_SECONDS); pause++) {
                stage.sleepUntil(turn * each + pause * PAUSE_PERIOD_SECONDS);
                new ProcessBuilder("bash", "-c", PAUSE, "pause", Long.toString(node.pid()))
                        .start()
                        .waitFor();
            }
            stage.sleepUntil((turn + 1) * each);
            stretch.note("paused " + node.id() + (controller ? ", the controller" : ""));
        }
    }

    private static void noteThroughput(Stage stage) throws InterruptedException {
        stage.sleepUntil(0);
        for (int end = WINDOW_SECONDS; end <= stage.seconds(); end += WINDOW_SECONDS) {
            var stretch = new Stretch(stage);
            long[] before = stage.committedByStream();
            stage.sleepUntil(end);
            long[] after = stage.committedByStream();
            LongSummaryStatistics streams = IntStream.range(0, after.length)
                    .mapToLong(stream -> after[stream] - before[stream])
                    .summaryStatistics();
            stretch.note(String.format(
                    Locale.ROOT,
                    "%,d events a second; streams got %.2f to %.2f of the mean",
                    streams.getSum() / WINDOW_SECONDS,
                    streams.getMin() / streams.getAverage(),
                    streams.getMax() / streams.getAverage()));
        }
    }
}
