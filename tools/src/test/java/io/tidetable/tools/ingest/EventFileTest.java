package io.tidetable.tools.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.tools.ingest.stream.FilePath;
import io.tidetable.tools.input.Extent;
import io.tidetable.tools.input.Input;
import io.tidetable.tools.input.LineListener;
import io.tidetable.tools.input.Spool;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.catalog.Rename;
import io.tidetable.wire.names.FormerName;
import io.tidetable.wire.names.FormerName.Fate;
import io.tidetable.wire.names.SourceNames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Files as other programs write them, and damaged ones, read without a cluster. */
class EventFileTest {
    private static final Schema ORDERS = new Schema(
            "orders",
            0,
            List.of(
                    new Catalog.Field("user", FieldType.STRING, 64, List.of(), Long.MIN_VALUE, true),
                    new Catalog.Field("cents", FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false),
                    new Catalog.Field("note", FieldType.STRING, 64, List.of(), Long.MIN_VALUE, false)));

    private final List<String> said = new ArrayList<>();

    @TempDir
    Path folder;

    private Schema source = ORDERS;
    private boolean growing;

    @Test
    void aGzipFileThatIsCutOrHasABitFlippedIsNeverReadInPart() throws IOException {
        var members = new ByteArrayOutputStream();
        members.write(zipped("{\"user\":\"a\"}\n"));
        int second = members.size();
        members.write(zipped("{\"user\":\"b\"}\n"));
        byte[] whole = members.toByteArray();
        assertThat(read(whole)).containsExactly("[a, 0, ]", "[b, 0, ]");

        for (int length = second + 1; length < whole.length; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            assertThatThrownBy(() -> read(cut)).hasMessageContaining("damaged or cut short");
        }
        for (int bit = 8 * second; bit < 8 * whole.length; bit++) {
            byte[] flipped = whole.clone();
            flipped[bit / 8] ^= (byte) (1 << bit % 8);
            try {
                assertThat(read(flipped)).containsExactly("[a, 0, ]", "[b, 0, ]");
            } catch (IOException e) {
                assertThat(e).hasMessageContaining("damaged or cut short");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user,note,cents\r\na,\"x\r\ny\",1250\r\né,,34\r\n",
                "user,note,cents\ra,\"x\r\ny\",1250\ré,,34\r",
                "{\"user\":\"a\",\"note\":\"x\\r\\ny\",\"cents\":1250}\n{\"user\":\"é\",\"cents\":34}\n"
            })
    void aFileThatIsBeingWrittenGivesOnlyItsFinalEvents(String text) throws IOException {
        growing = true;
        byte[] bytes = text.getBytes(UTF_8);
        List<String> all = List.of("[a, 1250, x\r\ny]", "[é, 34, ]");
        assertThat(read(bytes)).isEqualTo(all);
        for (int length = "user,note,cents".length(); length < bytes.length; length++) {
            List<String> some = read(Arrays.copyOf(bytes, length), "--skip-bad-lines");
            assertThat(some).isEqualTo(all.subList(0, some.size()));
        }
        assertThat(said).anyMatch(remark -> remark.startsWith("holding back line 2"));
        assertThat(said).noneMatch(remark -> remark.startsWith("skipping"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\t", ","})
    void strayQuotesDoNotMakeOneEventOfThreeRows(String separator) throws IOException {
        String text = "user;note\na;\"open\nb;plain\nc;size 7\"\n".replace(";", separator);
        assertThatThrownBy(() -> read(text)).hasMessageContainingAll("line 2", "line 4", "--quotes none");
        assertThat(read(text, "--quotes", "none"))
                .containsExactly("[a, 0, \"open]", "[b, 0, plain]", "[c, 0, size 7\"]");
        assertThat(read(text, "--quotes", "double")).hasSize(1);
        assertThat(read(text, "--skip-bad-lines")).containsExactly("[b, 0, plain]", "[c, 0, size 7\"]");
    }

    @Test
    void everyKindOfBadLineCanBeSkippedAndCostsNoOther() throws IOException {
        String tooLong = "x".repeat(Input.LINE_BYTES + (2 << 20));
        String csv = "user,note\na,\"x\"y\nb,\"1\n2\"\nc," + tooLong + "\nd,\ne,\"open\nf,\n";
        assertThat(read(csv, "--skip-bad-lines")).containsExactly("[b, 0, 1\n2]", "[d, 0, ]", "[f, 0, ]");
        String json = "{\"user\":\"" + tooLong + "\"}\n{\"user\":\"g\"}\n{";
        assertThat(read(json, "--skip-bad-lines")).containsExactly("[g, 0, ]");
        assertThat(said.stream()
                        .filter(remark -> remark.startsWith("skipping"))
                        .map(remark -> remark.split("[ :]", -1)[2]))
                .containsExactly("2", "5", "7", "1", "3");
    }

    @Test
    void sparksQuotesAreNamedAndRead() throws IOException {
        String text = "user,note\na,\"x \\\"y\\\" \\\\\"\nb,\\\\host\n";
        assertThatThrownBy(() -> read(text)).hasMessageContainingAll("line 2", "--quotes backslash");
        assertThat(read(text, "--quotes", "backslash")).containsExactly("[a, 0, x \"y\" \\]", "[b, 0, \\\\host]");
    }

    @Test
    void aNullMarkerIsNamedAndRead() throws IOException {
        assertThatThrownBy(() -> read("user,note\na,\\N\n")).hasMessageContaining("--null '\\N'");
        assertThatThrownBy(() -> read("user,cents\na,NULL\n")).hasMessageContaining("--null 'NULL'");
        assertThat(read("user,cents,note\na,\\N,\\N\n", "--null", "\\N")).containsExactly("[a, 0, ]");
    }

    @Test
    void aQuotedCellIsTakenAsItIs() throws IOException {
        assertThat(read("user,cents,note\na,\"NULL\",\"NULL\"\nb,NULL,NULL\n", "--null", "NULL"))
                .containsExactly("[a, 0, NULL]", "[b, 0, ]");
        assertThat(read("user, note\n\"a \", \" x\"\nb , y\n")).containsExactly("[a , 0,  x]", "[b, 0, y]");
    }

    @Test
    void whatACrashLeftIsNoPartOfAKey() {
        assertThatThrownBy(() -> read("user,note\n\0\0\0a,x\n")).hasMessageContainingAll("line 2", "NUL");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user,note\na,x\nuser,note,cents\nb,y,1\n",
                "user\na\nuser,note\nb,y\n",
                "user,note\na,x\nNote,User\ny,b\n",
                "user,note,old\na,x,\nnote,user,new\ny,b,\n",
                "user,cents,p,q\na,1,,\nr,s,user,cents\n,,b,2\n",
                "user,other\na,x\nother,user\ny,b\n",
                "user,cents\na,1\nuser,age\nb,2\n",
                "user,cents\na,1\nregion,User\nb,2\n",
                "user,cents\na,1\nbuyer,cents\nb,2\n",
                "user,cents,note\na,1,x\nuser,7d_views,city\nb,2,y\n",
                "user,cents,p,q\na,1,,\nr,s,user,t\nx,2,b,\n",
                "user,note\na,x\nuser, note\nb, y\n",
                "user,cents,note\na,1,x\nb,2,yuser,note,cents\nc,3,4\n",
                "user,note\na,x\nb,ynote,user\nz,c\n",
                "user,cents\na,1\nb,2user,age\nc,40\n",
                "cents,user\n1,a\n2,bage,user\n40,c\n"
            })
    void joinedFilesWithOtherColumnsAreRefusedEvenIfBadLinesAreSkipped(String text) {
        assertThatThrownBy(() -> read(text, "--skip-bad-lines")).hasMessageContaining("line 3: it is a header");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user,note\na,x\nUser,NOTE\nb,y\n",
                "user,note,old\na,x,\nuser,note,new\nb,y,\n",
                "user,note\na,x\n\uFEFFb,y\n",
                "user,note\na,x\n\uFEFF\"b\",y\n",
                "user, note\na, x\n\uFEFFuser, note\n\nb, y\n",
                "User\n\nuser,note\na,x\nb,y\n"
            })
    void joinedFilesWithTheSameColumnsGiveTheirRows(String text) throws IOException {
        assertThat(read(text)).containsExactly("[a, 0, x]", "[b, 0, y]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "c,3,superuser, tablet",
                "c,3,superuser,tablet,phone",
                "c,3,for the new,user",
                "c,3,one, cents, user"
            })
    void anUnquotedCommaInTheLastCellMakesOneBadLine(String row) throws IOException {
        assertThat(read("user,cents,note\na,1,x\n" + row + "\nb,2,y\n", "--skip-bad-lines"))
                .containsExactly("[a, 1, x]", "[b, 2, y]");
    }

    @Test
    void theSameHeaderOnARowWithoutItsEndMakesOneBadLine() throws IOException {
        String text = "user,cents\na,1\nc,3user,cents\nb,2\n";
        assertThatThrownBy(() -> read(text)).hasMessageContaining("line 3: it has 3 cells");
        assertThat(read(text, "--skip-bad-lines")).containsExactly("[a, 1, ]", "[b, 2, ]");
    }

    @Test
    void rowsAreNotTakenForTitlesNorHeadersForRows() throws IOException {
        assertThatThrownBy(() -> read("a,1\nuser,cents\nb,2\n")).hasMessageContaining("line 1: it looks like a row");
        assertThatThrownBy(() -> read("note,cents\nx,1\nuser,note,cents\nb,y,2\n"))
                .hasMessageContaining("line 1: the header has no column for field 'user'");
        assertThatThrownBy(() -> read("user\na\nuser\nb\n")).hasMessageContaining("line 3: it may be the header");
        assertThat(read("Exported,in May\nuser,cents\nuser,2\n")).containsExactly("[user, 2, ]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Report,Orders\nUser,ann@example.org\nPeriod,May\n\n",
                "Report,Orders\nUser,Ann Smith\nPeriod,May\n",
                "User,4711\nPeriod,May\n",
                "User,Ann\n\nOrders of May\n",
                "User;Ann\nPeriod,May\n",
                "Sorted by,User,Note\nOrders of May\n",
                "Orders\nUser\nMay\n\n",
                "Report,Orders,,\nUser,Ann,,\nPeriod,May,,\n,,,\n"
            })
    void aTitleThatNamesAFieldIsNoHeader(String titles) throws IOException {
        assertThat(read(titles + "id,cents,user,note\n1,5,a,x\n")).containsExactly("[a, 5, x]");
    }

    @Test
    void whatMayBeTitlesOrAnotherFileIsLeftOutOnlyAsBadLines() throws IOException {
        String text = "User,Ann\nPeriod,May\n\nuser,cents,note\na,5,x\n";
        assertThatThrownBy(() -> read(text)).hasMessageContainingAll("line 2: it looks like a row", "if it is a title");
        assertThat(read(text, "--skip-bad-lines")).containsExactly("[a, 5, x]");
        assertThatThrownBy(() -> read("Report,May\nuser,land\nb,DE\nuser,cents,note\na,5,x\n"))
                .hasMessageContaining("line 3: it looks like a row");
    }

    @Test
    void valuesThatNameFieldsMakeNoHeader() throws IOException {
        assertThat(read("user,role,kind,note\na,user,note,x\n")).containsExactly("[a, 0, x]");
        assertThat(read("user,role,unit\na,user,cents\nb,,\n")).containsExactly("[a, 0, ]", "[b, 0, ]");
        assertThat(read("user,cents,note\nuser,5,note\n")).containsExactly("[user, 5, note]");
        assertThat(read("id,user,role,kind,cents\n1,a,user,note\n2,b,user,note,5\n", "--skip-bad-lines"))
                .containsExactly("[b, 5, ]");
    }

    @Test
    void aBadRowWithOneValueThatNamesAFieldIsOnlyABadLine() throws IOException {
        for (String bad : List.of("a,?,user", "a,N/A,user", "4711,many,user", "user"))
            assertThat(read("user,cents,note\n" + bad + "\nb,5,\n", "--skip-bad-lines"))
                    .containsExactly("[b, 5, ]");
    }

    @Test
    void soIsOneOfWordsIfEarlierRowsHadThatValueThere() throws IOException {
        assertThat(read("user,cents,note\na,1,user\nann,unknown,user\nb,5,\n", "--skip-bad-lines"))
                .containsExactly("[a, 1, user]", "[b, 5, ]");
    }

    @Test
    void anEventThatMayBeAHeaderGetsARemark() throws IOException {
        assertThat(read("user,note\na,x\nuser,city\n")).containsExactly("[a, 0, x]", "[user, 0, city]");
        assertThat(said).anyMatch(remark -> remark.startsWith("line 3 has 'user'"));
    }

    @Test
    void aDecimalCommaIsNamedAndRead() throws IOException {
        source = new Schema(
                "prices",
                0,
                List.of(
                        ORDERS.fields().getFirst(),
                        new Catalog.Field("price", FieldType.DOUBLE, 0, List.of(), 0, false)));
        assertThatThrownBy(() -> read("user;price\na;12,5\n")).hasMessageContaining("use --decimal-comma");
        assertThat(read("user;price\na;12,5\n", "--decimal-comma")).containsExactly("[a, 12.5]");
        assertThatThrownBy(() -> read("user;price\na;1.250\n", "--decimal-comma"))
                .hasMessageContaining("a point");
    }

    @Test
    void jsonLinesMayStartWithABadLine() throws IOException {
        String text = "# orders\n{\"user\":\"a\"}\n";
        assertThatThrownBy(() -> read(text)).hasMessageContaining("line 1: malformed JSON");
        assertThat(read(text, "--skip-bad-lines")).containsExactly("[a, 0, ]");
    }

    @Test
    void aRowOfTotalsIsNeitherCountedNorSkippedUnlessItIsSaidToBeAnEvent() throws IOException {
        String text = "cents,user,note\n10,a,total\n10,Total,\n";
        assertThatThrownBy(() -> read(text)).hasMessageContainingAll("line 3", "'Total'", "--totals-are-events");
        assertThatThrownBy(() -> read(text, "--skip-bad-lines")).hasMessageContaining("'Total'");
        assertThat(read(text, "--totals-are-events")).hasSize(2);
    }

    @Test
    void aFieldIsReadFromAColumnOfAnotherName() throws IOException {
        String[] mapping = {"--column", "user=Buyer ID", "--column", "note=user"};
        assertThat(read("user,Buyer ID\nx,a\n", mapping)).containsExactly("[a, 0, x]");
        assertThat(read("{\"user\":\"x\",\"Buyer ID\":\"a\"}", mapping)).containsExactly("[a, 0, x]");
        assertThat(read("{\"by\":{\"id\":7}}", "--column", "user=by.id")).containsExactly("[7, 0, ]");
        assertThatThrownBy(() -> read("user\na\n", "--column", "note=user")).hasMessageContaining("two fields");
    }

    @ParameterizedTest
    @CsvSource({"cents,true", "pence,false", "price.pence,false"})
    void aValueUnderAReplacedNameNeedsOneInItsSuccessor(String old, boolean wasDeclared) throws IOException {
        source = replacing(old, Fate.REPLACED);
        String member = old.contains(".") ? "\"price\":{\"pence\":%s}" : "\"" + old + "\":%s";
        String json = "{\"user\":\"a\"," + member + "%s}\n";
        String csv = "user," + old + ",note\na,%s,%s\n";
        for (String value : List.of("500", "\"unfit\""))
            for (String text : List.of(
                    csv.formatted(value, ""),
                    csv.formatted(value, "NULL"),
                    "user,%s\na,%s\n".formatted(old.toUpperCase(Locale.ROOT), value),
                    json.formatted(value, ""),
                    json.formatted(value, ",\"note\":null")))
                for (String unknown : List.of("--ignore-unknown", "--encoding=UTF-8"))
                    assertThatThrownBy(() -> read(text, "--null=NULL", unknown))
                            .as(text)
                            .hasMessageContaining("no longer reads '" + old + "'");

        String kept = wasDeclared ? "[a, 500, x]" : "[a, 0, x]";
        assertThat(read(csv.formatted(500, "x") + "b,,y\nc,,\n")).containsExactly(kept, "[b, 0, y]", "[c, 0, ]");
        assertThat(read(json.formatted(500, ",\"note\":\"x\"") + json.formatted(null, ",\"note\":null")))
                .containsExactly(kept, "[a, 0, ]");

        var missing = new MissingFields();
        new CommandLine(missing).parseArgs("--missing=note");
        for (Schema eased : List.of(missing.excusedIn(source), source.withoutRules(0, 0))) {
            source = eased;
            assertThat(read(csv.formatted(500, ""))).hasSize(1);
            assertThat(read(json.formatted(500, ""))).hasSize(1);
        }
    }

    @Test
    void anEmptyCellIsEnoughWhereTheTwoFieldsMayBeUnrelated() throws IOException {
        source = replacing("cents", Fate.INFERRED);
        assertThat(read("user,cents,note\na,500,\n")).containsExactly("[a, 500, ]");
    }

    /** With "note" in the place of that name. */
    private static Schema replacing(String old, Fate fate) {
        var names = SourceNames.NONE.with(List.of(new FormerName(old, fate, "note")));
        List<Rename> pairs = Rename.replaced(names, ORDERS.fields());
        return ORDERS.with(new Schema.Dropped(
                pairs.isEmpty() ? Set.of() : Set.of(old), pairs, List.of(), names, List.of(), pairs));
    }

    private List<String> read(String text, String... options) throws IOException {
        return read(text.getBytes(UTF_8), options);
    }

    private List<String> read(byte[] content, String... options) throws IOException {
        EventFile file = new EventFile();
        new CommandLine(file).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(options);
        List<String> events = new ArrayList<>();
        try (Spool spool = new Spool(source)) {
            String path = Files.write(folder.resolve("input"), content).toString();
            new EventInput(
                            file,
                            "input",
                            path,
                            FilePath.of("input"),
                            Extent.whole(growing ? Extent.LastLine.HALF_WRITTEN : Extent.LastLine.WHOLE))
                    .read(spool, file.remarks(said::add), LineListener.NONE);
            spool.forEach(
                    spool.records(),
                    (bytes, from, length) -> events.add(new Row(source, Arrays.copyOfRange(bytes, from, from + length))
                            .values()
                            .toString()));
        }
        return events;
    }

    private static byte[] zipped(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
