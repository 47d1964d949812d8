package io.tidetable.cli.data;

import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.json.EventJson;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Partitioning;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reads a file of events, as JSON Lines or CSV, in the way that the options ask. */
final class EventFile {
    private static final int SNIFFED_BYTES = 1 << 16;

    @Mixin
    private InputOptions options = new InputOptions();

    @Mixin
    private CsvOptions csv = new CsvOptions();

    @Option(
            names = "--column",
            paramLabel = "FIELD=NAME",
            description = "Read a field from the CSV column or the JSON member of that name. May be repeated.")
    private Map<String, String> columns = new LinkedHashMap<>();

    /** @param opening a hash of the first line that may be an event, which stays as the file grows */
    record Content(Fingerprint fingerprint, String opening, Likeness likeness) {}

    Remarks remarks(Consumer<String> say) {
        return options.remarks(say);
    }

    /** @param growing whether its last line may still be being written */
    Content read(String name, String file, boolean growing, Spool spool, Remarks remarks) throws IOException {
        Likeness likeness = new Likeness();
        StringBuilder opening = new StringBuilder();
        Fingerprint fingerprint = read(name, file, growing, spool, remarks, likeness, opening);
        likeness.end(remarks.skipped());
        return content(fingerprint, opening, likeness);
    }

    /** Reads a finished file once more, in silence, for the runs of its lines after that many events. */
    RunMarks runsAfter(long events, String name, String file, SourceRules rules) throws IOException {
        RunMarks runs = new RunMarks();
        AtomicLong seen = new AtomicLong();
        LineHashes later = (hash, _) -> {
            if (seen.incrementAndGet() > events) runs.add(hash);
        };
        try (Spool spool = new Spool(rules.again())) {
            read(name, file, false, spool, new Remarks(_ -> {}, true), later, new StringBuilder());
        }
        return runs;
    }

    private Fingerprint read(
            String name,
            String file,
            boolean growing,
            Spool spool,
            Remarks remarks,
            LineHashes hashes,
            StringBuilder opening)
            throws IOException {
        Schema names = asNamedInFile(spool.source());
        EventJson json = options.json(remarks);
        JsonLinesReader.LineFormat events = (text, from, to, batch) -> json.add(text, from, to, names, batch);
        return options.readAndHash(name, file, growing, input -> {
            String start = input.peek(SNIFFED_BYTES);
            Optional<CsvHeader> header = header(start, names);
            opening.append(opening(start, header));
            if (header.isPresent())
                new CsvEvents(spool, remarks, csv, header.get(), new ColumnNames(names), hashes).read(input);
            // The first line may be a comment or be cut, and is then a bad line like any other.
            else if (startsAsJson(start) || start.contains("\n{"))
                new JsonLinesReader(events, spool, remarks, hashes).read(input);
            else throw unknownFormat(names);
            remarks.absentFields(spool.absentFields());
        });
    }

    /** Enough to find the file's stream. No line is checked, and its likeness is that of an empty file. */
    Content identify(String name, String file, Schema source) throws IOException {
        StringBuilder opening = new StringBuilder();
        Fingerprint fingerprint = options.readAndHash(name, file, false, input -> {
            String start = input.peek(SNIFFED_BYTES);
            opening.append(opening(start, header(start, asNamedInFile(source))));
            input.text().transferTo(OutputStream.nullOutputStream());
        });
        return content(fingerprint, opening, new Likeness());
    }

    private Optional<CsvHeader> header(String start, Schema names) {
        return startsAsJson(start) ? Optional.empty() : new HeaderSearch(start, names, csv.quotes()).find();
    }

    private static Content content(Fingerprint fingerprint, CharSequence opening, Likeness likeness) {
        byte[] text = opening.toString().getBytes(StandardCharsets.UTF_8);
        return new Content(fingerprint, Long.toHexString(Partitioning.hash(text, 0, text.length)), likeness);
    }

    private static String opening(String start, Optional<CsvHeader> header) {
        return start.lines()
                .skip(header.map(CsvHeader::line).orElse(0))
                .map(String::strip)
                .filter(line -> header.isPresent() ? !line.isEmpty() : line.startsWith("{"))
                .findFirst()
                .orElse("");
    }

    private static boolean startsAsJson(String text) {
        String start = text.stripLeading();
        return start.isEmpty() || start.startsWith("{") || start.startsWith("[");
    }

    private static RefusedException unknownFormat(Schema source) {
        List<String> fields = source.fields().stream().map(Catalog.Field::name).toList();
        return RefusedException.invalid("this is neither JSON Lines nor CSV with a header that names fields of '"
                + source.name() + "': " + String.join(", ", fields) + ". --column reads a field from another name");
    }

    private Schema asNamedInFile(Schema source) {
        List<Catalog.Field> fields = new ArrayList<>(source.fields());
        columns.forEach((name, column) -> {
            Catalog.Field field = fields.get(source.field(name));
            fields.set(
                    source.field(name),
                    new Catalog.Field(
                            column, field.type(), field.size(), field.choices(), field.least(), field.required()));
        });
        List<String> names = fields.stream().map(Catalog.Field::name).toList();
        for (String column : columns.values())
            if (names.indexOf(column) != names.lastIndexOf(column))
                throw new IllegalArgumentException("--column: two fields would be read from '" + column + "'");
        return new Schema(source.name(), source.number(), fields, source.firstWidth());
    }
}
