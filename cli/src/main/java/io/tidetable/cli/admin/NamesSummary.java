package io.tidetable.cli.admin;

import io.tidetable.tools.text.Printable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.DeclaredNames;
import io.tidetable.wire.names.FormerName;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ObjectNode;

/** The former names that a job's sources remember. A deploy's flags appear nowhere else once it has run. */
record NamesSummary(List<String> lines) {
    static NamesSummary of(Catalog catalog) {
        return new NamesSummary(catalog.sources().stream()
                .filter(Catalog.Source::live)
                .flatMap(source -> DeclaredNames.of(catalog, source.name()).former().stream()
                        .map(former -> source.name() + "." + former.name() + " " + fateOf(former)))
                .toList());
    }

    private static String fateOf(FormerName former) {
        return switch (former.fate()) {
            case RENAMED -> "is renamed to " + former.successor();
            case REPLACED -> "is replaced by " + former.successor();
            case INFERRED -> "counts as replaced by " + former.successor() + ", until a deploy says otherwise";
            case IGNORED -> "is ignored";
        };
    }

    /** Each line follows a line end. */
    String text() {
        return lines.stream().map(line -> "\n" + Printable.printable(line)).collect(Collectors.joining());
    }

    ObjectNode addTo(ObjectNode json) {
        if (!lines.isEmpty()) lines.forEach(json.putArray("former_names")::add);
        return json;
    }
}
