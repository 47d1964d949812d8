package io.tidetable.client.internal.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.erasure.KeyField;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LetterOwnersTest {
    private static final Schema COMMENT = schema("video", "viewer", "text");
    private static final Catalog CATALOG = new Catalog(
            1,
            Stream.of("dead_letters", "viewers", "videos")
                    .map(name -> new Catalog.Table(name, List.of(), 0))
                    .toList(),
            List.of(
                    new Catalog.Source("comments", COMMENT.fields(), true),
                    new Catalog.Source("retry:count", COMMENT.fields(), false)));

    private final LetterOwners viewer = new LetterOwners(
            Set.of(RowKey.of("viewers", "42")),
            List.of(
                    new KeyField("count", "comments", "viewer", "viewers"),
                    new KeyField("count", "comments", "video", "videos")),
            CATALOG);

    @Test
    void onlyTheFieldThatKeysTheTableSaysWhoseEventItIs() {
        assertThat(owns("count", "comments", comment("900", "42", "hello"))).isTrue();
        assertThat(owns("count", "retry:count", comment("900", "42", "hello"))).isTrue();
        assertThat(owns("(read)", "comments", Arrays.copyOf(comment("900", "42", "cut short"), 10)))
                .isTrue();
        assertThat(owns("count", "comments", comment("42", "7", "42"))).isFalse();
        assertThat(owns("count", "comments", comment("900", "421", "at 10:42"))).isFalse();
    }

    @Test
    void soItIsInJsonThatCouldNotBeDecoded() {
        for (String json : List.of("{\"viewer\": \"42\", \"text\": ", "{\"viewer\":42}"))
            assertThat(owns("(decode)", "undecoded:comments", json.getBytes(UTF_8)))
                    .isTrue();
        for (String json : List.of("{\"viewer\":7,\"video\":42,\"ms\":42}", "{\"viewer\":42.5}", "{\"viewer\":42"))
            assertThat(owns("(decode)", "undecoded:comments", json.getBytes(UTF_8)))
                    .isFalse();
    }

    @Test
    void updatesChangesAndImportsNameTheirTables() {
        byte[] row = comment("42", "", "");
        assertThat(ownsUpdate("viewers", 1)).isTrue();
        assertThat(ownsUpdate("videos", 2)).isFalse();
        assertThat(owns("(changes of viewers)", "", row)).isTrue();
        assertThat(owns("(changes of videos)", "", row)).isFalse();
        assertThat(owns("(read)", "import:viewers", row)).isTrue();
        assertThat(owns("(read)", "import:videos", row)).isFalse();
    }

    @Test
    void anUpdatesTableMayHaveHadAnotherNumberBeforeARestore() {
        assertThat(ownsUpdate("viewers", 2)).isTrue();
        assertThat(ownsUpdate("videos", 1)).isFalse();
    }

    @Test
    void jsonThatAlsoHasSomeoneElseInThatFieldIsNobodysOwn() {
        for (String json : List.of(
                "{\"reply_to\":{\"viewer\":\"42\"},\"viewer\":\"7\"}", "[{\"viewer\":42},{\"viewer\":\"\\u00e9\"}]"))
            assertThat(owns("(decode)", "undecoded:comments", json.getBytes(UTF_8)))
                    .isFalse();
        String change = "{\"before\":{\"viewer\":42},\"after\":{\"viewer\":42}}";
        assertThat(owns("(decode)", "undecoded:comments", change.getBytes(UTF_8)))
                .isTrue();
    }

    private boolean owns(String stage, String source, byte[] record) {
        return owns("", stage, source, record);
    }

    private boolean owns(String cause, String stage, String source, byte[] record) {
        return viewer.own(Row.of(schema("cause", "stage", "source", "record"), List.of(cause, stage, source, record)));
    }

    private boolean ownsUpdate(String table, int number) {
        return owns(
                "long overflow, so an update did not change table '" + table + "', key '42'",
                "(update)",
                "",
                RowUpdate.CODEC.encode(new RowUpdate(number, "42".getBytes(UTF_8), true, List.of())));
    }

    private static byte[] comment(String video, String viewer, String text) {
        return Row.of(COMMENT, List.of(video, viewer, text)).packed();
    }

    private static Schema schema(String... fields) {
        return new Schema(
                "",
                0,
                Stream.of(fields)
                        .map(name -> new Catalog.Field(name, FieldType.STRING, 100, List.of(), Long.MIN_VALUE, false))
                        .toList());
    }
}
