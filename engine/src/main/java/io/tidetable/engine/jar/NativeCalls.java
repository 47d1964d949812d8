package io.tidetable.engine.jar;

import io.tidetable.wire.JobSpec;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Finds the classes of a jar that load native libraries or call native functions. It does not see calls through reflection. */
public final class NativeCalls {
    private static final String SUFFIX = ".class";
    private static final Set<String> METHODS = Set.of(
            "java/lang/System.load",
            "java/lang/System.loadLibrary",
            "java/lang/Runtime.load",
            "java/lang/Runtime.loadLibrary",
            "java/lang/foreign/Linker.downcallHandle",
            "java/lang/foreign/SymbolLookup.libraryLookup");

    private NativeCalls() {}

    /** The name of one such class, if the jar has any. */
    public static Optional<String> firstIn(JobSpec job) {
        return JarLoader.filesOf(job.jar()).entrySet().stream()
                .filter(file -> file.getKey().endsWith(SUFFIX) && callsOne(file.getValue()))
                .map(Map.Entry::getKey)
                .sorted()
                .findFirst()
                .map(path -> path.substring(0, path.length() - SUFFIX.length()).replace('/', '.'));
    }

    private static boolean callsOne(byte[] code) {
        try {
            for (PoolEntry entry : ClassFile.of().parse(code).constantPool())
                if (entry instanceof MemberRefEntry member
                        && METHODS.contains(member.owner().asInternalName() + "."
                                + member.name().stringValue())) return true;
            return false;
        } catch (IllegalArgumentException _) {
            return false; // A file that is no class cannot be loaded either.
        }
    }
}
