package io.tidetable.cli.data;

import io.tidetable.cli.command.OneJobCommand;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "close-streams",
        description = {
            "Forgets the streams whose names start with a prefix, which makes room for new ones. Their rows stay.",
            "So that no event is applied twice, every stream whose name starts so is refused from then on. This cannot be undone."
        })
public final class CloseStreamsCommand extends OneJobCommand {
    private static final List<String> DATED_KINDS = List.of("producer", "stdin", "import");

    @Parameters(paramLabel = "PREFIX", description = "For example producer-2026-12.")
    private String prefix = "";

    @Option(names = "--source", paramLabel = "NAME", description = "Only this source's streams. Default: those of all.")
    private @Nullable String sourceName;

    @Option(names = "--for-good", required = true, description = "Confirms that such names are never to be used again.")
    private boolean forGood;

    @Override
    public void run(Tidetable client) {
        if (prefix.isEmpty() || !forGood || prefix.endsWith(Request.Produce.ANY_ENDING))
            throw new IllegalArgumentException("give the first characters of the names, with no *, and --for-good");
        for (String kind : DATED_KINDS)
            if (ProducerOptions.todaysPrefix(kind).startsWith(prefix))
                throw new IllegalArgumentException("'" + Printable.printable(prefix) + "' covers the names that new "
                        + kind + " streams get today, which would all be refused: close an earlier month or day");
        List<String> sources = sourceName != null
                ? List.of(sourceName)
                : client.map().catalog().sources().stream()
                        .filter(Catalog.Source::live)
                        .map(Catalog.Source::name)
                        .toList();
        sources.stream()
                .map(source -> client.send(
                        prefix + Request.Produce.ANY_ENDING,
                        0,
                        Request.Produce.CLOSED,
                        new EventBatch(client.ownSource(source))))
                .toList()
                .forEach(Futures::await);
        report(
                "streams whose names start with '" + Printable.printable(prefix) + "' are closed",
                JsonObjects.object().put("closed", prefix));
    }

    @Override
    protected Tidetable impliedJob(Tidetable main) {
        return sourceName == null ? main : Futures.await(main.jobOfSourceAsync(sourceName));
    }
}
