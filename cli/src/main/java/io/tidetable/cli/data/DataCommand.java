package io.tidetable.cli.data;

import io.tidetable.cli.ClusterOptions;
import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A command that works through a client. Results go to standard output, and remarks to standard error. */
abstract class DataCommand implements Callable<Integer> {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Spec
    private @Nullable CommandSpec spec;

    abstract void run(Tidetable client) throws IOException;

    @Override
    public final Integer call() throws IOException {
        try (Tidetable client = cluster.connect()) {
            run(client);
        }
        return CommandLine.ExitCode.OK;
    }

    static ObjectNode object() {
        return JsonMapper.shared().createObjectNode();
    }

    /** Users' text, such that it cannot steer a terminal. */
    static String printable(String text) {
        return text.replaceAll("\\p{Cc}", "?");
    }

    /** Makes a call for each item, with a bounded number under way, and waits for all. */
    static <T> void inGroups(List<T> items, int atOnce, Function<T, CompletableFuture<?>> call) {
        for (int from = 0; from < items.size(); from += atOnce)
            items.subList(from, Math.min(from + atOnce, items.size())).stream()
                    .map(call)
                    .toList()
                    .forEach(Futures::await);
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
