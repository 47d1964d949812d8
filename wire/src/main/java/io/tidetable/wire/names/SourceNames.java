package io.tidetable.wire.names;

import io.tidetable.wire.names.FormerName.Fate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What jobs and deploys have declared of the names in a source's events. A declaration outlasts the job that made it, since old
 * senders, Kafka records and dead letters do too.
 *
 * @param former no field that the job declares is among them. In the catalog a successor may be a former name itself.
 * @param optional the fields that the current job lets events lack, whatever other names they have
 */
public record SourceNames(List<FormerName> former, List<String> optional) {
    public static final SourceNames NONE = new SourceNames(List.of(), List.of());

    /** With those declarations in place of any earlier ones of the same names. */
    public SourceNames with(List<FormerName> stated) {
        Set<String> names = stated.stream().map(FormerName::name).collect(Collectors.toSet());
        return new SourceNames(
                Stream.concat(former.stream().filter(old -> !names.contains(old.name())), stated.stream())
                        .distinct()
                        .sorted(Comparator.comparing(FormerName::name).thenComparing(FormerName::successor))
                        .toList(),
                optional);
    }

    /** For a job that declares those fields. If it goes back to a former name, as in a rollback, the renames since are turned round. */
    public SourceNames forJob(Set<String> declared, List<String> nowOptional) {
        List<FormerName> all = new ArrayList<>(former);
        all.removeIf(each -> declared.contains(each.name()));
        for (FormerName each : former) if (declared.contains(each.name())) turnRound(each, all, declared);
        return new SourceNames(all, nowOptional).with(List.of());
    }

    private static void turnRound(FormerName step, List<FormerName> all, Set<String> declared) {
        String later = step.successor();
        if (step.fate() == Fate.IGNORED || declared.contains(later)) return;
        if (!new SourceNames(all, List.of()).resolved(declared).about(later).isEmpty()) return;
        List<FormerName> further = new SourceNames(all, List.of()).about(later);
        all.removeAll(further);
        all.add(new FormerName(later, step.fate(), step.name()));
        for (FormerName next : further) turnRound(next, all, declared);
    }

    /** With each chain of renames followed to a declared field. A chain that ends nowhere is left out. */
    public SourceNames resolved(Set<String> declared) {
        return new SourceNames(
                former.stream()
                        .flatMap(each -> follow(each, declared, new HashSet<>()))
                        .distinct()
                        .toList(),
                optional);
    }

    private Stream<FormerName> follow(FormerName chain, Set<String> declared, Set<String> passed) {
        if (chain.fate() == Fate.IGNORED || declared.contains(chain.successor())) return Stream.of(chain);
        if (!passed.add(chain.successor())) return Stream.empty();
        return about(chain.successor()).stream().flatMap(next -> {
            Fate fate = next.fate() == Fate.IGNORED || chain.fate() == Fate.RENAMED ? next.fate() : chain.fate();
            return follow(new FormerName(chain.name(), fate, next.successor()), declared, passed);
        });
    }

    public List<FormerName> about(String name) {
        return former.stream().filter(each -> each.name().equals(name)).toList();
    }

    /** The field that gets the values of that name, if the name has been renamed. */
    public Optional<String> newName(String name) {
        return former.stream()
                .filter(each -> each.fate() == Fate.RENAMED && each.name().equals(name))
                .map(FormerName::successor)
                .findFirst();
    }

    public boolean ignores(String name) {
        return former.contains(FormerName.ignored(name));
    }

    /** Whether a job or a deploy has said that the name is replaced. */
    public boolean isReplaced(String name) {
        for (FormerName each : former)
            if (each.fate() == Fate.REPLACED && each.name().equals(name)) return true;
        return false;
    }

    /** Whether some former name is a member of the object with that path, at any depth. */
    public boolean hasNamesUnder(String path) {
        for (FormerName each : former)
            if (each.name().startsWith(path) && each.name().startsWith(".", path.length())) return true;
        return false;
    }

    /** Those that are replaced, by declaration or by inference. */
    public List<FormerName> replaced() {
        return former.stream()
                .filter(each -> each.fate() == Fate.REPLACED || each.fate() == Fate.INFERRED)
                .toList();
    }
}
