package io.tidetable.engine.job;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds whether defining a job assigns a static field, or {@link StaticObjects changes the object} in one. It follows the
 * calls from the job's constructor and its {@code define} through the job's own package and those below it.
 * It leaves out static initialisers, which run once, and lambdas, which are mostly folds.
 */
final class StaticWrites {
    private final Map<String, byte[]> files;
    private final String ownPackage;
    private final Set<String> visited = new HashSet<>();

    private StaticWrites(Map<String, byte[]> files, String jobClass) {
        this.files = files;
        ownPackage = jobClass.substring(0, jobClass.lastIndexOf('/') + 1);
    }

    /** @param files a jar's, by their paths */
    static boolean inDefinition(Map<String, byte[]> files, Class<?> job) {
        String jobClass = job.getName().replace('.', '/');
        var search = new StaticWrites(files, jobClass);
        return search.reaches(jobClass, "<init>") || search.reaches(jobClass, "define");
    }

    static boolean hasNativeMethods(Map<String, byte[]> files) {
        return files.entrySet().stream()
                .filter(file ->
                        file.getKey().endsWith(".class") && !file.getKey().startsWith("META-INF/"))
                .flatMap(file -> ClassFile.of().parse(file.getValue()).methods().stream())
                .anyMatch(method -> method.flags().has(AccessFlag.NATIVE));
    }

    private boolean reaches(String className, String methodName) {
        byte[] code = files.get(className + ".class");
        if (code == null || !className.startsWith(ownPackage) || !visited.add(className + "." + methodName))
            return false;
        ClassModel owner = ClassFile.of().parse(code);
        List<MethodModel> methods = owner.methods().stream()
                .filter(method -> method.methodName().equalsString(methodName))
                .toList();
        if (methods.isEmpty())
            return owner.superclass()
                    .filter(parent -> reaches(parent.asInternalName(), methodName))
                    .isPresent();
        return methods.stream()
                .flatMap(method -> method.code().stream())
                .map(body -> body.elementStream()
                        .filter(Instruction.class::isInstance)
                        .map(Instruction.class::cast)
                        .toList())
                .anyMatch(body -> body.stream().anyMatch(this::writes)
                        || StaticObjects.areChangedBy(body, name -> files.containsKey(name + ".class")));
    }

    private boolean writes(Instruction instruction) {
        return switch (instruction) {
            case FieldInstruction access -> access.opcode() == Opcode.PUTSTATIC;
            case InvokeInstruction call ->
                reaches(call.owner().asInternalName(), call.name().stringValue());
            default -> false;
        };
    }
}
