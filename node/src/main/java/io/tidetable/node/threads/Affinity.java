package io.tidetable.node.threads;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The cores on which a thread may run, on Linux. Threads go by the system's ids. A thread may have ended, so a refusal is no error.
 * Workers are moved hundreds of times a second, so the handles are constants, which compile to plain calls.
 */
final class Affinity {
    /** Room for 8,192 cores, the most that Linux can be built for. */
    private static final int MASK_WORDS = 128;

    private static final MethodHandle GET = Scheduler.link("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle SET = Scheduler.link("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle CURRENT = Scheduler.link("sched_getcpu");

    /** Guarded by the class. */
    private static final MemorySegment MASK = Arena.global().allocate(JAVA_LONG, MASK_WORDS);

    private Affinity() {}

    static int currentCore() {
        try {
            return (int) CURRENT.invokeExact();
        } catch (Throwable e) {
            throw new InternalError(e);
        }
    }

    static synchronized BitSet of(int thread) {
        return call(GET, thread, MASK.byteSize()) ? BitSet.valueOf(MASK.toArray(JAVA_LONG)) : new BitSet();
    }

    static synchronized void set(int thread, BitSet cores) {
        long[] words = cores.toLongArray();
        for (int word = 0; word < words.length; word++) MASK.setAtIndex(JAVA_LONG, word, words[word]);
        var _ = call(SET, thread, (long) words.length * Long.BYTES);
    }

    /** Puts the thread on one of its allowed cores. The system may move it on from there. */
    static synchronized void moveAtRandom(int thread) {
        BitSet allowed = of(thread);
        if (allowed.cardinality() < 2) return;
        int core = allowed.nextSetBit(0);
        for (int left = ThreadLocalRandom.current().nextInt(allowed.cardinality()); left > 0; left--)
            core = allowed.nextSetBit(core + 1);
        BitSet chosen = new BitSet();
        chosen.set(core);
        set(thread, chosen);
        set(thread, allowed);
    }

    private static boolean call(MethodHandle function, int thread, long maskBytes) {
        try {
            return (int) function.invokeExact(thread, maskBytes, MASK) == 0;
        } catch (Throwable e) {
            throw new InternalError(e);
        }
    }
}
