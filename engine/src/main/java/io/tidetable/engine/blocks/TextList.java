package io.tidetable.engine.blocks;

import io.tidetable.api.CappedList;
import io.tidetable.api.Row;
import io.tidetable.api.RowView;
import io.tidetable.api.StringField;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.wire.text.ListText;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** A capped list in a string field. */
public record TextList(StringField field, int maxItems, int maxItemBytes) implements CappedList {
    @Override
    public void add(Row row, String item) {
        int length = item.getBytes(StandardCharsets.UTF_8).length;
        if (length > maxItemBytes)
            throw new IllegalArgumentException(
                    "an item of '" + field.name() + "' takes at most " + maxItemBytes + " bytes, not " + length);
        write(row, ListText.prepend(item, read(row), maxItems));
    }

    @Override
    public boolean remove(Row row, String item) {
        byte[] before = read(row);
        byte[] after = ListText.without(item, before);
        if (after.length < before.length) write(row, after);
        else ((RowEditor) row).renew();
        return after.length < before.length;
    }

    @Override
    public List<String> get(RowView row) {
        return ListText.items(read(row));
    }

    private byte[] read(RowView row) {
        return row.get(field).getBytes(StandardCharsets.UTF_8);
    }

    private void write(Row row, byte[] list) {
        row.set(field, new String(list, StandardCharsets.UTF_8));
    }
}
