package io.tidetable.cli.command;

import io.tidetable.tools.text.Printable;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command on a cluster. Results go to standard output, and remarks to standard error. */
abstract class ReportingCommand implements Callable<Integer> {
    @Mixin
    public ClusterOptions cluster = new ClusterOptions();

    @Spec
    private @Nullable CommandSpec spec;

    public final void report(String text, Object json) {
        print(cluster.json() ? json.toString() : text);
    }

    final void print(String line) {
        commandLine().getOut().println(line);
        commandLine().getOut().flush();
    }

    public final void remark(String text) {
        commandLine().getErr().println("tidetable: " + Printable.printable(text));
        commandLine().getErr().flush();
    }

    private CommandLine commandLine() {
        return Objects.requireNonNull(spec).commandLine();
    }
}
