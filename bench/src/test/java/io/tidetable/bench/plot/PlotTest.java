package io.tidetable.bench.plot;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.bench.check.Checker;
import io.tidetable.bench.check.Findings;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.load.Plans;
import io.tidetable.bench.measure.Costs;
import io.tidetable.bench.measure.EpochWatch;
import io.tidetable.bench.measure.Judge;
import io.tidetable.bench.measure.Meter;
import io.tidetable.bench.measure.Report;
import io.tidetable.bench.measure.Timing;
import java.nio.file.Path;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Document;

class PlotTest {
    @Test
    void drawsAPointForEachMeasuredSecondAndKeepsANoteAsText(@TempDir Path dir) throws Exception {
        Plan plan = Plans.ofShares(1);
        Meter meter = new Meter(plan.totalSeconds());
        for (int second = 0; second < plan.totalSeconds(); second++)
            meter.time(Timing.READ, second * 1_000_000_000L, 2_000_000);
        Findings.Summary none = new Findings().summary();
        Report report = new Judge(plan, meter, new EpochWatch())
                .report(
                        new Checker.Outcome(1, 1, none, none),
                        none,
                        0.5,
                        new Report.Cluster(5, 64, 500, 32, true, 0, 0, null, List.of(), Costs.NONE, 0),
                        List.of(new Report.Note(3, "<script>&")));

        Plot.write(report, dir.resolve("run.svg"));

        Document svg = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(dir.resolve("run.svg").toFile());
        assertThat(svg.getElementsByTagName("text").item(0).getTextContent()).isEqualTo("<script>&");
        assertThat(svg.getElementsByTagName("polyline")
                        .item(0)
                        .getAttributes()
                        .getNamedItem("points")
                        .getNodeValue()
                        .split(" ", -1))
                .hasSize(plan.seconds());
    }
}
