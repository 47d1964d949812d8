package io.tidetable.kafka.record;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Schema;
import io.tidetable.kafka.common.RecordFormat;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Which fields a source's records bring, against those that it declares. It only informs: the
 * {@link NameRule} decides which records are applied. Any thread.
 */
public final class FieldCensus {
    private static final int MAX_NAMES = 100;
    private static final int NAMES_IN_NOTE = 20;
    private static final int NAME_CHARS = 64;

    private final Schema source;
    private final Set<String> unread = ConcurrentHashMap.newKeySet();

    /** Since the newest unread name first came, so that a field which its producer renames is found too. */
    private final BitSet arrived = new BitSet();

    private boolean counted;

    public FieldCensus(RecordFormat format) {
        source = format.schema();
    }

    /** The record that is being added to the batch has this field, which the source lacks. */
    void onUnread(String name, EventBatch batch) {
        if (unread.size() >= MAX_NAMES) return;
        String kept = printable(name);
        if (unread.contains(kept)) return;
        synchronized (this) {
            if (!unread.add(kept)) return;
            batch.moveGivenTo(arrived);
            arrived.clear();
        }
    }

    synchronized void count(EventBatch batch) {
        batch.moveGivenTo(arrived);
        counted |= !arrived.isEmpty();
    }

    public List<String> unread() {
        return unread.stream().sorted().toList();
    }

    /** Empty until some field has arrived. */
    public synchronized List<String> absent() {
        return counted ? lacking() : List.of();
    }

    private List<String> lacking() {
        return IntStream.range(0, source.fields().size())
                .filter(field -> !source.isDropped(field) && !source.underAnyName(field, arrived::get))
                .mapToObj(field -> source.fields().get(field).name())
                .toList();
    }

    /**
     * Either list alone is usual. Both together are how a misnamed field looks.
     *
     * @param onPurpose the fields that are known to be missing
     */
    public Optional<String> note(Set<String> onPurpose) {
        List<String> extra = unread();
        List<String> absent =
                absent().stream().filter(field -> !onPurpose.contains(field)).toList();
        if (extra.isEmpty() || absent.isEmpty()) return Optional.empty();
        return Optional.of("fields " + some(extra) + " arrive and are not read, while " + some(absent)
                + " have not arrived since");
    }

    public static String some(List<String> names) {
        int more = names.size() - NAMES_IN_NOTE;
        return names.stream().limit(NAMES_IN_NOTE).map(FieldCensus::printable).toList()
                + (more <= 0 ? "" : " and " + more + " more");
    }

    private static String printable(String name) {
        return name.substring(0, Math.min(name.length(), NAME_CHARS)).replaceAll("[\\p{Cc}\\p{Cs}]", "?");
    }
}
