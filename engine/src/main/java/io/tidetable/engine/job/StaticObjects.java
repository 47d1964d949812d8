package io.tidetable.engine.job;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds whether a method changes an object that it has taken from a static field. It goes by types, and does not trace values.
 * Where it is wrong in one way, versions share a parameter, and in the other each loads the job's constants anew.
 */
final class StaticObjects {
    private final Set<ClassDesc> taken = new HashSet<>();

    /** The method has made arrays of these, as for variable arguments, so a store may be into one of those. */
    private final Set<TypeKind> made = EnumSet.noneOf(TypeKind.class);

    private StaticObjects() {}

    /** @param isOwn whether a class of that internal name is the job's */
    static boolean areChangedBy(List<Instruction> code, Predicate<String> isOwn) {
        var objects = new StaticObjects();
        for (int at = 0; at < code.size(); at++) {
            Opcode next = code.get(Math.min(at + 1, code.size() - 1)).opcode();
            if (objects.changes(code.get(at), next == Opcode.POP || next == Opcode.POP2)) return true;
            objects.note(code.get(at), isOwn);
        }
        return false;
    }

    private void note(Instruction instruction, Predicate<String> isOwn) {
        switch (instruction) {
            case FieldInstruction access
            when access.opcode() == Opcode.GETSTATIC
                    && isOwn.test(access.owner().asInternalName()) -> {
                if (!access.typeSymbol().displayName().endsWith("Logger")) taken.add(access.typeSymbol());
            }
            case NewPrimitiveArrayInstruction array -> made.add(stored(array.typeKind()));
            case NewReferenceArrayInstruction _ -> made.add(TypeKind.REFERENCE);
            default -> {}
        }
    }

    private boolean changes(Instruction instruction, boolean resultIsDropped) {
        return switch (instruction) {
            case FieldInstruction access ->
                access.opcode() == Opcode.PUTFIELD
                        && taken.contains(access.owner().asSymbol());
            case ArrayStoreInstruction store ->
                !made.contains(store.typeKind()) && taken.stream().anyMatch(type -> fits(store, type));
            // A call that gives nothing back is made for what it does with its arguments.
            case InvokeInstruction call ->
                call.opcode() != Opcode.INVOKESTATIC
                        && call.opcode() != Opcode.INVOKESPECIAL
                        && taken.contains(call.owner().asSymbol())
                        && call.typeSymbol().parameterCount() > 0
                        && (resultIsDropped || call.typeSymbol().returnType().equals(ConstantDescs.CD_void));
            default -> false;
        };
    }

    private static boolean fits(ArrayStoreInstruction store, ClassDesc type) {
        return type.isArray()
                && (store.typeKind() == stored(TypeKind.from(type.componentType()))
                        || fits(store, type.componentType()));
    }

    /** Booleans are stored as bytes. */
    private static TypeKind stored(TypeKind element) {
        return element == TypeKind.BOOLEAN ? TypeKind.BYTE : element;
    }
}
