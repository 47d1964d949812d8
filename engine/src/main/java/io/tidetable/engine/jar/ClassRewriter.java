package io.tidetable.engine.jar;

import static java.lang.constant.ConstantDescs.CD_MethodHandles_Lookup;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.Superclass;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Changes a job's class so that it cannot end its process, checks the heap as it allocates, and loads its own copy of each native
 * library. Its thread locals become {@link JobThreadLocal}s. This guards against accidents: native code gets past it.
 */
final class ClassRewriter {
    /** The classes that the changed code calls. */
    static final Set<String> CALLED =
            Set.of(JobCalls.class.getName(), NativeLibraries.class.getName(), JobThreadLocal.class.getName());

    private static final ClassDesc CALLS = ClassDesc.of(JobCalls.class.getName());
    private static final ClassDesc LIBRARIES = ClassDesc.of(NativeLibraries.class.getName());
    private static final ClassDesc STREAM = ClassDesc.of(Stream.class.getName());

    private static final ClassDesc METHOD = ClassDesc.of(Method.class.getName());
    private static final ClassDesc THREAD_LOCAL = ClassDesc.of(ThreadLocal.class.getName());
    private static final ClassDesc JOB_LOCAL = ClassDesc.of(JobThreadLocal.class.getName());
    static final Set<String> EXITS =
            Set.of("java.lang.System.exit", "java.lang.Runtime.exit", "java.lang.Runtime.halt");
    private static final Set<String> HANDLE_FINDERS = Set.of("findStatic", "findVirtual", "unreflect", "bind");
    private static final Set<String> LOADS = Set.of("java.lang.System.load", "java.lang.Runtime.load");
    private static final Set<String> STREAMS_OF_NEW_OBJECTS = Set.of("boxed", "mapToObj", "generate", "iterate");

    /** Tight loops call these. Those of their methods that return a number keep no object. */
    private static final Set<String> VALUE_CLASSES = Set.of(
            "java/lang/Math",
            "java/lang/StrictMath",
            "java/lang/String",
            "java/lang/Character",
            "java/lang/Integer",
            "java/lang/Long",
            "java/lang/Float",
            "java/lang/Double");

    /** With checks, a longer method might outgrow its jumps of 16 bits. */
    private static final int MAX_CHECKED_CODE_BYTES = 8_000;

    private ClassRewriter() {}

    static byte[] rewrite(byte[] code) {
        // Each change leaves the stack as it was. Working out new stack maps would need classes that a jar may lack.
        ClassFile classFile = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
        MethodTransform change = (method, part) -> {
            if (part instanceof CodeAttribute body) method.withCode(out -> rewrite(body, out));
            else method.with(part);
        };
        ClassTransform reparent = (type, part) -> {
            if (part instanceof Superclass parent
                    && parent.superclassEntry().asSymbol().equals(THREAD_LOCAL)) type.withSuperclass(JOB_LOCAL);
            else type.with(part);
        };
        return classFile.transformClass(
                classFile.parse(code),
                ClassTransform.transformingMethods(change).andThen(reparent));
    }

    private static void rewrite(CodeAttribute body, CodeBuilder out) {
        body.forEach(step -> {
            if (body.codeLength() <= MAX_CHECKED_CODE_BYTES) checkHeapBefore(step, body.maxLocals(), out);
            switch (step) {
                case NewObjectInstruction object
                when object.className().asSymbol().equals(THREAD_LOCAL) -> out.new_(JOB_LOCAL);
                case InvokeInstruction call -> redirect(call, out);
                case InvokeDynamicInstruction site -> redirect(site, out);
                default -> out.with(step);
            }
        });
        body.findAttribute(Attributes.stackMapTable())
                .ifPresent(frames -> out.with(StackMapTableAttribute.of(frames.entries())));
    }

    /** Each new object of the job's own classes is counted too, since its constructor calls one of the JDK. */
    private static void checkHeapBefore(CodeElement step, int freeSlot, CodeBuilder out) {
        switch (step) {
            case NewPrimitiveArrayInstruction array -> checkArray(array.typeKind(), out);
            case NewReferenceArrayInstruction _ -> checkArray(TypeKind.REFERENCE, out);
            case NewMultiArrayInstruction array -> checkArrays(array, freeSlot, out);
            case InvokeDynamicInstruction _ -> out.invokestatic(CALLS, "beforeAllocation", MTD_void);
            case InvokeInstruction call when mayAllocate(call) -> out.invokestatic(CALLS, "beforeAllocation", MTD_void);
            default -> {}
        }
    }

