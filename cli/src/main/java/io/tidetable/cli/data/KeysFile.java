package io.tidetable.cli.data;

import io.tidetable.client.Futures;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.text.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/** A file with one key on each line. Keys are compared byte for byte, so a file that was saved as CSV may name no row. */
record KeysFile(Path file, List<String> keys) {
    private static final int READS_AT_ONCE = 256;

    /** The spaces, quotes and empty cells that editors and spreadsheets put around a line's text. */
    private static final Pattern PADDING = Pattern.compile("^[\\h\\p{Cf}\"',;]+|[\\h\\p{Cf}\"',;]+$");

    static KeysFile read(Path file) throws IOException {
        return new KeysFile(
                file,
                TextFile.read(file).lines().filter(line -> !line.isEmpty()).toList());
    }

    /**
     * The keys that none of the tables has.
     *
     * @throws IllegalArgumentException if such a key, without its padding and further cells, names a row that the file does not name
     */
    List<String> unmatched(Session session, List<String> tables) {
        session.sync();
        List<String> unmatched = withoutRow(session, tables, keys);
        Set<String> meant = new HashSet<>(unmatched.stream().map(KeysFile::bare).toList());
        keys.forEach(meant::remove);
        meant.remove("");
        withoutRow(session, tables, List.copyOf(meant)).forEach(meant::remove);
        for (String key : unmatched)
            if (meant.contains(bare(key)))
                throw new IllegalArgumentException(Printable.printable(
                        "%s has the key [%s], which no row has, but a row has the key [%s]. Nothing was erased."
                                        .formatted(file, key, bare(key))
                                + " Put each key alone on its line, without quotes, spaces or separators around it"));
        return unmatched;
    }

    /** The text of the line's first cell. */
    private static String bare(String line) {
        String cell = PADDING.matcher(line).replaceAll("").split("[,;\t]", 2)[0];
        return PADDING.matcher(cell).replaceAll("").replace("\"\"", "\"");
    }

    private static List<String> withoutRow(Session session, List<String> tables, List<String> keys) {
        List<String> left = keys;
        for (String table : tables) left = withoutRow(session, table, left);
        return left;
    }

    private static List<String> withoutRow(Session session, String table, List<String> keys) {
        List<String> missing = new ArrayList<>();
        keys.stream().gather(Gatherers.windowFixed(READS_AT_ONCE)).forEach(some -> {
            var reads = some.stream()
                    .map(key -> session.getAsync(RowKey.of(table, key)))
                    .toList();
            for (int i = 0; i < some.size(); i++)
                if (Futures.await(reads.get(i)).row() == null) missing.add(some.get(i));
        });
        return missing;
    }
}
