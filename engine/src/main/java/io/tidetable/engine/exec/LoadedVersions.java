package io.tidetable.engine.exec;

import io.tidetable.core.spi.engine.Program;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Supplier;

/**
 * The versions of the job that one engine has loaded. Each has its own classes, and so its own copy of any large constant.
 * Lineage may name any number of versions, so only the newest is sure to stay in memory. The others are
 * {@linkplain ReloadableProgram unloaded} when the heap is short, and a job needs room for only two copies. Any thread.
 */
public final class LoadedVersions {
    private final Set<ReloadableProgram> programs = Collections.newSetFromMap(new WeakHashMap<>());
    private final LoadTurns turns = new LoadTurns();
    private final boolean unloads;
    private int newest;

    private LoadedVersions(boolean unloads) {
        this.unloads = unloads;
    }

    public static LoadedVersions unloadingReplaced() {
        return new LoadedVersions(true);
    }

    /** For jobs that come from no jar, and so cannot be loaded again. */
    public static LoadedVersions keepingAll() {
        return new LoadedVersions(false);
    }

    /** A node that starts asks for all its versions at once. They take turns, since none can be unloaded while it loads. */
    public Program load(int version, Supplier<CompiledProgram> compile) {
        return turns.load(() -> add(new ReloadableProgram(version, compile, turns)));
    }

    /** Lets go of large buffers, and of the replaced versions that have been idle since the last call. Returns whether there was any. */
    public synchronized boolean shrink() {
        boolean any = false;
        for (ReloadableProgram program : List.copyOf(programs)) any |= program.shrink();
        return any;
    }

    private synchronized Program add(ReloadableProgram added) {
        programs.add(added);
        newest = Math.max(newest, added.version);
        for (ReloadableProgram program : List.copyOf(programs))
            if (unloads && program.version < newest) program.replaced();
        return added;
    }
}
