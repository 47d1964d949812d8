package io.tidetable.wire.jobs;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.catalog.DroppedFields;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Which fields an output's records really give. The catalog keeps every output and field that a job has ever had, and a record
 * has the default in each field that its job did not declare. A follower must not take that default for a value.
 */
public final class OutputFields {
    /** The name under which the catalog lists a lapse's fields as undeclared: the output's source, and the lapse's epochs. */
    private static final Pattern LAPSE = Pattern.compile(Outputs.PREFIX + "(\\w+)@(\\d+)-(\\d+)");

    /**
     * The output's records of some epochs lack those fields.
     *
     * @param untilEpoch the first epoch after those
     */
    public record Lapse(String output, List<String> fields, long fromEpoch, long untilEpoch) {
        private static final long NO_END = Long.MAX_VALUE;

        public boolean covers(long epoch) {
            return epoch >= fromEpoch && epoch < untilEpoch;
        }

        public boolean hasEnded() {
            return untilEpoch != NO_END;
        }

        private String name() {
            return Outputs.PREFIX + output + "@" + fromEpoch + "-" + untilEpoch;
        }
    }

    private OutputFields() {}

    /** In the order in which the records pack them. */
    public static List<Catalog.Field> all(Catalog catalog, String output) {
        return catalog.sources()
                .get(catalog.sourceIndex(Outputs.PREFIX + output))
                .fields();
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
        return lapses(upstream).stream()
                .filter(lapse -> !feed.fillsCopy()
                        && lapse.output.equals(feed.output())
                        && !Collections.disjoint(lapse.fields, feed.fields()))
                .toList();
    }

    /** A deploy's catalog as it takes effect, with the lapses that begin or end at the new job's first epoch. */
    public static Catalog dated(Catalog next, long firstEpoch) {
        List<Lapse> lapses = new ArrayList<>();
        for (Lapse lapse : lapses(next)) {
            if (lapse.hasEnded() || Set.copyOf(lapse.fields).equals(dropped(next, lapse.output))) lapses.add(lapse);
            else if (lapse.fromEpoch < firstEpoch)
                lapses.add(new Lapse(lapse.output, lapse.fields, lapse.fromEpoch, firstEpoch));
        }
        for (String output : Outputs.names(next)) {
            List<String> fields = dropped(next, output).stream().sorted().toList();
            if (!fields.isEmpty()
                    && lapses.stream().noneMatch(lapse -> lapse.output.equals(output) && !lapse.hasEnded()))
                lapses.add(new Lapse(output, fields, firstEpoch, Lapse.NO_END));
        }
        return undated(next)
                .declaring(draft -> lapses.forEach(lapse -> draft.undeclared.put(lapse.name(), lapse.fields)));
    }

    /** For a backup, since a restored job counts its epochs anew. */
    public static Catalog undated(Catalog catalog) {
        return catalog.declaring(draft -> draft.undeclared.keySet().removeIf(LAPSE.asMatchPredicate()));
    }

    /** Those that the current job does not declare. */
    static Set<String> dropped(Catalog catalog, String output) {
        return DroppedFields.of(catalog, Outputs.PREFIX + output);
    }

    public static List<Lapse> lapses(Catalog catalog) {
        List<Lapse> lapses = new ArrayList<>();
        catalog.declarations().undeclared().forEach((name, fields) -> {
            Matcher parts = LAPSE.matcher(name);
            if (parts.matches())
                lapses.add(new Lapse(
                        parts.group(1), fields, Long.parseLong(parts.group(2)), Long.parseLong(parts.group(3))));
        });
        return lapses;
    }
}
