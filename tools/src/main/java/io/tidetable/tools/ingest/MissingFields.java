package io.tidetable.tools.ingest;

import static java.util.stream.Collectors.joining;

import io.tidetable.client.Schema;
import io.tidetable.tools.input.Remarks;
import io.tidetable.tools.input.UnfitInputException;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.names.FieldNames;
import io.tidetable.wire.names.SourceNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/**
 * Refuses an input in which a field seems to be misnamed. An input may lack a field, and it may have names that the job
 * does not know. Both together are how a misnamed field looks, and each record would get that field's default.
 */
public final class MissingFields {
    private static final int NAMES_SHOWN = 10;

    @Option(
            names = "--missing",
            paramLabel = "FIELD",
            split = ",",
            description = "A field that the input lacks on purpose, and that is to have its default.")
    private List<String> onPurpose = new ArrayList<>();

    /** The source, without its rule against events that lack one of these fields and have a dropped one. */
    public Schema excusedIn(Schema source) {
        return source.excusing(onPurpose::contains);
    }

    /** The fields that no record has, unless the user has said so. */
    public List<String> unexcused(Schema schema, BitSet named) {
        return IntStream.range(0, schema.fields().size())
                .filter(field -> !schema.underAnyName(field, named::get))
                .mapToObj(field -> schema.fields().get(field).name())
                .filter(field -> !onPurpose.contains(field))
                .toList();
    }

    /**
     * @param named the numbers of the fields that some record has
     * @param dropped the fields that the running job no longer declares
     * @param mend says how to have a field read from another name
     */
    public void check(Schema schema, BitSet named, Set<String> dropped, Remarks remarks, String mend)
            throws IOException {
        onPurpose.forEach(schema::field);
        SourceNames declared = schema.dropped().declared();
        List<String> unknown = remarks.unknownNames().stream()
                .filter(name -> !declared.ignores(name))
                .toList();
        List<String> spellings = unknown.stream().map(FieldNames::letters).toList();
        List<String> missing = unexcused(schema, named).stream()
                .filter(field -> !dropped.contains(field)
                        && (!declared.optional().contains(field) || spellings.contains(FieldNames.letters(field))))
                .toList();
        if (missing.isEmpty() || unknown.isEmpty()) return;
        throw new UnfitInputException(
                Printable.printable(("no record has the field %s, and the job does not know the input's %s. Nothing"
                                + " was sent. If a field is misnamed, %s. If it is missing on purpose, and is to have"
                                + " its default, use --missing %s")
                        .formatted(quoted(missing), quoted(unknown), mend, String.join(",", missing))),
                null);
    }

    private static String quoted(Collection<String> names) {
        return names.stream().sorted().limit(NAMES_SHOWN).collect(joining("', '", "'", "'"))
                + (names.size() > NAMES_SHOWN ? " and " + (names.size() - NAMES_SHOWN) + " more" : "");
    }
}
