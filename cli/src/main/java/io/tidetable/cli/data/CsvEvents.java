package io.tidetable.cli.data;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Values;
import io.tidetable.client.json.Lines;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.SequenceInputStream;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;

/** Packs the rows of a CSV file as events. An empty cell counts as a field left out. */
final class CsvEvents {
    private static final int HEADER_SEARCH_BYTES = 1 << 16;
    /** A noncharacter that stands for bytes that are not UTF-8, so that their line can be named. */
    private static final String UNDECODABLE = "\uFFFF";

    private final Spool spool;
    private final Remarks remarks;
    private final CsvHeader header;
    private final boolean spaced;
    private final EventBatch batch;
    private final Set<String> emptied = new HashSet<>();

    private CsvEvents(Spool spool, Remarks remarks, CsvHeader header) {
        this.spool = spool;
        this.remarks = remarks;
        this.header = header;
        spaced = header.spaced();
        batch = new EventBatch(spool.source());
    }

    static void read(Input input, Spool spool, Remarks remarks) throws IOException {
        new CsvEvents(spool, remarks, CsvHeader.find(input.peek(HEADER_SEARCH_BYTES), spool.source()))
                .read(input.text());
    }

    private void read(InputStream in) throws IOException {
        remarkOnColumns();
        var decoder = StandardCharsets.UTF_8
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .replaceWith(UNDECODABLE);
        // The library lets a quote that is never closed swallow the rest of the file. It then swallows this empty line
        // too.
        InputStream ended = new SequenceInputStream(in, new ByteArrayInputStream(new byte[] {'\n', '\n'}));
        var reader = CsvHeader.reader(header.separator())
                .trimWhitespacesAroundQuotes(spaced)
                .skipEmptyLines(false)
                .ofCsvRecord(new InputStreamReader(ended, decoder));
        CsvRecord last = null;
        try {
            for (CsvRecord row : reader) {
                last = row;
                if (isBlank(row, 0) || row.getStartingLineNumber() == header.line()) continue;
                if (row.getStartingLineNumber() < header.line())
                    remarks.say("ignoring line " + row.getStartingLineNumber() + ", which is above the header");
                else if (header.isRepeatedBy(row))
                    remarks.say("ignoring line " + row.getStartingLineNumber() + ", which repeats the header");
                else add(row);
            }
        } catch (CsvParseException e) {
            throw RefusedException.invalid("malformed CSV: " + e.getMessage()
                    + (e.getCause() == null ? "" : ": " + e.getCause().getMessage()));
        }
        if (last != null && !isBlank(last, 0))
            throw Lines.atLine(last.getStartingLineNumber(), RefusedException.invalid("a quote is never closed"));
        spool.add(batch);
    }

    private void remarkOnColumns() {
        for (int column = 0; column < header.fields().length; column++) {
            if (header.fields()[column] < 0)
                remarks.say("ignoring column " + (column + 1) + ", '"
                        + header.names().get(column) + "', which is not a field");
        }
        for (Catalog.Field field : header.missing(spool.source()))
            remarks.say("there is no column for '" + field.name() + "', so it has its default");
    }

    private void add(CsvRecord row) throws IOException {
        try {
            int columns = header.fields().length;
            if (row.getFieldCount() < columns || !isBlank(row, columns))
                throw RefusedException.invalid(
                        "it has " + row.getFieldCount() + " cells, and the header has " + columns);
            for (int column = 0; column < columns; column++)
                if (header.fields()[column] >= 0) set(header.fields()[column], row.getField(column));
            batch.endEvent();
        } catch (RefusedException e) {
            batch.discardEvent();
            remarks.badLine(Lines.atLine(row.getStartingLineNumber(), e));
        }
        if (batch.sizeBytes() < Spool.BATCH_BYTES) return;
        spool.add(batch);
        batch.clear();
    }

    private void set(int number, String cell) {
        Catalog.Field field = spool.source().fields().get(number);
        if (cell.contains(UNDECODABLE))
            throw RefusedException.invalid("field '" + field.name() + "' is not UTF-8; name the file's --encoding");
        String text = spaced || field.type() != FieldType.STRING ? cell.strip() : cell;
        if (!text.isEmpty()) batch.set(number, Values.parse(field, plain(field, text)));
        else if (field.type() != FieldType.STRING && !field.required() && emptied.add(field.name()))
            remarks.say("empty cells of '" + field.name() + "' have its default");
    }

    /** Undoes what data frames and spreadsheets do to values. 1.500 and 1.79E+12 stay errors: digits may have been lost. */
    private static String plain(Catalog.Field field, String text) {
        if (field.type() == FieldType.INTEGER && text.endsWith(".0")) return text.substring(0, text.length() - 2);
        if (field.type() != FieldType.CHOICE || field.choices().contains(text)) return text;
        return field.choices().stream()
                .filter(text::equalsIgnoreCase)
                .findFirst()
                .orElse(text);
    }

    private static boolean isBlank(CsvRecord row, int fromColumn) {
        for (int column = fromColumn; column < row.getFieldCount(); column++)
            if (!row.getField(column).isBlank()) return false;
        return true;
    }
}
