package io.tidetable.cli.data;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Values;
import io.tidetable.client.json.Lines;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;

/** Packs the rows of a CSV file as events. An empty cell counts as a field left out. */
final class CsvEvents {
    /** A noncharacter that stands for bytes that are not UTF-8, so that their line can be named. */
    private static final String UNDECODABLE = "\uFFFF";

    private static final String POSTGRES_NULL = "\\N";
    private static final Set<String> NULL_MARKERS =
            Set.of(POSTGRES_NULL, "NULL", "null", "NA", "N/A", "n/a", "#N/A", "None", "<NA>", "NaN", "nan", "-");
    private static final List<String> TOTALS = List.of("total", "totals", "total:", "grand total", "subtotal", "sum");

    private final Spool spool;
    private final Remarks remarks;
    private final CsvOptions options;
    private final CsvHeader header;
    private final boolean spaced;
    private final EventBatch batch;

    CsvEvents(Spool spool, Remarks remarks, CsvOptions options, CsvHeader header) {
        this.spool = spool;
        this.remarks = remarks;
        this.options = options;
        this.header = header;
        spaced = header.spaced();
        batch = new EventBatch(spool.source());
    }

    void read(Input input) throws IOException {
        remarkOnColumns();
        var decoder = StandardCharsets.UTF_8
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .replaceWith(UNDECODABLE);
        new CsvRows(new InputStreamReader(input.text(), decoder), input.growing(), header, options, remarks)
                .forEach(this::take);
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

    private void take(long line, List<String> cells) throws IOException {
        if (isBlank(cells, 0) || line == header.line()) return;
        if (line < header.line()) remarks.say("ignoring line " + line + ", which is above the header");
        else if (header.isRepeatedBy(line, cells)) remarks.say("ignoring line " + line + ", which repeats the header");
        else add(line, cells);
    }

    private void add(long line, List<String> cells) throws IOException {
        try {
            int columns = header.fields().length;
            if (cells.size() < columns || !isBlank(cells, columns))
                throw RefusedException.invalid("it has " + cells.size() + " cells, and the header has " + columns);
            for (int column = 0; column < columns; column++)
                if (header.fields()[column] >= 0) set(header.fields()[column], cells.get(column));
            batch.endEvent();
            remarkOnTotal(line, cells);
        } catch (RefusedException e) {
            batch.discardEvent();
            remarks.badLine(Lines.atLine(line, e));
        }
        if (batch.sizeBytes() < Spool.BATCH_BYTES) return;
        spool.add(batch);
        batch.clear();
    }

    /** A spreadsheet labels such a row in its first column or its key's. That may also be a real key, so the row is kept. */
    private void remarkOnTotal(long line, List<String> cells) {
        for (int column = 0; column < header.fields().length; column++) {
            int field = header.fields()[column];
            boolean label = column == 0
                    || (field >= 0 && spool.source().fields().get(field).required());
            String cell = cells.get(column);
            if (label && isTotal(cell.strip()))
                remarks.sayOnce(
                        "total " + cell,
                        "line " + line + " has '" + cell + "', as a row of totals does. It is taken as an event.");
        }
    }

    private static boolean isTotal(String label) {
        for (String total : TOTALS) if (total.equalsIgnoreCase(label)) return true;
        return false;
    }

    private void set(int number, String cell) {
        Catalog.Field field = spool.source().fields().get(number);
        if (cell.contains(UNDECODABLE))
            throw RefusedException.invalid("field '" + field.name() + "' is not UTF-8; name the file's --encoding");
        String text = spaced || field.type() != FieldType.STRING ? cell.strip() : cell;
        if (!text.isEmpty() && !text.equals(options.nullMarker())) setValue(number, field, text);
        else if (field.type() != FieldType.STRING && !field.required())
            remarks.sayOnce("empty " + field.name(), "empty cells of '" + field.name() + "' have its default");
    }

    private void setValue(int number, Catalog.Field field, String text) {
        boolean unstated = options.nullMarker().isEmpty();
        if (unstated && text.equals(POSTGRES_NULL))
            throw RefusedException.invalid(
                    "field '" + field.name() + "' is \\N" + nullAdvice(text) + ", and if it is text, any other --null");
        try {
            batch.set(number, Values.parse(field, withPoint(field, text)));
        } catch (RefusedException e) {
            if (unstated && NULL_MARKERS.contains(text))
                throw RefusedException.invalid(e.getMessage() + nullAdvice(text));
            if (field.type() == FieldType.DOUBLE && !options.decimalComma() && text.matches("-?[0-9]+,[0-9]+"))
                throw RefusedException.invalid(e.getMessage() + "; if that is a decimal comma, use --decimal-comma");
            throw e;
        }
    }

    /** Where the comma is the decimal sign, a point sets off thousands, and must not pass for one. */
    private String withPoint(Catalog.Field field, String text) {
        if (!options.decimalComma() || field.type() != FieldType.DOUBLE) return text;
        if (text.contains(".")) throw Values.wrongType(field, "one with a point, under --decimal-comma");
        return text.replace(',', '.');
    }

    private static String nullAdvice(String text) {
        return "; if that means no value, use --null '" + text + "'";
    }

    private static boolean isBlank(List<String> cells, int fromColumn) {
        for (int column = fromColumn; column < cells.size(); column++)
            if (!cells.get(column).isBlank()) return false;
        return true;
    }
}
