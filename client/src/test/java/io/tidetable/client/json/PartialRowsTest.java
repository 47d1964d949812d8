package io.tidetable.client.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RowPage;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartialRowsTest {
    @Test
    void aQuerysRowWithSomeFieldsIsNotImportedOverTheOthers() {
        var key = new Catalog.Field("key", FieldType.STRING, 16, List.of(), 0, false);
        var views = new Catalog.Field("views", FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false);
        var likes = new Catalog.Field("likes", FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false);
        var text = new JsonText(0);
        ExportJson.writePartial(text, new RowPage(new Schema("t", 1, List.of(views)), new byte[] {1, 'a', 1, 2}), 7);
        byte[] line = text.toBytes();
        var lines = new ExportJson(new Schema("t", 1, List.of(views, likes)), EventJson.strict());
        var batch = new EventBatch(new Schema("import:t", 1, List.of(key, views, likes)));

        assertThatThrownBy(() -> lines.add(line, 0, line.length, batch)).hasMessageContaining("query --fields");
        assertThat(batch.count()).isZero();
    }
}