    /** A call without arguments or a result, such as {@code unlock} or {@code clear}, must run even if the heap is short. */
    private static boolean mayAllocate(InvokeInstruction call) {
        if (call.typeSymbol().equals(MTD_void) && !call.name().equalsString(INIT_NAME)) return false;
        String owner = call.owner().asInternalName();
        return owner.startsWith("java")
                && !(VALUE_CLASSES.contains(owner)
                        && call.typeSymbol().returnType().isPrimitive());
    }

    private static void checkArray(TypeKind element, CodeBuilder out) {
        out.loadConstant(bytesOf(element))
                .invokestatic(CALLS, "beforeArray", MethodTypeDesc.of(CD_int, CD_int, CD_int));
    }

    /** The lengths are on the stack, with the innermost on top. They wait in unused local variables meanwhile. */
    private static void checkArrays(NewMultiArrayInstruction array, int freeSlot, CodeBuilder out) {
        int end = freeSlot + array.dimensions();
        for (int slot = freeSlot; slot < end; slot++) out.istore(slot);
        out.loadConstant((long) bytesOf(elementOf(array)));
        for (int slot = freeSlot; slot < end; slot++)
            out.iload(slot).invokestatic(CALLS, "arrayBytes", MethodTypeDesc.of(CD_long, CD_long, CD_int));
        out.invokestatic(CALLS, "beforeBytes", MTD_void.insertParameterTypes(0, CD_long));
        for (int slot = end - 1; slot >= freeSlot; slot--) out.iload(slot);
    }

    private static TypeKind elementOf(NewMultiArrayInstruction array) {
        return TypeKind.fromDescriptor(array.arrayType().asInternalName().substring(array.dimensions()));
    }

    private static int bytesOf(TypeKind element) {
        return switch (element) {
            case BOOLEAN, BYTE -> Byte.BYTES;
            case CHAR, SHORT -> Short.BYTES;
            case INT, FLOAT -> Integer.BYTES;
            default -> Long.BYTES;
        };
    }

    private static void redirect(InvokeInstruction call, CodeBuilder out) {
        ClassDesc owner = call.owner().asSymbol();
        String name = call.name().stringValue();
        MethodTypeDesc type = call.typeSymbol();
        if (isOneOf(EXITS, owner, name)) {
            out.invokestatic(
                    CALLS, "exit", call.opcode() == Opcode.INVOKESTATIC ? type : type.insertParameterTypes(0, owner));
            return;
        }
        if (owner.equals(THREAD_LOCAL) && call.opcode() != Opcode.INVOKEVIRTUAL) {
            out.invoke(call.opcode(), JOB_LOCAL, name, type, false);
            return;
        }
        if (owner.equals(CD_MethodHandles_Lookup) && HANDLE_FINDERS.contains(name)) {
            out.invokestatic(CALLS, name, type.insertParameterTypes(0, owner));
            return;
        }
        // The method lies under its receiver and arguments. The call itself stays, since it checks its caller's access.
        if (owner.equals(METHOD) && name.equals("invoke"))
            out.dup2_x1()
                    .pop2()
                    .invokestatic(CALLS, "unlessExit", MethodTypeDesc.of(METHOD, METHOD))
                    .dup_x2()
                    .pop();
        if (isOneOf(LOADS, owner, name))
            out.invokestatic(LIBRARIES, "ownCopy", MethodTypeDesc.of(CD_String, CD_String));
        out.with(call);
        if (owner.packageName().equals(STREAM.packageName())
                && STREAMS_OF_NEW_OBJECTS.contains(name)
                && type.returnType().equals(STREAM))
            out.invokestatic(CALLS, "checked", MethodTypeDesc.of(STREAM, STREAM));
    }

    /** For a method reference, such as {@code System::exit}. */
    private static void redirect(InvokeDynamicInstruction site, CodeBuilder out) {
        ConstantDesc[] arguments = site.bootstrapArgs().stream()
                .map(argument -> argument instanceof DirectMethodHandleDesc method
                                && isOneOf(EXITS, method.owner(), method.methodName())
                        ? MethodHandleDesc.ofMethod(
                                DirectMethodHandleDesc.Kind.STATIC, CALLS, "exit", method.invocationType())
                        : argument)
                .toArray(ConstantDesc[]::new);
        out.invokedynamic(DynamicCallSiteDesc.of(
                site.bootstrapMethod(), site.name().stringValue(), site.typeSymbol(), arguments));
    }

    private static boolean isOneOf(Set<String> methods, ClassDesc owner, String name) {
        return methods.contains(owner.packageName() + "." + owner.displayName() + "." + name);
    }
}
