package io.tidetable.kafka.sink;

import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.wire.catalog.Outputs;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;

/** Where a record stands in a cluster's output. It tells equal records apart. */
record RecordPlace(long cluster, int shard, long nextOffset) {
    /** What {@link #toString} gives. A sink's parameter {@code skip} has this form. */
    static final String FORM = "([0-9a-f]{1,16})s([0-9]{1,2})n([0-9]{1,18})";

    /** @param form a match whose groups are those of {@link #FORM} */
    static RecordPlace parse(MatchResult form) {
        return new RecordPlace(
                Long.parseUnsignedLong(form.group(1), 16),
                Integer.parseInt(form.group(2)),
                Long.parseLong(form.group(3)));
    }

    /** Those of the page's records, in their order. */
    static List<RecordPlace> of(OutputPage page) {
        int[] later = new int[Outputs.SHARDS];
        List<RecordPlace> places = new ArrayList<>();
        for (OutputRecord record : page.records().reversed()) {
            int shard = record.shard();
            places.add(new RecordPlace(page.next().cluster(), shard, page.next().offset(shard) - later[shard]++));
        }
        return places.reversed();
    }

    @Override
    public String toString() {
        return "%xs%dn%d".formatted(cluster, shard, nextOffset);
    }
}
