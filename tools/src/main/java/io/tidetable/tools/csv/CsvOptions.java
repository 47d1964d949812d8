package io.tidetable.tools.csv;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a CSV file does not say about itself. */
public final class CsvOptions {
    @Option(
            names = "--quotes",
            paramLabel = "STYLE",
            description = "How CSV has a quote inside a cell: double (\"\", the default), backslash (\\\", as Spark"
                    + " writes it), or none if quotes are plain text.")
    private @Nullable Quotes quotes;

    @Option(names = "--null", paramLabel = "TEXT", description = "A CSV cell that means no value, such as \\N or NULL.")
    private String nullMarker = "";

    @Option(names = "--decimal-comma", description = "Real numbers in CSV are written as 12,5.")
    private boolean decimalComma;

    @Option(
            names = "--totals-are-events",
            description = "A CSV row that is labelled Total or Sum is an event. By default it stops the whole file.")
    private boolean totalsAreEvents;

    boolean totalsAreEvents() {
        return totalsAreEvents;
    }

    boolean decimalComma() {
        return decimalComma;
    }

    public Quotes quotes() {
        return Objects.requireNonNullElse(quotes, Quotes.DOUBLE);
    }

    boolean quotesAreStated() {
        return quotes != null;
    }

    String nullMarker() {
        return nullMarker;
    }
}
