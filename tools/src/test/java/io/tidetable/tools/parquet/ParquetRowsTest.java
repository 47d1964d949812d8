package io.tidetable.tools.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.Listing;
import io.tidetable.client.Row;
import io.tidetable.client.RowPage;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** DuckDB reads what is written. */
class ParquetRowsTest {
    private static final Schema TABLE = new Schema(
            "things",
            1,
            List.of(
                    field("whole", FieldType.INTEGER, 0),
                    field("real", FieldType.DOUBLE, 0),
                    field("flag", FieldType.BOOLEAN, 0),
                    field("user.name", FieldType.STRING, 20),
                    field("blob", FieldType.BYTES, 4000),
                    field("vector", FieldType.FLOATS, 2),
                    new Catalog.Field("kind", FieldType.CHOICE, 0, List.of("view", "like"), Long.MIN_VALUE, false),
                    new Catalog.Field("tags", FieldType.STRING, 100, List.of(), Long.MIN_VALUE, false, 3, 10)));

    @TempDir
    private Path folder;

    @Test
    void everyTypeHasItsColumnAndItsValues() throws Exception {
        var full = entry(
                "é,\"",
                Long.MIN_VALUE,
                -0.5,
                true,
                "=1+1\n",
                new byte[] {-1},
                new float[] {1.5f, 2},
                "like",
                "[\"a\",\"b\"]");
        write(all(), Stream.of(List.of(full, withBlob("empty", new byte[0]))));

        assertThat(ask("select column_name || ' ' || column_type from (describe from rows)"))
                .containsExactly(
                        "key VARCHAR",
                        "whole BIGINT",
                        "real DOUBLE",
                        "flag BOOLEAN",
                        "user.name VARCHAR",
                        "blob BLOB",
                        "vector FLOAT[]",
                        "kind VARCHAR",
                        "tags VARCHAR[]");
        assertThat(ask("select concat_ws('|', unpack(columns(*)::varchar)) from rows order by whole"))
                .containsExactly(
                        "é,\"|-9223372036854775808|-0.5|true|=1+1\n|\\xFF|[1.5, 2.0]|like|[a, b]",
                        "empty|0|0.0|false|||[0.0, 0.0]|view|[]");
    }

    @Test
    void pagesOfManyThreadsMakeSeveralRowGroupsWithEachRowOnce() throws Exception {
        write(all(), IntStream.range(0, 4).parallel().mapToObj(page -> {
            var random = new Random(page);
            return IntStream.range(0, 6000)
                    .mapToObj(row -> {
                        byte[] blob = new byte[4000];
                        random.nextBytes(blob);
                        return withBlob(page + "-" + row, blob);
                    })
                    .toList();
        }));

        assertThat(ask("select count(*) || ' ' || count(distinct key) || ' ' || count(distinct blob) from rows"))
                .containsExactly("24000 24000 24000");
        assertThat(ask("select num_row_groups > 4 from parquet_file_metadata('" + file() + "')"))
                .containsExactly("true");
    }

    @Test
    void anEmptyTableHasTheChosenColumnsInTheirOrder() throws Exception {
        write(new ParquetColumns(TABLE, List.of("kind", "whole"), List.of()), Stream.empty());

        assertThat(ask("select column_name from (describe from rows)")).containsExactly("key", "kind", "whole");
        assertThat(ask("select count(*) from rows")).containsExactly("0");
    }

    @Test
    void aKeyThatIsNoTextIsRefusedUnlessItIsWrittenAsBytes() throws Exception {
        var rows = List.of(
                new Listing.Entry(new byte[] {-2}, withBlob("a", new byte[0]).row()));

        assertThatThrownBy(() -> write(all(), Stream.of(rows))).hasMessageContaining("--as-bytes key");
        write(new ParquetColumns(TABLE, List.of(), List.of("key")), Stream.of(rows));
        assertThat(ask("select hex(key) from rows")).containsExactly("FE");
    }

    private static ParquetColumns all() {
        return new ParquetColumns(TABLE, List.of(), List.of());
    }

    private static Catalog.Field field(String name, FieldType type, int size) {
        return new Catalog.Field(name, type, size, List.of(), Long.MIN_VALUE, false);
    }

    private static Listing.Entry withBlob(String key, byte[] blob) {
        return entry(key, 0L, 0.0, false, "", blob, new float[2], "view", "[]");
    }

    private static Listing.Entry entry(String key, Object... values) {
        return new Listing.Entry(key.getBytes(UTF_8), Row.of(TABLE, List.of(values)));
    }

    private Path file() {
        return folder.resolve("rows.parquet");
    }

    private void write(ParquetColumns columns, Stream<List<Listing.Entry>> pages) throws IOException {
        try (var parquet = new ParquetRows(columns, file())) {
            pages.forEach(page -> parquet.add(RowPage.of(page)));
            parquet.finish(Map.of());
        }
    }

    private List<String> ask(String sql) throws SQLException {
        try (var duck = DriverManager.getConnection("jdbc:duckdb:");
                var statement = duck.createStatement()) {
            statement.execute("create view rows as from '" + file() + "'");
            List<String> answers = new ArrayList<>();
            try (var result = statement.executeQuery(sql)) {
                while (result.next()) answers.add(result.getString(1));
            }
            return answers;
        }
    }
}
