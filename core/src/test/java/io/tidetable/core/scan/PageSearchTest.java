package io.tidetable.core.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.engine.TableReader;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Selection;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageSearchTest {
    private long reads;

    @Test
    void aSearchThatFindsNothingRepliesSoonerIfEachReadIsMuchWork() {
        var reader = (TableReader) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {TableReader.class},
                (_, method, _) -> method.getName().equals("read")
                        ? new Reply.Part(new byte[0], ++reads)
                        : reads * 16 * Search.KEYS_PER_STEP);
        var query = new Request.Query(
                0,
                new Request.Query.Pinned(1),
                Selection.allOf(1, false),
                List.of(0),
                new Request.Query.FromRank(0),
                Request.Query.UNLIMITED);
        var search = new PageSearch(query, 0, List.of(reader), 1 << 20);

        boolean finished = false;
        while (!finished) finished = search.step();

        assertThat(reads).isEqualTo(16);
    }
}
