package io.tidetable.engine.jar;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.SymbolLookup;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The native libraries of one {@link JarLoader}. The JVM lets only one class loader load a library's file, and each version
 * of a job has a loader of its own. So each loader gets a temporary copy of the file.
 */
public final class NativeLibraries {
    /** The system property that names the folder for the copies, if that is not the temporary folder. */
    public static final String FOLDER_PROPERTY = "tidetable.native.folder";

    private static final Cleaner CLEANER = Cleaner.create();

    private final Map<Path, Path> copies = new HashMap<>();

    NativeLibraries() {}

    /** For {@code System.loadLibrary}: the copy of the library of that name in {@code java.library.path}, if it is there. */
    @Nullable
    String find(String name) {
        for (String folder : System.getProperty("java.library.path", "").split(File.pathSeparator, -1)) {
            Path library = Path.of(folder, System.mapLibraryName(name));
            if (Files.isRegularFile(library)) return copyOf(library).toString();
        }
        return null;
    }

    /** A job's classes call this before {@code System.load}, which does not ask the class loader. A path that names no library is left for {@code System.load} to refuse. */
    public static String ownCopy(String path) {
        Class<?> caller = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .getCallerClass();
        Path library = Path.of(path);
        return caller.getClassLoader() instanceof JarLoader loader
                        && library.isAbsolute()
                        && Files.isRegularFile(library)
                ? loader.nativeLibraries.copyOf(library).toString()
                : path;
    }

    @SuppressWarnings("restricted")
    private synchronized Path copyOf(Path library) {
        try {
            Path original = library.toRealPath();
            Path known = copies.get(original);
            if (known != null) return known;
            // The libraries that it needs may be named relative to its own folder. Once they are loaded, the copy finds
            // them.
            SymbolLookup.libraryLookup(original, Arena.global());
            Path folder = Path.of(System.getProperty(FOLDER_PROPERTY, System.getProperty("java.io.tmpdir")));
            Path copy = Files.createTempFile(folder, "tidetable-", "-" + original.getFileName());
            File file = copy.toFile();
            file.deleteOnExit();
            CLEANER.register(this, file::delete);
            try (var out = Files.newOutputStream(copy)) {
                Files.copy(original, out);
            }
            copies.put(original, copy);
            return copy;
        } catch (IOException | IllegalArgumentException e) {
            throw new UnsatisfiedLinkError("cannot load " + library + " for this version of the job: " + e);
        }
    }
}
