package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.names.FieldNames;
import java.util.Locale;
import java.util.Set;

/**
 * Refuses a rename that would change values. A time is converted to the unit that its field's name gives, so a new name with another
 * unit would turn an unchanged sender's times into other numbers, and leave its plain numbers as they are.
 */
public final class RenamedUnits {
    private RenamedUnits() {}

    /** @throws IllegalArgumentException if the job renames a field of the running one so */
    public static void check(Catalog running, JobSpec job, Catalog next) {
        for (Catalog.Source source : next.sources()) {
            int before = running.sourceIndex(source.name());
            if (!source.live() || before < 0 || Catalog.isBuiltIn(source.name())) continue;
            Set<String> dropped = DroppedFields.of(running, source.name());
            // A Kafka record's schema can call any field a time.
            boolean readsKafka = job.parameters().stream()
                    .anyMatch(parameter -> parameter.name().startsWith("kafka." + source.name() + "."));
            for (Catalog.Field old : running.sources().get(before).fields()) {
                boolean takesTimes = (old.type() == FieldType.INTEGER || old.type() == FieldType.DOUBLE)
                        && (readsKafka || FieldNames.speaksOfTime(old.name()));
                if (takesTimes && !dropped.contains(old.name()))
                    DeclaredNames.of(next, source.name())
                            .newName(old.name())
                            .ifPresent(name -> requireSameUnit(source.name(), old.name(), name));
            }
        }
    }

    private static void requireSameUnit(String source, String old, String name) {
        if (FieldNames.unitOf(old) != FieldNames.unitOf(name))
            throw new IllegalArgumentException(
                    ("a time in field '%s' of source '%s' counts %s, and would count %s under the name '%s'. Choose a name with"
                                    + " the same unit, or declare that the field is replaced, by replaces() or by --replaced %2$s.%1$s=%5$s")
                            .formatted(old, source, unitOf(old), unitOf(name), name));
    }

    private static String unitOf(String name) {
        return FieldNames.unitOf(name).name().toLowerCase(Locale.ROOT);
    }
}
