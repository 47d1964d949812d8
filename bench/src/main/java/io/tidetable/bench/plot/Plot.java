package io.tidetable.bench.plot;

import io.tidetable.bench.measure.Latency;
import io.tidetable.bench.measure.Report;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import javax.xml.stream.XMLStreamException;

/** A report as one picture: latency, lag and backlog over time, and read latency within the interval. */
public final class Plot {
    private static final int NOTE_HEIGHT = 14;
    private static final int MARGIN = 30;

    private final Report report;

    private Plot(Report report) {
        this.report = report;
    }

    public static void write(Report report, Path file) throws IOException {
        try (Writer out = Files.newBufferedWriter(file)) {
            new Plot(report).draw(out);
        } catch (XMLStreamException e) {
            throw new IOException("cannot write " + file + ": " + e.getMessage(), e);
        }
    }

    private void draw(Writer out) throws XMLStreamException {
        List<Chart> overTime = overTime();
        int top = NOTE_HEIGHT * report.notes().size() + 4;
        int bottom = top + overTime.size() * Chart.HEIGHT;
        Svg svg = new Svg(out, Chart.LEFT + Chart.WIDTH + MARGIN, bottom + Chart.HEIGHT);
        for (int i = 0; i < report.notes().size(); i++) {
            Report.Note note = report.notes().get(i);
            long x = Chart.x(note.second(), report.plan().seconds());
            long y = NOTE_HEIGHT * (i + 1L);
            boolean onRight = x > Chart.LEFT + Chart.WIDTH / 2;
            svg.line(x, y - 10, x, bottom - 24L, "#aaaaaa", true);
            svg.text(onRight ? x - 4 : x + 4, y, onRight ? "end" : "start", "#444444", note.text());
        }
        for (int i = 0; i < overTime.size(); i++) overTime.get(i).draw(svg, top + i * Chart.HEIGHT);
        new Chart(
                        "Read latency by tenth of the interval after a new epoch (ms)",
                        "/10",
                        10,
                        List.of(byTenth("p99", Latency::p99Ms), byTenth("p99.9", Latency::p999Ms)))
                .draw(svg, bottom);
        svg.finish();
    }

    private List<Chart> overTime() {
        List<Chart.Line> latency = new ArrayList<>(
                List.of(bySecond("reads", Report.Second::readP99Ms), bySecond("updates", Report.Second::updateP99Ms)));
        if (report.timeline().stream().anyMatch(second -> second.readElsewhereP99Ms() > 0))
            latency.add(bySecond("reads of other partitions", Report.Second::readElsewhereP99Ms));
        return List.of(
                new Chart("Latency, p99 of each second (ms)", " s", 10, latency),
                new Chart(
                        "Lag: age of the oldest event not yet readable (ms)",
                        " s",
                        2.0 * report.cluster().intervalMs(),
                        List.of(bySecond("", second -> (double) second.lagMs()))),
                new Chart("Backlog: events due and not yet readable", " s", 0, List.of(bySecond("", second ->
                        (double) second.backlog()))));
    }

    private Chart.Line bySecond(String name, ToDoubleFunction<Report.Second> figure) {
        return new Chart.Line(
                name,
                report.timeline().stream()
                        .filter(second -> second.second() >= 0)
                        .mapToDouble(figure)
                        .toArray());
    }

    private Chart.Line byTenth(String name, ToDoubleFunction<Latency> figure) {
        return new Chart.Line(
                name, report.readsByTenth().stream().mapToDouble(figure).toArray());
    }
}
