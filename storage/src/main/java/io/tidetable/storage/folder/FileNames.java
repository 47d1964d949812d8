package io.tidetable.storage.folder;

import java.util.List;
import java.util.regex.Pattern;

/** The names of the data files in a folder. */
public final class FileNames {
    static final Pattern SEGMENT = Pattern.compile("(lineage|checkpoint)-[0-9]{12}");

    public static final List<String> JOURNALS = List.of("journal-a", "journal-b");

    private FileNames() {}

    public static boolean isSegment(String name) {
        return SEGMENT.matcher(name).matches();
    }
}
