package io.tidetable.cli.data;

import io.tidetable.cli.ClusterOptions;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A command on a cluster. Results go to standard output, and remarks to standard error. */
abstract class ReportingCommand implements Callable<Integer> {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Spec
    private @Nullable CommandSpec spec;

    static ObjectNode object() {
        return JsonMapper.shared().createObjectNode();
    }

    /** Users' text, such that it cannot steer a terminal. */
    static String printable(String text) {
        return text.replaceAll("\\p{Cc}", "?");
    }

    final void report(String text, Object json) {
        print(cluster.json() ? json.toString() : text);
    }

    final void print(String line) {
        commandLine().getOut().println(line);
        commandLine().getOut().flush();
    }

    final void remark(String text) {
        commandLine().getErr().println("tidetable: " + printable(text));
        commandLine().getErr().flush();
    }

    private CommandLine commandLine() {
        return Objects.requireNonNull(spec).commandLine();
    }
}
