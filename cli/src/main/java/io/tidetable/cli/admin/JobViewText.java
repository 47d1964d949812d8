package io.tidetable.cli.admin;

import io.tidetable.cli.command.PlainNames;
import io.tidetable.wire.Status;
import io.tidetable.wire.view.JobView;
import io.tidetable.wire.view.TopicProgress;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The view of one job, for a person. */
final class JobViewText {
    private JobViewText() {}

    static String reads(JobView.Reads reads) {
        return reads.perSecond() == 0
                ? "none in the last seconds"
                : String.format(
                        Locale.ROOT,
                        "%,.0f a second; half within %s ms, and 99%% within %s ms",
                        Math.ceil(reads.perSecond()),
                        reads.p50Micros() / 1e3,
                        reads.p99Micros() / 1e3);
    }

    /** Each table's rows, with the heading first. A table with no rows is left out. */
    static List<List<List<String>>> tables(JobView view, List<Status.TableSize> sizes) {
        return Stream.of(
                        table(
                                List.of("STAGE", "RECORDS", "TIME", "DEAD LETTERS", "STATE"),
                                view.stages().stream()
                                        .map(stage -> row(PlainNames.stage(stage.name(), view, sizes), stage))),
                        table(
                                List.of("TABLE", "ROWS", "SIZE"),
                                sizes.stream()
                                        .map(size -> List.of(
                                                PlainNames.table(size.name()),
                                                number(size.rows()),
                                                StatusText.mebibytes(size.bytes())))),
                        table(
                                List.of("SOURCE", "KAFKA TOPIC", "OFFSETS BEHIND", "LAG", "STATE"),
                                view.topics().stream().map(JobViewText::row)))
                .filter(rows -> rows.size() > 1)
                .toList();
    }

    private static List<List<String>> table(List<String> heading, Stream<List<String>> rows) {
        return Stream.concat(Stream.of(heading), rows).toList();
    }

    private static List<String> row(String name, JobView.Stage stage) {
        return List.of(
                name,
                number(stage.records()),
                number(stage.busyMillis()) + " ms",
                number(stage.deadLetters()),
                stage.failing() ? "FAILING" : "ok");
    }

    private static List<String> row(TopicProgress topic) {
        String offsets = topic.lagOffsets() == TopicProgress.UNKNOWN ? "unknown" : number(topic.lagOffsets());
        return List.of(
                topic.source(),
                topic.topic(),
                offsets,
                number(topic.lagMillis()) + " ms",
                topic.isLive() ? "live" : state(topic.backfill()));
    }

    private static String state(TopicProgress.Backfill backfill) {
        long total = backfill.readOffsets() + backfill.leftOffsets();
        if (backfill.partitions() == 0) return "waiting";
        if (total == 0) return "backfill starting";
        String left = backfill.leftMillis() == TopicProgress.UNKNOWN
                ? "no estimate yet"
                : "about " + time(backfill.leftMillis()) + " left";
        return "backfill " + 100 * backfill.readOffsets() / total + "% of " + number(total) + " offsets, " + left;
    }

    private static String time(long millis) {
        Duration time = Duration.ofSeconds(Math.ceilDiv(millis, 1000));
        if (time.toHours() > 0) return time.toHours() + " h " + time.toMinutesPart() + " min";
        return time.toMinutes() > 1 ? time.toMinutes() + " min" : time.toSeconds() + " s";
    }

    private static String number(long value) {
        return String.format(Locale.ROOT, "%,d", value);
    }
}
