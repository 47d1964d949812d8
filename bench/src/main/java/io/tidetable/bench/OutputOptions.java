package io.tidetable.bench;

import io.tidetable.bench.measure.Report;
import io.tidetable.bench.plot.Plot;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The command-line options that say where a run's progress and report go. */
public final class OutputOptions {
    @Option(names = "--plot", paramLabel = "FILE", description = "Draw latency, lag and backlog over time as SVG.")
    private @Nullable Path plot;

    @Option(names = "--require-held", description = "Exit with 1 if a service level is missed, as for a wrong answer.")
    private boolean requireHeld;

    /** Progress goes to standard error, which leaves standard output to the report. */
    public static Consumer<String> progress(CommandSpec command) {
        return line -> command.commandLine().getErr().println(line);
    }

    /** Returns the exit code. */
    public int present(Report report, boolean json, CommandSpec command) throws IOException {
        PrintWriter out = command.commandLine().getOut();
        ReportText.print(report, json ? command.commandLine().getErr() : out);
        if (json) out.println(Json.MAPPER.writeValueAsString(report));
        out.flush();
        if (plot != null) Plot.write(report, plot);
        return (requireHeld ? report.held() : report.allRight()) ? 0 : 1;
    }
}
