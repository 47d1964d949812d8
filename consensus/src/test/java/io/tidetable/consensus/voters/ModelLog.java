package io.tidetable.consensus.voters;

import io.tidetable.wire.codec.Codec;
import java.util.List;
import java.util.stream.Stream;

/** A voter's log in the simulation: a base state and the entries after it. It never changes, so a disk copies cheaply. */
record ModelLog(View group, List<Long> base, List<Entry> entries) {
    private static final Codec<State> STATE = Codec.of(State.class);

    /** A configuration if the voter set is not empty, otherwise a record. */
    record Entry(long term, long record, VoterSet voterSet) {
        boolean configures() {
            return !voterSet.voters().isEmpty();
        }
    }

    record State(List<Long> records) {}

    static ModelLog founded(View group, byte[] image) {
        return new ModelLog(group, STATE.decode(image).records(), List.of());
    }

    static byte[] image(List<Long> records) {
        return STATE.encode(new State(records));
    }

    int size() {
        return entries.size();
    }

    ModelLog append(Entry entry) {
        return new ModelLog(
                group, base, Stream.concat(entries.stream(), Stream.of(entry)).toList());
    }

    ModelLog prefix(int count) {
        return new ModelLog(group, base, List.copyOf(entries.subList(0, count)));
    }

    boolean startsWith(ModelLog other) {
        int count = other.size();
        return count <= size() && (count == 0 || entries.get(count - 1).equals(other.entries.getLast()));
    }

    List<Long> records() {
        return Stream.concat(
                        base.stream(),
                        entries.stream().filter(entry -> !entry.configures()).map(Entry::record))
                .toList();
    }

    View end() {
        return view(size(), voterSet(size()));
    }

    /** The last stable configuration among the first entries. */
    View stableWithin(int count) {
        for (int i = count; i > 0; i--) {
            Entry entry = entries.get(i - 1);
            if (entry.configures() && entry.voterSet().stable()) return view(i, entry.voterSet());
        }
        return View.NONE;
    }

    VoterSet voterSet(int count) {
        for (int i = count; i > 0; i--) {
            if (entries.get(i - 1).configures()) return entries.get(i - 1).voterSet();
        }
        return group.voterSet();
    }

    private View view(int count, VoterSet voterSet) {
        if (count == 0) return group;
        return new View(
                group.cluster(),
                new Position(group.quorumId(), entries.get(count - 1).term(), count + 1),
                voterSet);
    }
}
