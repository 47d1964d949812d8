package io.tidetable.engine.exec;

import io.tidetable.engine.deadletter.DeadLetters;
import io.tidetable.engine.flow.Shuffle;
import io.tidetable.engine.flow.StreamProgress;
import io.tidetable.engine.guard.Activity;
import io.tidetable.engine.input.Gatherer;
import io.tidetable.engine.input.Slices;
import io.tidetable.engine.memory.Warmer;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.read.ReadTask;
import io.tidetable.engine.shuffle.HotKeys;
import io.tidetable.engine.shuffle.Inbox;
import java.util.Arrays;

/** All the buffers and flyweights that one thread needs to run a program. A scratch space is reused, by one thread at a time. */
final class WorkerScratch {
    final Activity activity;
    final HotKeys hotKeys;
    final Shuffle shuffle;
    final ReadTask reader;
    final Gatherer gatherer;
    final FoldExecutor foldExecutor;
    final Warmer warmer = new Warmer(0);

    /** For each task of a slice, its ordered runs and then its partial ones. */
    final Inbox.Runs[] runs = new Inbox.Runs[2 * Slices.MAX_TASKS];

    /** All that its buffers have taken as they grew, which is at most twice what they hold. */
    long grownBytes;

    WorkerScratch(CompiledProgram program) {
        Plan plan = program.plan;
        DeadLetters letters = new DeadLetters(plan);
        activity = new Activity(plan);
        hotKeys = new HotKeys(plan.tables().size());
        shuffle = new Shuffle(
                plan, program.partitions, letters, activity, new StreamProgress(plan, () -> program.lastTimeMillis));
        reader = new ReadTask(plan, program.partitions, shuffle, letters, activity);
        gatherer = new Gatherer(plan, shuffle.order, letters, hotKeys, activity);
        foldExecutor = new FoldExecutor(program, shuffle, letters, hotKeys, activity);
        Arrays.setAll(runs, _ -> new Inbox.Runs());
    }
}
