package io.tidetable.kafka.common;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.Rename;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A source's parameter {@code missing}, and the values that an operator is advised to give it. It names the fields that records lack
 * on purpose. It also denies renames: by the entry {@code ADDED/DROPPED}, or by the added name without the dropped one. A rename puts
 * both names there, where they outlast it.
 *
 * @param possible the renames that deploys may have made among the source's fields
 */
public record MissingParameter(RecordFormat format, Set<String> entries, List<Rename> possible) {
    static MissingParameter parse(Map<String, String> values, RecordFormat format, Catalog catalog) {
        String value = values.get(SourceSettings.MISSING);
        List<String> entries = value == null ? List.of() : List.of(value.strip().split("\\s*,\\s*", -1));
        List<String> fields =
                format.source().fields().stream().map(Catalog.Field::name).toList();
        for (String entry : entries)
            SourceSettings.require(
                    fields.contains(entry) || fields.containsAll(List.of(entry.split("/", 2))),
                    SourceSettings.MISSING + " names '" + entry + "', which is no field of the source");
        return new MissingParameter(format, Set.copyOf(entries), Rename.allIn(catalog, format.source()));
    }

    /** The possible renames that are not denied. */
    public List<Rename> renames() {
        return possible.stream().filter(pair -> !denies(entries, pair)).toList();
    }

    /**
     * Refuses a deploy in which a name denies a rename by accident. The name was there before the rename was possible, so it said only
     * that records lack the field, as they do at the start of a rename too.
     */
    public Optional<String> objectionAfter(MissingParameter running) {
        List<Rename> unasked = possible.stream()
                .filter(pair -> !running.possible.contains(pair) && !entries.contains(entryOf(pair)))
                .filter(pair -> hasAddedAlone(running.entries, pair) && hasAddedAlone(entries, pair))
                .toList();
        if (unasked.isEmpty()) return Optional.empty();
        int dropped = unasked.getFirst().dropped();
        var message = new StringBuilder("the job drops '%s', and %s names a field that may have taken its place. "
                .formatted(nameOf(dropped), SourceSettings.MISSING));
        Set<String> unrelated = new TreeSet<>(entries);
        for (Rename pair : unasked) {
            if (pair.dropped() != dropped) continue;
            unrelated.add(entryOf(pair));
            message.append("If it was renamed to '%s', deploy with %s. "
                    .formatted(
                            nameOf(pair.successor()),
                            advice(
                                    entries,
                                    Stream.concat(renames().stream(), Stream.of(pair))
                                            .toList())));
        }
        return Optional.of(message + "If the fields are unrelated, deploy with " + advice(unrelated, renames()));
    }

    /**
     * How to give fields their defaults.
     *
     * @param beside the names that the operator is told of. If one is a dropped field, the lacking fields are no new names for it.
     */
    public String misnamedAdvice(List<String> lacking, Collection<String> beside) {
        List<Rename> pairs = renames().stream()
                .filter(pair -> lacking.contains(nameOf(pair.successor())) && beside.contains(nameOf(pair.dropped())))
                .toList();
        return "If a field is misnamed, mend the job. If it is missing on purpose, and is to have its default, deploy with "
                + denying(pairs, lacking);
    }

    /** How to say that those are no renames. */
    public String unrelatedAdvice(List<Rename> pairs) {
        return "If the fields are unrelated, deploy with "
                + denying(
                        pairs,
                        pairs.stream().map(pair -> nameOf(pair.successor())).toList());
    }

    /** A dropped field's other successors leave with it, lest their renames be denied too. */
    private String denying(List<Rename> pairs, List<String> added) {
        Set<String> names = new TreeSet<>(entries);
        for (Rename rename : renames()) {
            String old = nameOf(rename.dropped());
            if (pairs.stream().noneMatch(pair -> pair.dropped() == rename.dropped())) continue;
            names.remove(old);
            names.remove(nameOf(rename.successor()));
        }
        names.addAll(added);
        return advice(
                names, renames().stream().filter(pair -> !pairs.contains(pair)).toList());
    }

    /** The parameter with those entries, and with as many more as it takes to deny every possible rename but the kept ones. */
    private String advice(Set<String> wanted, List<Rename> kept) {
        Set<String> all = new TreeSet<>(wanted);
        for (Rename pair : kept) if (hasAddedAlone(all, pair)) all.add(nameOf(pair.dropped()));
        for (Rename pair : possible) if (!kept.contains(pair) && !denies(all, pair)) all.add(entryOf(pair));
        return format.parameter(SourceSettings.MISSING) + "=" + String.join(",", all);
    }

    private boolean denies(Set<String> given, Rename pair) {
        return given.contains(entryOf(pair)) || hasAddedAlone(given, pair);
    }

    private boolean hasAddedAlone(Set<String> given, Rename pair) {
        return given.contains(nameOf(pair.successor())) && !given.contains(nameOf(pair.dropped()));
    }

    private String entryOf(Rename pair) {
        return nameOf(pair.successor()) + "/" + nameOf(pair.dropped());
    }

    private String nameOf(int field) {
        return format.source().fields().get(field).name();
    }
}
