package io.tidetable.engine.jar;

import java.io.File;
import java.io.IOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.foreign.Arena;
import java.lang.foreign.SymbolLookup;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The native libraries of one {@link JarLoader}. The JVM lets only one class loader load a library's file, and each version
 * of a job has a loader of its own. So each loader gets a temporary copy of the file.
 */
public final class NativeLibraries {
    private static final Set<String> LOADING_CLASSES = Set.of("java/lang/System", "java/lang/Runtime");
    private static final ClassDesc SELF = ClassDesc.of(NativeLibraries.class.getName());
    private static final MethodTypeDesc PATH_TO_PATH =
            MethodTypeDesc.of(ConstantDescs.CD_String, ConstantDescs.CD_String);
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

    /** {@code System.load} does not ask the class loader, so this makes a class pass the path through {@link #ownCopy} first. */
    static byte[] redirectLoads(byte[] code) {
        // The added call leaves the stack as it was. Working out new stack maps would need classes that a jar may lack.
        ClassFile classFile = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
        ClassModel model = classFile.parse(code);
        if (StreamSupport.stream(model.constantPool().spliterator(), false).noneMatch(NativeLibraries::isLoad))
            return code;
        MethodTransform redirect = (method, part) -> {
            if (part instanceof CodeModel body)
                method.withCode(out -> {
                    body.forEach(step -> {
                        if (step instanceof InvokeInstruction call && isLoad(call.method()))
                            out.invokestatic(SELF, "ownCopy", PATH_TO_PATH);
                        out.with(step);
                    });
                    body.findAttribute(Attributes.stackMapTable())
                            .ifPresent(frames -> out.with(StackMapTableAttribute.of(frames.entries())));
                });
            else method.with(part);
        };
        return classFile.transformClass(model, ClassTransform.transformingMethods(redirect));
    }

    /** Only a job's classes call this. A path that names no library is left for {@code System.load} to refuse. */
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

    private static boolean isLoad(Object entry) {
        return entry instanceof MethodRefEntry method
                && method.name().equalsString("load")
                && LOADING_CLASSES.contains(method.owner().asInternalName());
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
            Path copy = Files.createTempFile("tidetable-", "-" + original.getFileName());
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
