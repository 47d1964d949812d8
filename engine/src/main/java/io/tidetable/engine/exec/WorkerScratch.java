package io.tidetable.engine.exec;

import io.tidetable.engine.deadletter.DeadLetters;
import io.tidetable.engine.flow.Shuffle;
import io.tidetable.engine.flow.StreamProgress;
import io.tidetable.engine.guard.Activity;
import io.tidetable.engine.input.Gatherer;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.read.ReadTask;
import io.tidetable.engine.shuffle.HotKeys;

/** All the buffers and flyweights that one thread needs to run a program. A scratch space is reused, by one thread at a time. */
final class WorkerScratch {
    final Activity activity;
    final HotKeys hotKeys;
    final Shuffle shuffle;
    final ReadTask reader;
    final Gatherer gatherer;
    final FoldExecutor foldExecutor;

    /** All that its buffers have taken as they grew, which is at most twice what they hold. */
    long grownBytes;

    WorkerScratch(CompiledProgram program) {
        Plan plan = program.plan;
        DeadLetters letters = new DeadLetters(plan);
        activity = new Activity(plan);
        hotKeys = new HotKeys(plan.tables().size());
        var progress = new StreamProgress(plan, () -> program.lastTimeMillis, program.futureDates);
        shuffle = new Shuffle(plan, program.partitions, letters, activity, progress);
        reader = new ReadTask(plan, program.partitions, shuffle, letters, activity);
        gatherer = new Gatherer(plan, shuffle.order, letters, hotKeys, activity);
        foldExecutor = new FoldExecutor(program, shuffle, letters, hotKeys, activity);
    }
}
