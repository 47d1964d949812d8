package io.tidetable.tools.input;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import java.util.ArrayList;
import java.util.List;

/** @param quoted whether the file has it in quotes, which say that all of it is text */
public record CsvCell(String text, boolean quoted) {
    public boolean isBlank() {
        return quoted ? text.isEmpty() : text.isBlank();
    }

    /** Makes the parser give each row as cells. */
    public static final class Collector extends AbstractBaseCsvCallbackHandler<List<CsvCell>> {
        private List<CsvCell> row = List.of();

        @Override
        protected void handleBegin(long line) {
            row = new ArrayList<>();
        }

        @Override
        protected void handleField(int column, char[] buffer, int from, int length, boolean quoted) {
            row.add(new CsvCell(new String(buffer, from, length), quoted));
        }

        @Override
        protected void handleEmpty() {
            row.add(new CsvCell("", false));
        }

        @Override
        protected List<CsvCell> buildRecord() {
            return row;
        }
    }
}
