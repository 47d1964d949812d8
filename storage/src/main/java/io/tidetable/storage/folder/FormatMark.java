package io.tidetable.storage.folder;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.upgrade.Build;
import java.io.IOException;
import java.util.Collection;

/** An empty file, whose name says that the folder may hold records of a format. It has no content that could be torn. */
public final class FormatMark {
    private static final String PREFIX = "format-";

    private FormatMark() {}

    static String name(Format format) {
        return PREFIX + format.number();
    }

    /** The number of the newest format that a folder with those files is marked with. */
    public static int newest(Collection<String> files) {
        return files.stream()
                .filter(name -> name.matches(PREFIX + "[0-9]{1,3}"))
                .mapToInt(name -> Integer.parseInt(name.substring(PREFIX.length())))
                .max()
                .orElse(Format.FIRST_ROLLING.number());
    }

    /** @throws IOException if this release must not open a folder with those files */
    public static void check(Collection<String> files) throws IOException {
        int newest = newest(files);
        if (newest > Format.CURRENT.number()) throw new IOException(Build.outdated(newest));
    }
}
