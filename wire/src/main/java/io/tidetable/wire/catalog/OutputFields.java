package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.Lapse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Which fields an output's records really give. The catalog keeps every output and field that a job has ever had, and a record
 * has the default in each field that its job did not declare. A follower must not take that default for a value.
 */
public final class OutputFields {
    private OutputFields() {}

    /** In the order in which the records pack them. */
    public static List<Catalog.Field> all(Catalog catalog, String output) {
        return catalog.sources()
                .get(catalog.sourceIndex(Outputs.PREFIX + output))
                .fields();
    }

    /** Those in which the current job's records have values. */
    public static List<Catalog.Field> given(Catalog catalog, String output) {
        if (isDropped(catalog, output)) return List.of();
        return all(catalog, output).stream()
                .filter(field -> !dropped(catalog, output).contains(field.name()))
                .toList();
    }

    /** Whether an earlier version of the job sent records to the output, and the current one sends none. */
    public static boolean isDropped(Catalog catalog, String output) {
        String log = Outputs.PREFIX + output;
        List<String> stages = catalog.declarations().order();
        return catalog.sourceIndex(Catalog.RETRY_PREFIX + log) >= 0
                && !stages.isEmpty()
                && stages.stream().noneMatch(stage -> stage.contains("'" + log + "'"));
    }

    /** The lapses of any field that the feed takes. A copy has none, since it is loaded anew instead. */
    public static List<Lapse> lapses(Catalog upstream, Feed feed) {
        return upstream.feeds().lapses().stream()
                .filter(lapse -> !feed.fillsCopy()
                        && lapse.output().equals(feed.output())
                        && !Collections.disjoint(lapse.fields(), feed.fields()))
                .toList();
    }

    /** A deploy's catalog as it takes effect, with the lapses that begin or end at the new job's first epoch. */
    public static Catalog dated(Catalog next, long firstEpoch, long lastMillis) {
        List<Lapse> lapses = new ArrayList<>();
        for (Lapse lapse : next.feeds().lapses()) {
            if (lapse.hasEnded() || Set.copyOf(lapse.fields()).equals(dropped(next, lapse.output()))) lapses.add(lapse);
            else if (lapse.fromEpoch() < firstEpoch)
                lapses.add(new Lapse(
                        lapse.output(),
                        lapse.fields(),
                        lapse.fromEpoch(),
                        firstEpoch,
                        lapse.afterMillis(),
                        lastMillis));
        }
        for (String output : next.outputNames()) {
            List<String> fields = dropped(next, output).stream().sorted().toList();
            if (!fields.isEmpty()
                    && lapses.stream().noneMatch(lapse -> lapse.output().equals(output) && !lapse.hasEnded()))
                lapses.add(new Lapse(output, fields, firstEpoch, Lapse.NO_END, lastMillis, Lapse.NO_END));
        }
        return with(next, List.copyOf(lapses));
    }

    /** For a backup, since a restored job counts its epochs anew. */
    public static Catalog undated(Catalog catalog) {
        return with(
                catalog,
                catalog.feeds().lapses().stream().map(Lapse::withoutEpochs).toList());
    }

    /** Those that the current job does not declare. */
    static Set<String> dropped(Catalog catalog, String output) {
        return DroppedFields.of(catalog, Outputs.PREFIX + output);
    }

    private static Catalog with(Catalog catalog, List<Lapse> lapses) {
        return catalog.declaring(draft -> draft.feeds = draft.feeds.withLapses(lapses));
    }
}
