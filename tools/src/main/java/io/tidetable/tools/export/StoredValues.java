package io.tidetable.tools.export;

import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.input.Spool;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Refusal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Refuses an import that would reset stored values, because its file has no column for their fields. */
public final class StoredValues {
    private static final int KEYS_AT_ONCE = 1000;

    private final Session session;
    private final String table;
    private final List<String> lacking;
    private final List<RowKey> keys = new ArrayList<>();

    /** @param lacking the fields that the file lacks */
    public StoredValues(Tidetable client, String table, List<String> lacking) {
        session = client.session();
        this.table = table;
        this.lacking = lacking;
    }

    /** @param rows each begins with its key */
    public void requireNoneResetBy(Spool rows) throws IOException {
        if (lacking.isEmpty() || rows.records() == 0) return;
        try {
            session.sync();
            rows.forEach(rows.records(), (bytes, from, length) -> {
                var in = new PackedReader(bytes, from, from + length);
                keys.add(new RowKey(table, Arrays.copyOfRange(bytes, in.skip(in.length()), in.position())));
                if (keys.size() == KEYS_AT_ONCE) checkKeys();
            });
            if (!keys.isEmpty()) checkKeys();
        } catch (RefusedException e) {
            if (e.reason() != Refusal.FORBIDDEN) throw e;
            throw refusal("this account may not read whether the stored rows have values there");
        }
    }

    private void checkKeys() throws IOException {
        var stored = session.getAll(keys).rows();
        for (int i = 0; i < keys.size(); i++) {
            Row row = stored.get(i);
            List<String> lost = row == null ? List.of() : lostFrom(row);
            if (!lost.isEmpty()) throw refusal("the row " + keys.get(i) + " would lose its " + String.join(", ", lost));
        }
        keys.clear();
    }

    /** Each type's default is packed as zeros. */
    private List<String> lostFrom(Row row) {
        byte[] packed = row.packed();
        var in = new PackedReader(packed, 0, packed.length);
        List<String> lost = new ArrayList<>();
        for (Catalog.Field field : row.schema().fields()) {
            if (!in.hasMore()) break;
            int from = in.position();
            in.skipValue(field.type());
            if (lacking.contains(field.name())
                    && IntStream.range(from, in.position()).anyMatch(at -> packed[at] != 0)) lost.add(field.name());
        }
        return lost;
    }

    private IOException refusal(String finding) {
        return new IOException(
                Printable.printable("each line replaces its whole row, but the file lacks some fields, and "
                        + finding
                        + ". Nothing was sent. To change only some fields, use update. To reset the others, add --missing "
                        + String.join(",", lacking)));
    }
}
