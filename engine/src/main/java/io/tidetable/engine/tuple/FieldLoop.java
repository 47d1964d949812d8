package io.tidetable.engine.tuple;

import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A loop over a schema's fields, unrolled into a class of its own, so that types and offsets are constants to the
 * compiler. Each turn calls a static method with the cursor, the loop's two arguments and its own constants, all longs,
 * and gets the next cursor.
 */
public abstract class FieldLoop {
    /** The compiler stops inlining in a method that grows much longer. */
    private static final int MAX_TURNS = 16;

    private static final int CACHED_LOOPS = 1024;

    /** So that compiled code outlives a deploy, and like schemas share it. */
    private static final LinkedHashMap<Key, FieldLoop> CACHE = new LinkedHashMap<>(16, 0.75f, true);

    public record Turn(String method, List<Long> constants) {
        public Turn(String method, long... constants) {
            this(method, LongStream.of(constants).boxed().toList());
        }
    }

    private record Key(Class<?> owner, List<Turn> turns) {}

    public abstract long run(long cursor, long first, long second);

    /** @param owner the class that has the turns' methods */
    public static synchronized FieldLoop of(MethodHandles.Lookup owner, List<Turn> turns) {
        int count = turns.size();
        if (count > MAX_TURNS)
            return new Halves(of(owner, turns.subList(0, count / 2)), of(owner, turns.subList(count / 2, count)));
        FieldLoop loop =
                CACHE.computeIfAbsent(new Key(owner.lookupClass(), List.copyOf(turns)), _ -> generate(owner, turns));
        if (CACHE.size() > CACHED_LOOPS) CACHE.pollFirstEntry();
        return loop;
    }

    private static FieldLoop generate(MethodHandles.Lookup owner, List<Turn> turns) {
        ClassDesc methods = ClassDesc.of(owner.lookupClass().getName());
        ClassDesc parent = ClassDesc.of(FieldLoop.class.getName());
        byte[] code = ClassFile.of()
                .build(
                        methods.nested("Loop"),
                        type -> type.withSuperclass(parent)
                                .withMethodBody(
                                        INIT_NAME,
                                        MTD_void,
                                        ClassFile.ACC_PUBLIC,
                                        body -> body.aload(0)
                                                .invokespecial(parent, INIT_NAME, MTD_void)
                                                .return_())
                                .withMethodBody(
                                        "run", longs(3), ClassFile.ACC_PUBLIC, body -> unroll(body, methods, turns)));
        try {
            return (FieldLoop) owner.defineHiddenClass(code, true)
                    .lookupClass()
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("a field loop cannot be made", e);
        }
    }

    private static void unroll(CodeBuilder body, ClassDesc methods, List<Turn> turns) {
        body.lload(body.parameterSlot(0));
        for (Turn turn : turns) {
            body.lload(body.parameterSlot(1)).lload(body.parameterSlot(2));
            for (long constant : turn.constants) body.loadConstant(constant);
            body.invokestatic(methods, turn.method, longs(3 + turn.constants.size()));
        }
        body.lreturn();
    }

    private static MethodTypeDesc longs(int parameters) {
        return MethodTypeDesc.of(CD_long, Collections.nCopies(parameters, CD_long));
    }

    private static final class Halves extends FieldLoop {
        private final FieldLoop front;
        private final FieldLoop back;

        Halves(FieldLoop front, FieldLoop back) {
            this.front = front;
            this.back = back;
        }

        @Override
        public long run(long cursor, long first, long second) {
            return back.run(front.run(cursor, first, second), first, second);
        }
    }
}
