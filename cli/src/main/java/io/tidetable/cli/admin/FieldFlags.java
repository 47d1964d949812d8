package io.tidetable.cli.admin;

import io.tidetable.wire.Duty;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;

/** The flags by which a deploy or a rollback names the successor of a source's field, if the job's code does not. */
final class FieldFlags {
    @Option(
            names = "--renamed",
            paramLabel = "SOURCE.OLD=NEW",
            description = "Values that events give under the name OLD count as the field NEW, from now on.")
    private List<String> renamed = new ArrayList<>();

    @Option(
            names = "--replaced",
            paramLabel = "SOURCE.OLD=NEW",
            description = "The field NEW has another type or meaning than OLD, so refuse events that give only OLD.")
    private List<String> replaced = new ArrayList<>();

    /** These flags and those of {@code --drop}. */
    Set<Duty> beside(Set<Duty> dropped) {
        Set<Duty> all = new LinkedHashSet<>(dropped);
        for (String pair : renamed) all.add(new Duty(Duty.Kind.RENAMED, pair));
        for (String pair : replaced) all.add(new Duty(Duty.Kind.REPLACED, pair));
        return all;
    }
}
