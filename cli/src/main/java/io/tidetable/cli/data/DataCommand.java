package io.tidetable.cli.data;

import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import picocli.CommandLine;

/** A command that works through a client, and so needs a node that has joined its cluster. */
abstract class DataCommand extends ReportingCommand {
    abstract void run(Tidetable client) throws IOException;

    @Override
    public final Integer call() throws IOException {
        try (Tidetable client = cluster.connect()) {
            run(client);
        }
        return CommandLine.ExitCode.OK;
    }

    /** Makes a call for each item, with a bounded number under way, and waits for all. */
    static <T> void inGroups(List<T> items, int atOnce, Function<T, CompletableFuture<?>> call) {
        for (int from = 0; from < items.size(); from += atOnce)
            items.subList(from, Math.min(from + atOnce, items.size())).stream()
                    .map(call)
                    .toList()
                    .forEach(Futures::await);
    }
}
