package io.tidetable.tools.ingest;

import io.tidetable.tools.ingest.stream.Passage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Finds a part of an earlier file among an input's new records. A file's first passage counts anywhere. A later passage counts
 * only if the new records begin within that file and agree with it from there on, since sorted lists share passages by chance.
 *
 * @param <F> stands for a file
 */
final class PassageSearch<F> {
    record Found<F>(F file, long firstLine, long lastLine) {}

    private record Sought<F>(F file, List<Passage> all, Passage passage) {}

    private final RecordLog records;
    private final long firstNew;
    private final Map<Long, List<Sought<F>>> byHash = new HashMap<>();
    private final Set<Long> lengths = new TreeSet<>();

    PassageSearch(RecordLog records, long firstNew) {
        this.records = records;
        this.firstNew = firstNew;
    }

    PassageSearch<F> add(F file, List<Passage> passages) {
        for (Passage passage : passages) {
            byHash.computeIfAbsent(passage.hash(), _ -> new ArrayList<>()).add(new Sought<>(file, passages, passage));
            lengths.add(passage.records());
        }
        return this;
    }

    /** For one use. */
    Optional<Found<F>> find() {
        for (long length : lengths)
            for (long first = firstNew, last = first + length - 1; last <= records.size(); first++, last++) {
                // If the passage came again, its events would merely repeat.
                List<Sought<F>> matches = byHash.remove(records.hashOfRun(last, length));
                if (matches == null) continue;
                for (Sought<F> match : matches)
                    if ((match.passage.opensFile() || agrees(match.all, last - match.passage.last()))
                            && !anyRepeats(first, last))
                        return Optional.of(new Found<>(match.file, records.line(first), records.line(last)));
            }
        return Optional.empty();
    }

    /**
     * The first new record may have been edited, or cut in two.
     *
     * @param shift from a record's number in the earlier file to its number in the input
     */
    private boolean agrees(List<Passage> passages, long shift) {
        return shift < firstNew
                && passages.stream()
                        .filter(each -> each.last() + shift - each.records() >= firstNew
                                && each.last() + shift <= records.size())
                        .allMatch(each -> records.hashOfRun(each.last() + shift, each.records()) == each.hash());
    }

    private boolean anyRepeats(long first, long last) {
        return !records.repeatedAmong(LongStream.rangeClosed(first, last), firstNew, records.size())
                .isEmpty();
    }
}
