package io.tidetable.cli.data;

import io.tidetable.client.EventBatch;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Partitioning;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The keys and lower bounds that an input's events must meet. A deploy may tighten them, so events that are already
 * committed can be excused: those are only compared. Good for one reading of one input.
 */
final class SourceRules {
    private final Schema former;
    private final long excused;
    private final EventBatch trial;
    private long packed;
    private boolean excuseNeeded;

    /** Excuses none. */
    SourceRules(Schema source) {
        this(source, source, 0);
    }

    private SourceRules(Schema source, Schema former, long excused) {
        this.former = former;
        this.excused = excused;
        trial = new EventBatch(source);
    }

    /** Excuses the first events from every key and bound. */
    static SourceRules loosest(Schema source, long excused) {
        return new SourceRules(source, source.withoutRules(0, 0), excused);
    }

    /**
     * What the first events may have been committed under, strictest first. The cluster does not say.
     *
     * @param skipping whether bad lines are left out. The rules must then also turn down the lines that they did before.
     */
    static List<SourceRules> former(Schema source, long committed, boolean skipping) {
        int first = source.firstWidth();
        List<Schema> guesses = new ArrayList<>();
        if (skipping) guesses.addAll(List.of(source.withoutRules(first, first), source.withoutRules(first, 0)));
        guesses.add(source.withoutRules(0, 0));
        List<SourceRules> rules = new ArrayList<>();
        List<String> before = list(source);
        for (Schema guess : guesses) {
            if (!list(guess).equals(before)) rules.add(new SourceRules(source, guess, committed));
            before = list(guess);
        }
        return rules;
    }

    /**
     * Names the {@link Registers register} that says how many events the stream had when it first met the source's present
     * rules. Lines that were skipped since then must not be excused.
     */
    static String boundaryName(String stream, Schema source) {
        byte[] text = (stream + list(source)).getBytes(StandardCharsets.UTF_8);
        return "excused-" + Long.toHexString(Partitioning.hash(text, 0, text.length));
    }

    private static List<String> list(Schema source) {
        List<String> rules = new ArrayList<>();
        for (Catalog.Field field : source.fields()) {
            if (field.required()) rules.add(field.name());
            if (field.type() == FieldType.INTEGER && field.least() > Long.MIN_VALUE)
                rules.add(field.name() + ">=" + field.least());
        }
        return rules;
    }

    /** The same, for another reading. */
    SourceRules again() {
        return new SourceRules(present(), former, excused);
    }

    /** As the running job has it. */
    Schema present() {
        return trial.source();
    }

    /** That of the batches which {@link #pack} is given. */
    Schema schema() {
        return former;
    }

    /** How many of the first events need meet only the former rules. */
    long excused() {
        return excused;
    }

    /** If any event is excused, call it from one thread, in the input's order. */
    void pack(Consumer<EventBatch> event, EventBatch into) {
        if (excused > 0 && packed >= excused) judge(event);
        event.accept(into);
        if (packed < excused && !excuseNeeded) {
            try {
                judge(event);
            } catch (RefusedException _) {
                excuseNeeded = true;
            }
        }
        if (excused > 0) packed++;
    }

    /** Whether one of the excused events that have been packed breaks the present rules. */
    boolean excuseNeeded() {
        return excuseNeeded;
    }

    private void judge(Consumer<EventBatch> event) {
        trial.clear();
        event.accept(trial);
    }
}
