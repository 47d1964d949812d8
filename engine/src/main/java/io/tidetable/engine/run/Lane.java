package io.tidetable.engine.run;

import io.tidetable.engine.job.Plan;
import io.tidetable.engine.memory.Warmer;
import java.util.Arrays;

/** All the buffers and flyweights that one thread needs to run a program. A lane is reused, by one thread at a time. */
final class Lane {
    final Activity activity;
    final HotKeys hotKeys;
    final Shuffle shuffle;
    final ReadTask reader;
    final Gatherer gatherer;
    final Folder folder;
    final Warmer warmer = new Warmer(0);

    /** For each task of a slice, its ordered runs and then its partial ones. */
    final Inbox.Runs[] runs = new Inbox.Runs[2 * Slices.MOST_TASKS];

    /** All that its buffers have taken as they grew, which is at most twice what they hold. */
    long grownBytes;

    Lane(CompiledProgram program) {
        Plan plan = program.plan;
        DeadLetters letters = new DeadLetters(plan);
        activity = new Activity(plan);
        hotKeys = new HotKeys(plan.tables().size());
        shuffle = new Shuffle(plan, program.partitions, letters, activity, new StreamProgress(program));
        reader = new ReadTask(plan, program.partitions, shuffle, letters, activity);
        gatherer = new Gatherer(plan, shuffle.order, letters, hotKeys, activity);
        folder = new Folder(program, shuffle, letters, hotKeys, activity);
        Arrays.setAll(runs, _ -> new Inbox.Runs());
    }
}
