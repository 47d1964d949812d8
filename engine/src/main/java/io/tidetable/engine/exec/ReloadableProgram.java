package io.tidetable.engine.exec;

import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.RecordedRounds;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.erasure.KeyField;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One of the {@link LoadedVersions}. Once a later version has replaced it, the garbage collector may take its classes, and
 * the next replay that needs it loads it again from its jar. Any thread.
 */
public final class ReloadableProgram implements Program {
    final int version;
    private final Supplier<CompiledProgram> compile;
    private final LoadTurns turns;

    /** The protocol thread asks these of a replaced version too, and must not wait for a reload. */
    private final ExpiryRules expiry;

    private volatile @Nullable CompiledProgram untilReplaced;
    private volatile SoftReference<CompiledProgram> cached;
    private volatile boolean used;

    ReloadableProgram(int version, Supplier<CompiledProgram> compile, LoadTurns turns) {
        this.version = version;
        this.compile = compile;
        this.turns = turns;
        CompiledProgram program = compile.get();
        expiry = program.expiry;
        untilReplaced = program;
        cached = new SoftReference<>(program);
    }

    void replaced() {
        untilReplaced = null;
    }

    /** It must not look at a replaced version: a reference that is read during a collection keeps its object for that one. */
    boolean shrink() {
        CompiledProgram program = untilReplaced;
        if (program != null) return program.shrinkBuffers();
        boolean idle = !used && !cached.refersTo(null);
        used = false;
        if (idle) cached.clear();
        return idle;
    }

    private <T> T with(Function<CompiledProgram, T> work) {
        CompiledProgram program = untilReplaced;
        if (program != null) return work.apply(program);
        used = true;
        turns.beginUse();
        program = cached.get();
        if (program == null) {
            turns.endUse();
            program = turns.load(this::reloadForUse);
        }
        try {
            return work.apply(program);
        } finally {
            turns.endUse();
        }
    }

    private CompiledProgram reloadForUse() {
        CompiledProgram program = cached.get();
        if (program == null) {
            program = compile.get();
            cached = new SoftReference<>(program);
        }
        turns.beginUseInTurn();
        return program;
    }

    @Override
    public List<Long> followInPlace(long epoch, long timeMillis, Task task, RecordedRounds inputs) {
        return with(program -> program.followInPlace(epoch, timeMillis, task, inputs));
    }

    @Override
    public void sweep(Rows rows, long timeMillis) {
        expiry.sweep(rows, timeMillis);
    }

    @Override
    public void sweepQuiet(Rows rows, long epoch, long timeMillis) {
        expiry.sweepQuiet(rows, epoch, timeMillis);
    }

    @Override
    public void noteExpired(Rows rows, long epoch, long timeMillis) {
        expiry.noteExpired(rows, epoch, timeMillis);
    }

    @Override
    public List<Long> replay(long epoch, long timeMillis, Task task, RecordedRounds inputs) {
        return with(program -> program.replay(epoch, timeMillis, task, inputs));
    }

    @Override
    public List<Long> follow(long epoch, long timeMillis, Task task, RecordedRounds inputs) {
        return with(program -> program.follow(epoch, timeMillis, task, inputs));
    }

    @Override
    public int rounds() {
        return live().rounds();
    }

    @Override
    public Routed route(Input input, Routing routing, Budget room) {
        return live().route(input, routing, room);
    }

    @Override
    public List<long[]> eventTimes(Input input) {
        return live().eventTimes(input);
    }

    @Override
    public EpochRun begin(long epoch, long timeMillis, List<Task> tasks, Routing routing, Workers workers) {
        return live().begin(epoch, timeMillis, tasks, routing, workers);
    }

    @Override
    public boolean watches(int table) {
        return live().watches(table);
    }

    @Override
    public long changeBytes(Rows rows, RowUpdate update, long epoch, long timeMillis) {
        return live().changeBytes(rows, update, epoch, timeMillis);
    }

    @Override
    public List<String> stagesWriting(int table) {
        return live().stagesWriting(table);
    }

    @Override
    public Set<Integer> tablesThatLookUpCopies() {
        return with(CompiledProgram::tablesThatLookUpCopies);
    }

    @Override
    public Map<String, List<String>> overtakers() {
        return with(CompiledProgram::overtakers);
    }

    @Override
    public boolean looksUp(int table) {
        return with(program -> program.looksUp(table));
    }

    @Override
    public List<Integer> downstreamOf(int table) {
        return with(program -> program.downstreamOf(table));
    }

    @Override
    public List<Integer> tablesOnBatchTime() {
        return with(CompiledProgram::tablesOnBatchTime);
    }

    @Override
    public List<KeyField> keyFields() {
        return live().keyFields();
    }

    /** For the work of an epoch's first run. Such work may hang in the job's code, so no load waits for it. */
    public CompiledProgram live() {
        CompiledProgram program = cached.get();
        return program != null ? program : with(Function.identity());
    }
}
