package io.tidetable.core.epoch;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Programs;
import io.tidetable.core.port.Program;
import io.tidetable.core.port.Workers;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Layout;
import io.tidetable.core.state.Span;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Runs attempts on the workers, and has their blocks sent. */
final class ReadTasks {
    private final Context context;
    private final ClusterState state;
    private final Programs programs;
    private final BlockSender blocks;
    private final Runnable ended;
    private final List<Attempt> started = new ArrayList<>();
    private final Set<Attempt> running = new LinkedHashSet<>();
    private long nextNumber;
    private int jobVersion;

    /** @param ended called after each task */
    ReadTasks(Context context, Programs programs, Runnable ended) {
        this.context = context;
        this.programs = programs;
        this.ended = ended;
        state = context.state();
        blocks = new BlockSender(context);
    }

    /** Starts the stream's attempts that can grow no more, or every one if {@code all}. */
    void start(Backlog stream, boolean all) {
        if (!state.layout().routable() || !programs.ready()) return;
        for (Attempt attempt = stream.seal(all); attempt != null; attempt = stream.seal(all)) start(attempt);
    }

    private void start(Attempt attempt) {
        attempt.number = nextNumber++;
        started.add(attempt);
        running.add(attempt);
        Layout layout = state.layout();
        Program program = programs.current();
        Workers.Urgency urgency = attempt.bulk ? Workers.Urgency.BACKGROUND : Workers.Urgency.INPUT;
        context.workers().run(urgency, () -> attempt.route(program, layout.routing()), routed -> {
            running.remove(attempt);
            if (!attempt.over) {
                blocks.send(attempt, layout.owners(), routed.blocks());
                attempt.sent = new Span(attempt.from, attempt.to, routed.checksum());
            }
            ended.run();
        });
    }

    /** Sends the small blocks that have waited for one another. Call before offering any attempt. */
    void flush() {
        blocks.flush();
    }

    /** Call after the streams have followed the state. */
    void reconcile() {
        started.removeIf(attempt -> attempt.over);
        if (jobVersion == state.job().number()) return;
        jobVersion = state.job().number();
        List<Attempt> old = List.copyOf(running);
        if (!old.isEmpty()) programs.restartUnless(() -> old.stream().noneMatch(running::contains));
    }

    /** The attempts that have started and are not over, oldest first. */
    List<Attempt> started() {
        return started;
    }

    long nextNumber() {
        return nextNumber;
    }

    /** Whether live input is being routed by an attempt with a lower number. */
    boolean liveRunningBefore(long number) {
        return running.stream().anyMatch(attempt -> attempt.number < number && !attempt.over && !attempt.bulk);
    }
}
