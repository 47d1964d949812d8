package io.tidetable.tools.ingest;

import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.json.EventJson;
import io.tidetable.tools.csv.CsvEvents;
import io.tidetable.tools.csv.CsvHeader;
import io.tidetable.tools.csv.CsvOptions;
import io.tidetable.tools.csv.HeaderSearch;
import io.tidetable.tools.input.ColumnNames;
import io.tidetable.tools.input.Extent;
import io.tidetable.tools.input.Fingerprint;
import io.tidetable.tools.input.Input;
import io.tidetable.tools.input.InputOptions;
import io.tidetable.tools.input.JsonLinesReader;
import io.tidetable.tools.input.LineListener;
import io.tidetable.tools.input.Remarks;
import io.tidetable.tools.input.Spool;
import io.tidetable.wire.Catalog;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reads a file of events, as JSON Lines or CSV, in the way that the options ask. */
public final class EventFile {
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

    /** @param firstLine the first that may be an event, without spaces around it */
    record Content(Fingerprint fingerprint, String firstLine) {}

    public Remarks remarks(Consumer<String> say) {
        return options.remarks(say);
    }

    public InputOptions options() {
        return options;
    }

    /** Whether some field is to be read from another name. */
    public boolean hasColumns() {
        return !columns.isEmpty();
    }

    /** Reads a finished file for a table's import source, whose first field is the key. */
    public void readRows(String file, String keyColumn, Spool spool, Remarks remarks) throws IOException {
        Schema source = spool.source();
        String key = source.fields().getFirst().name();
        if (columns.containsKey(key))
            throw new IllegalArgumentException("name the key's column with --key, and not with --column");
        Map<String, String> all = new LinkedHashMap<>(columns);
        all.put(key, keyColumn);
        for (Catalog.Field field : source.fields().subList(1, source.fields().size())) {
            if (!columns.getOrDefault(field.name(), field.name()).equals(keyColumn)) continue;
            all.put(field.name(), field.name() + " (the key)");
            spool.fillFromKey(source.field(field.name()));
        }
        Schema names = asNamedInFile(source, all);
        options.read(file, input -> read(input, names, Optional.of(keyColumn), spool, remarks, LineListener.NONE));
    }

    /** @param hashed the lengths of the starts that the fingerprint is to have */
    Content read(EventInput file, NavigableSet<Long> hashed, Spool spool, Remarks remarks, LineListener listener)
            throws IOException {
        Schema names = asNamedInFile(spool.source(), columns);
        StringBuilder firstLine = new StringBuilder();
        Fingerprint fingerprint = options.read(
                file.name(),
                file.file(),
                hashed,
                file.extent(),
                input -> firstLine.append(read(input, names, Optional.empty(), spool, remarks, listener)));
        return new Content(fingerprint, firstLine.toString());
    }

    /** Returns the first line that may be an event. */
    private String read(
            Input input, Schema names, Optional<String> keyColumn, Spool spool, Remarks remarks, LineListener listener)
            throws IOException {
        EventJson json = options.json(remarks);
        JsonLinesReader.LineFormat events = (text, from, to, batch) -> json.add(text, from, to, names, batch);
        String start = input.peek(SNIFFED_BYTES);
        Optional<CsvHeader> header =
                startsAsJson(start) ? Optional.empty() : new HeaderSearch(start, names, csv.quotes()).find();
        if (header.isPresent()) {
            settleSharedColumns(header.get(), names, keyColumn, spool);
            // The rows that a stream has may be older than a key that a deploy has added.
            header.get().check(remarks.judgesAll() ? names : names.withoutRules(0, 0));
            new CsvEvents(spool, remarks, csv, header.get(), new ColumnNames(names), listener).read(input);
        }
        // The first line may be a comment or be cut, and is then a bad line like any other.
        else if (startsAsJson(start) || start.contains("\n{"))
            new JsonLinesReader(events, spool, remarks, listener).read(input);
        else throw unknownFormat(names);
        return firstLine(start, header);
    }

    /** CSV names match loosely, so a column that an option gives to one field may be the only one that names another. */
    private void settleSharedColumns(CsvHeader header, Schema names, Optional<String> keyColumn, Spool spool) {
        List<String> taken = columns.values().stream()
                .filter(column -> header.hasColumnFor(names.field(column)))
                .map(ColumnNames::folded)
                .toList();
        for (int field = keyColumn.isPresent() ? 1 : 0; field < names.fields().size(); field++) {
            String name = names.fields().get(field).name();
            if (header.hasColumnFor(field) || names.dropped().names().contains(name)) continue;
            String folded = ColumnNames.folded(name);
            if (keyColumn.map(ColumnNames::folded).filter(folded::equals).isPresent()) spool.fillFromKey(field);
            else if (taken.contains(folded)) throw twoFieldsFrom(name);
        }
    }

    private static IllegalArgumentException twoFieldsFrom(String column) {
        return new IllegalArgumentException("--column: two fields would be read from '" + column + "'");
    }

    Fingerprint fingerprint(EventInput file, NavigableSet<Long> hashed) throws IOException {
        return options.read(
                file.name(),
                file.file(),
                hashed,
                Extent.FINISHED,
                input -> input.text().transferTo(OutputStream.nullOutputStream()));
    }

    private static String firstLine(String start, Optional<CsvHeader> header) {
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

    private static void rename(List<Catalog.Field> fields, int number, String name) {
        Catalog.Field field = fields.get(number);
        fields.set(
                number,
                new Catalog.Field(name, field.type(), field.size(), field.choices(), field.least(), field.required()));
    }

    private static Schema asNamedInFile(Schema source, Map<String, String> columns) {
        List<Catalog.Field> fields = new ArrayList<>(source.fields());
        // A field that the job has dropped gives its column up to the field that is to be read from it.
        for (String column : columns.values())
            if (source.dropped().names().contains(column)) rename(fields, source.field(column), column + " (dropped)");
        columns.forEach((name, column) -> rename(fields, source.field(name), column));
        List<String> names = fields.stream().map(Catalog.Field::name).toList();
        for (String column : columns.values())
            if (names.indexOf(column) != names.lastIndexOf(column)) throw twoFieldsFrom(column);
        return new Schema(source.name(), source.number(), fields, source.firstWidth()).with(source.dropped());
    }
}
