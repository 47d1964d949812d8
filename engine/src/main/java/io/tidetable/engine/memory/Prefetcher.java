package io.tidetable.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Asks the processor for cache lines that will soon be used, and goes on without waiting for them. A load cannot do that,
 * since no later instruction retires before it, and Java has no prefetch. So on x86-64 Linux this calls six instructions
 * of machine code. Elsewhere, or if the system refuses to run them, it loads from the lines, whose misses at least
 * overlap each other. The addresses must therefore be readable. See journal/prefetching.md.
 */
public final class Prefetcher {
    public static final int LINE = 64;
    public static final int LINES_AT_ENDS = 6;

    /** Its arguments are the start and the end of a list of addresses, which is not empty. */
    private static final String X86_64_CODE = "488b07" // next: mov rax, [rdi]
            + "0f1808" //       prefetcht0 [rax]
            + "4883c708" //     add rdi, 8
            + "4839f7" //       cmp rdi, rsi
            + "72f1" //         jb next
            + "c3"; //          ret

    private static final @Nullable MethodHandle PREFETCH = bind();

    /** How many rows to ask for at once. Too many prefetches make the thread wait, while loads overlap the better the more there are. */
    public static final int STEP = PREFETCH == null ? 32 : 8;

    private final MemorySegment addresses;
    private final long first;
    private long end;

    @SuppressWarnings("UnusedVariable") // Keeps the loads from being optimised away.
    private long sink;

    /** @param mostLines how many may be added between two calls of {@link #issue} */
    public Prefetcher(int mostLines) {
        addresses = Memory.allocate((long) mostLines * Long.BYTES);
        first = end = addresses.address();
    }

    public void add(long address) {
        Memory.putLong(end, address);
        end += Long.BYTES;
    }

    /** Adds the first three lines of a range and its last three, which is all of a range of up to five lines. */
    public void addEnds(long address, int bytes) {
        long at = end;
        int last = bytes - 1;
        int second = Math.min(last, LINE);
        int third = Math.min(last, 2 * LINE);
        Memory.putLong(at, address);
        Memory.putLong(at + Long.BYTES, address + second);
        Memory.putLong(at + 2 * Long.BYTES, address + third);
        Memory.putLong(at + 3 * Long.BYTES, address + last - third);
        Memory.putLong(at + 4 * Long.BYTES, address + last - second);
        Memory.putLong(at + 5 * Long.BYTES, address + last);
        end = at + LINES_AT_ENDS * Long.BYTES;
    }

    /** Asks for the lines added since the last call. */
    public void issue() {
        long limit = end;
        if (limit == first) return;
        end = first;
        if (PREFETCH == null) {
            sink += load(limit);
            return;
        }
        try {
            PREFETCH.invokeExact(first, limit);
        } catch (Throwable e) {
            throw new InternalError(e);
        }
    }

    private long load(long limit) {
        long sum = 0;
        for (long at = first; at != limit; at += Long.BYTES) sum += Memory.getByte(Memory.getLong(at));
        return sum;
    }

    private static @Nullable MethodHandle bind() {
        if (!System.getProperty("os.name").equals("Linux")
                || !System.getProperty("os.arch").equals("amd64")) return null;
        long code = Libc.executable(HexFormat.of().parseHex(X86_64_CODE));
        if (code == 0) return null;
        return Linker.nativeLinker()
                .downcallHandle(
                        MemorySegment.ofAddress(code),
                        FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG),
                        Linker.Option.critical(false));
    }
}
