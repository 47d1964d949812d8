package io.tidetable.engine.deadletter;

import io.tidetable.engine.definition.Catalogs;
import io.tidetable.engine.heap.JobFrames;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.ResentFold;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Limits;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.timer.FailureMark;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.regex.Pattern;

/** Makes the dead letter for a record that failed (R5). Each call reuses the one that it returns. */
public final class DeadLetters {
    private static final int MAX_CAUSE_CHARS = Catalogs.CAUSE_BYTES / 3;
    private static final Pattern ENGINE_CLASS = Pattern.compile("io\\.tidetable\\.engine\\.[a-z]");

    /**
     * Until a letter is kept, and so in lineage, its time field holds the version of its key. A key of version 0 lacks
     * the batch time, and so may be that of a letter from another cluster, whose epochs had the same numbers.
     */
    private static final int KEY_VERSION = 1;

    /** As {@link #KEY_VERSION}, for a firing that leaves a {@link FailureMark}. */
    private static final int MARKED_KEY_VERSION = 2;

    /** How much of its queue the key of a record that has failed again keeps. The epoch takes the version's other bits. */
    private static final int QUEUE_BITS = 24;

    private static final long QUEUE_MASK = (1L << QUEUE_BITS) - 1;

    private final BitSet leavesMark = new BitSet();
    private final Slots letter;
    private final Buffer packed = new Buffer();

    public DeadLetters(Plan plan) {
        letter = new Slots(plan.stages().get(Plan.DEAD_LETTER_STAGE).input());
        for (Timing.Retry retry : plan.timing().retries()) {
            leavesMark.set(retry.firing());
            leavesMark.set(retry.ifMarked());
            leavesMark.set(retry.ifMarkedOrRead());
        }
    }

    /**
     * Says what was thrown, and where in the job's own code.
     *
     * @throws VirtualMachineError if the machine is at fault, and not the record
     */
    public static String describe(Throwable cause) {
        if (!JobFrames.ranOutOfMemory(cause)) throwIfMachineFault(cause);
        if (cause instanceof MalformedException) return String.valueOf(cause.getMessage());
        try {
            return cause
                    + Arrays.stream(cause.getStackTrace())
                            .filter(frame -> frame.getModuleName() == null
                                    && !ENGINE_CLASS
                                            .matcher(frame.getClassName())
                                            .lookingAt())
                            .findFirst()
                            .map(frame -> " at " + frame.getFileName() + ":" + frame.getLineNumber())
                            .orElse("");
        } catch (RuntimeException | StackOverflowError brokenToo) {
            return cause.getClass().getName();
        }
    }

    public static void throwIfMachineFault(Throwable cause) {
        if (cause instanceof VirtualMachineError fault && !(cause instanceof StackOverflowError)) throw fault;
    }

    /** Gives a letter its time, and returns its key. */
    public static byte[] stamp(Slots letter, TaskState task) {
        int time = letter.shape().slot(Catalogs.TIME);
        String key = task.partition.partition() + "-" + task.epoch + "-" + task.deadLetters++;
        long version = letter.number(time);
        if (version == KEY_VERSION) key += "-" + task.timeMillis;
        if (version == MARKED_KEY_VERSION) key += "-" + task.timeMillis + FailureMark.LETTER_SUFFIX;
        if (version < 0) key += "-" + task.timeMillis + "-" + (~version >>> QUEUE_BITS) + "-" + (~version & QUEUE_MASK);
        letter.setNumber(time, task.timeMillis);
        return key.getBytes(StandardCharsets.UTF_8);
    }

    /**
     * Has the last letter's key name the epoch of its record's first failure and its queue, so that failing again does not make the
     * record look newer. The complement of those two stands for the key's version.
     */
    public Slots again(ResentFold.Origin origin) {
        long epoch = origin.failedEpoch() <= Long.MAX_VALUE >>> QUEUE_BITS ? origin.failedEpoch() : 0;
        letter.setNumber(letter.shape().slot(Catalogs.TIME), ~(epoch << QUEUE_BITS | (origin.queue() & QUEUE_MASK)));
        return letter;
    }

    public Slots of(Plan.Stage stage, Slots record, Throwable cause) {
        if (stage.isTwin()) {
            int slot = stage.input().slot(ResentFold.RECORD);
            of(
                    describe(cause),
                    stage.name(),
                    stage.retrySource(),
                    Memory.read(record.address(slot), record.length(slot)),
                    0,
                    record.length(slot));
            return again(ResentFold.Origin.of(record));
        }
        packed.truncate(0);
        record.encode(packed);
        of(describe(cause), stage.name(), stage.retrySource(), packed.toArray(), 0, packed.size());
        if (leavesMark.get(stage.id())) letter.setNumber(letter.shape().slot(Catalogs.TIME), MARKED_KEY_VERSION);
        return letter;
    }

    public Slots of(String cause, String stage, String source, byte[] record, int at, int length) {
        letter.clear();
        setText(Catalogs.CAUSE, cause.substring(0, Math.min(cause.length(), MAX_CAUSE_CHARS)));
        setText(Catalogs.STAGE, stage);
        setText(Catalogs.SOURCE, source);
        letter.setNumber(letter.shape().slot(Catalogs.TIME), KEY_VERSION);
        letter.setRun(letter.shape().slot(Catalogs.RECORD), record, at, Math.min(length, Limits.EVENT_BYTES));
        return letter;
    }

    private void setText(int position, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        letter.setRun(letter.shape().slot(position), bytes, 0, bytes.length);
    }
}
