package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Duty;
import io.tidetable.wire.names.FormerName;
import io.tidetable.wire.names.FormerName.Fate;
import io.tidetable.wire.names.SourceNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * A deploy or rollback must say what becomes of each source's field that it drops, because nothing else tells a rename from a field
 * that is no longer needed. The job's code may say it, and otherwise the deploy's flags do.
 */
public final class FieldAnswers {
    private static final Map<Duty.Kind, Fate> FATES =
            Map.of(Duty.Kind.FIELD, Fate.IGNORED, Duty.Kind.RENAMED, Fate.RENAMED, Duty.Kind.REPLACED, Fate.REPLACED);

    private record Answer(Duty flag, String source, FormerName former) {}

    private FieldAnswers() {}

    /**
     * The catalog that a deploy with those flags extends.
     *
     * @throws IllegalArgumentException if a flag is malformed
     */
    public static Catalog noted(Catalog previous, List<Duty> flags) {
        List<Answer> answers = answers(flags);
        Catalog catalog = previous;
        for (String source : answers.stream().map(Answer::source).distinct().toList())
            catalog = DeclaredNames.noted(
                    catalog,
                    source,
                    DeclaredNames.stored(catalog, source)
                            .with(answers.stream()
                                    .filter(answer -> answer.source.equals(source))
                                    .map(Answer::former)
                                    .toList()));
        return catalog;
    }

    /** Why a flag does not fit the new job, if one does not. */
    public static Optional<String> misfit(Catalog next, List<Duty> flags) {
        List<Answer> answers = answers(flags);
        for (Answer answer : answers) {
            int number = next.sourceIndex(answer.source);
            if (number < 0 || Catalog.isBuiltIn(answer.source))
                return Optional.of("%s: the job has no source '%s'".formatted(answer.flag, answer.source));
            List<FormerName> all = DeclaredNames.of(next, answer.source).about(answer.former.name());
            boolean contradicted = answer.former.fate() != Fate.REPLACED && all.size() > 1;
            if (contradicted || !all.contains(answer.former))
                return Optional.of(
                        ("%s does not fit the new job. The job must not declare '%s' or say anything else of it,"
                                        + " and must declare any field that takes its place")
                                .formatted(answer.flag, answer.former.name()));
        }
        return Optional.empty();
    }

    /** The fields that a deploy drops without saying what becomes of them. */
    public static List<Duty> open(Catalog before, Catalog next) {
        List<Duty> open = new ArrayList<>();
        for (Catalog.Source source : next.sources()) {
            String name = source.name();
            if (!source.live() || Catalog.isBuiltIn(name) || before.sourceIndex(name) < 0) continue;
            Set<String> was = DroppedFields.of(before, name);
            Set<String> dropped = DroppedFields.of(next, name);
            SourceNames names = DeclaredNames.of(next, name);
            for (Catalog.Field field : source.fields())
                if (dropped.contains(field.name())
                        && !was.contains(field.name())
                        && names.about(field.name()).stream().allMatch(each -> each.fate() == Fate.INFERRED))
                    open.add(Duty.field(name, field.name()));
        }
        return open;
    }

    public static boolean isAnswer(Duty flag) {
        return FATES.containsKey(flag.kind());
    }

    private static List<Answer> answers(List<Duty> flags) {
        return flags.stream()
                .filter(FieldAnswers::isAnswer)
                .map(flag -> parse(flag, Objects.requireNonNull(FATES.get(flag.kind()))))
                .toList();
    }

    private static Answer parse(Duty flag, Fate fate) {
        boolean ignored = fate == Fate.IGNORED;
        if (!flag.name().matches(ignored ? "\\w+\\..+" : "\\w+\\.[^=]+=[^=]+"))
            throw new IllegalArgumentException(
                    "'%s' is not %s".formatted(flag.name(), ignored ? "SOURCE.FIELD" : "SOURCE.OLD=NEW"));
        String[] path = flag.name().split("\\.", 2);
        String[] pair = path[1].split("=", 2);
        return new Answer(
                flag, path[0], ignored ? FormerName.ignored(path[1]) : new FormerName(pair[0], fate, pair[1]));
    }
}
