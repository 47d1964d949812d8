package io.tidetable.cli.data;

import io.tidetable.client.ConflictException;
import io.tidetable.client.Futures;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.client.json.EventJson;
import io.tidetable.wire.Catalog;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "ingest",
        description = {
            "Sends JSON Lines or CSV, gzipped or not, as one stream, and returns once all of it is committed.",
            "The whole input is checked before any of it is sent. A file's stream is named by its content, so running this again applies nothing twice."
        })
public final class IngestCommand extends DataCommand {
    private static final int SNIFFED_BYTES = 4096;

    @Parameters(paramLabel = "FILE", description = "A file, or - for standard input, which is a new stream each time.")
    private String file = "";

    @Option(names = "--source", paramLabel = "NAME", description = "The job's source. Needed only if it has several.")
    private @Nullable String sourceName;

    @Option(names = "--stream", paramLabel = "NAME", description = "Send the input as this stream, from its offset 0.")
    private @Nullable String streamName;

    @Mixin
    private InputOptions options = new InputOptions();

    @Override
    void run(Tidetable client) throws IOException {
        Schema source = client.source(
                sourceName != null ? sourceName : onlySource(client.map().catalog()));
        Remarks remarks = options.remarks(this::remark);
        try (Spool spool = new Spool(source)) {
            String hash = options.readAndHash(file, input -> read(input, options.json(remarks), spool, remarks));
            String stream = streamName != null
                    ? streamName
                    : file.equals(Input.STANDARD) ? ProducerOptions.newStreamName("stdin") : "file-" + hash;
            long before = Futures.await(client.position(source.name(), stream));
            send(client, spool, stream, before);
            if (streamName != null && before > 0)
                remark("stream '" + stream + "' had " + before
                        + " events already; the input's first ones were taken to be those");
            summarize(stream, spool.records(), Math.min(before, spool.records()), remarks.skipped());
        }
    }

    static void read(Input input, EventJson json, Spool spool, Remarks remarks) throws IOException {
        String start = input.peek(SNIFFED_BYTES).strip();
        if (start.isEmpty() || start.startsWith("{") || start.startsWith("["))
            new JsonLinesReader(json::add, spool, remarks).read(input.text());
        else CsvEvents.read(input, spool, remarks);
    }

    private void send(Tidetable client, Spool spool, String stream, long committed) throws IOException {
        try {
            // A name that the user chose says nothing of the content, so all is sent for the cluster to compare.
            spool.sendEvents(client, stream, streamName != null ? 0 : committed, committed);
        } catch (ConflictException e) {
            throw new IOException(
                    "stream '" + stream + "' holds other events (its next offset is " + e.nextOffset() + "): "
                            + e.getMessage(),
                    e);
        } catch (TidetableException e) {
            String how = streamName == null && file.equals(Input.STANDARD)
                    ? " with the same input and --stream " + stream
                    : "";
            throw new IOException(
                    e.getMessage() + ". Part of the input may be committed: run this again" + how
                            + " to go on from there.",
                    e);
        }
    }

    private void summarize(String stream, long events, long already, long skipped) {
        String text = already == 0
                ? "committed " + events + " events"
                : already == events
                        ? "all " + events + " events were already committed; nothing was applied again"
                        : "committed " + (events - already) + " events; the first " + already
                                + " were already committed";
        report(
                text + (skipped == 0 ? "" : "; skipped " + skipped + " bad lines") + " (stream " + printable(stream)
                        + ")",
                object().put("stream", stream)
                        .put("events", events)
                        .put("applied", events - already)
                        .put("already_committed", already)
                        .put("skipped_lines", skipped));
    }

    private static String onlySource(Catalog catalog) {
        List<String> names = catalog.sources().stream()
                .filter(source -> source.live()
                        && !source.name().startsWith(Catalog.IMPORT_PREFIX)
                        && !source.name().startsWith(Catalog.RETRY_PREFIX))
                .map(Catalog.Source::name)
                .toList();
        if (names.size() != 1)
            throw new IllegalArgumentException(
                    "choose one of the job's sources with --source: " + String.join(", ", names));
        return names.getFirst();
    }
}
