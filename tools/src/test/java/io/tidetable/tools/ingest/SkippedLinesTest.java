package io.tidetable.tools.ingest;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.tidetable.client.Schema;
import io.tidetable.tools.ingest.stream.FilePath;
import io.tidetable.tools.ingest.stream.FileState;
import io.tidetable.tools.ingest.stream.LinePlace;
import io.tidetable.tools.ingest.stream.Skips;
import io.tidetable.tools.ingest.stream.TakenRecords;
import io.tidetable.tools.input.Extent;
import io.tidetable.tools.input.Fingerprint;
import io.tidetable.tools.input.LineListener;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files whose last lines 0.7.0 read, and did not send. */
class SkippedLinesTest {
    private static final String EVENT = "{\"note\": \"a\"}\n";
    private static final Schema NOTES = new Schema(
            "notes", 0, List.of(new Catalog.Field("note", FieldType.STRING, 60_000, List.of(), Long.MIN_VALUE, false)));

    @TempDir
    Path folder;

    private Charset encoding = StandardCharsets.UTF_8;

    @Test
    void aSkippedLineThatCanBeReadNowIsRefused() {
        assertThatIOException()
                .isThrownBy(() -> goOn(EVENT.repeat(3), 1, EVENT))
                .withMessageContaining("lines 2 to 3");
    }

    @Test
    void oneThatIsStillBadDoesNotHoldUpNewLines() {
        assertThatNoException().isThrownBy(() -> goOn(EVENT + "{bad\n", 1, EVENT));
    }

    @Test
    void norDoesOneThatWasHalfWritten() {
        assertThatNoException().isThrownBy(() -> goOn(EVENT + "{", 1, EVENT.substring(1)));
    }

    @Test
    void aRunThatWasCutShortAfterABatchGoesOn() {
        String fifthOfABatch = EVENT.replace("a", "a".repeat(60_000));
        assertThatNoException().isThrownBy(() -> goOn(fifthOfABatch.repeat(7), 5, ""));
    }

    @Test
    void aCharacterThatHoldsTheByteOfALineFeedIsNoSkippedLine() {
        encoding = StandardCharsets.UTF_16;
        assertThatNoException().isThrownBy(() -> goOn("note,city\na,\u4e0a\u6d77\n", 2, "b,c\n"));
        assertThatIOException().isThrownBy(() -> goOn("note,city\na,\u4e0a\u6d77\nb,c\n", 2, "c,d\n"));
    }

    @Test
    void aSkippedLineIsFoundWhateverEndsIt() {
        for (String end : List.of("\r", "\r\n", ""))
            assertThatIOException().isThrownBy(() -> goOn("note,city\ra,b\rb,c" + end, 2, "\rc,d\r"));
    }

    @Test
    void anUnendedRowMayHaveBeenSkippedUnlessItWasNoWholeRow() {
        for (String added : List.of("", "\n", "c\nc,d\n"))
            assertThatIOException().isThrownBy(() -> goOn("note,city\na,b\nb,c", 2, added));
        assertThatNoException().isThrownBy(() -> goOn("note,city\na,b\nb,\"c\nd\n", 2, "e\"\n"));
        assertThatIOException().isThrownBy(() -> goOn("note,city\na,b\nb,c\nc,d", 2, "\n"));
    }

    @Test
    void afterAnEditAnyLineBelowTheLastEventMayHaveBeenSkipped() throws IOException {
        Survey survey = goOn(EVENT, 1, "");
        assertThatIOException()
                .isThrownBy(() -> SkippedLines.refuseIfEdited(survey.state, survey.state.last()))
                .withMessageContaining("--assume-same");
    }

    private Survey goOn(String read, int sentLines, String added) throws IOException {
        Path file = Files.writeString(folder.resolve("log"), read, encoding);
        var input = new EventInput(new EventFile(), "log", file.toString(), FilePath.of("log"), Extent.FINISHED);
        var last = new LineListener() {
            LinePlace place = LinePlace.START;

            @Override
            public void passedOver(long line, long hash) {
                if (line == sentLines) place = new LinePlace(line, hash, 0, line, 0);
            }
        };
        Fingerprint print = input.scan(NOTES, new TreeSet<>(), last);
        var survey = new Survey(
                "file-1",
                new FileState(
                        sentLines,
                        input.path(),
                        0,
                        last.place,
                        print.bytes(),
                        print.whole(),
                        new byte[0],
                        TakenRecords.UNKNOWN,
                        Skips.NONE,
                        List.of()));
        Files.writeString(file, read + added, encoding);
        Survey.take(List.of(survey), input, NOTES);
        SkippedLines.refuseUnrecorded(input, NOTES, survey.start());
        return survey;
    }
}
