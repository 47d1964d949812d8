package io.tidetable.bench.check;

import io.tidetable.bench.load.Events;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.load.Side;
import io.tidetable.bench.load.Target;
import io.tidetable.bench.load.Workload;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Compares a run's answers with the {@link Model}: first the sampled reads, then every row at the end. */
public final class Checker {
    /**
     * @param wrong answers that differ from the model, or that broke a promise
     * @param gaps what could not be checked, because a client never learned its outcome
     */
    public record Outcome(long readsChecked, long rowsChecked, Findings.Summary wrong, Findings.Summary gaps) {}

    private static final int NUMBERS_PER_UPDATE = 4;

    private final Workload workload;
    private final long startMillis;
    private final int sliceViewers;
    private final Findings wrong = new Findings();
    private final Findings gaps = new Findings();
    private final History history;
    private final Model model;
    private final Map<Side, BitSet> exported = new EnumMap<>(Side.class);
    private long readsChecked;

    /**
     * Replays the whole run and checks the sampled reads, which may take minutes.
     *
     * @param vectorBytes memory for model vectors; if they need more, the run is replayed once for each slice that fits
     */
    public Checker(Workload workload, int modelSize, long startMillis, List<Evidence> evidence, long vectorBytes) {
        int viewers = workload.plan().keys().viewers();
        this.workload = workload;
        this.startMillis = startMillis;
        sliceViewers = Math.clamp(Math.min(vectorBytes / Float.BYTES, Integer.MAX_VALUE - 16) / modelSize, 1, viewers);
        history = new History(workload, evidence, gaps);
        model = new Model(workload, modelSize, sliceViewers);
        evidence.forEach(share -> wrong.addAll(share.brokenPromises()));
        for (int from = 0; from < viewers; from += sliceViewers) replay(from, Math.min(viewers, from + sliceViewers));
    }

    /** Fails before a run, rather than after it, if this process could not check it. */
    public static void requireMemory(Plan plan) {
        long numbers = plan.updateSchedule().total() * plan.clients().shares() * NUMBERS_PER_UPDATE;
        for (Side side : Side.values())
            numbers += (long) plan.keys().of(side) * Column.of(side).size();
        long heapBytes = 2 * numbers * Long.BYTES;
        if (heapBytes > Runtime.getRuntime().maxMemory())
            throw new IllegalArgumentException("checking this run needs a larger heap: set TIDETABLE_JAVA_OPTS=-Xmx"
                    + Math.ceilDiv(heapBytes, 1L << 30) + "g, or use fewer viewers");
    }

    private void replay(int fromViewer, int toViewer) {
        model.restart(fromViewer, toViewer);
        Events events = new Events();
        for (History.Epoch epoch : history.epochs()) {
            for (History.Saved saved : history.updates(epoch)) model.apply(saved.update());
            for (History.Range range : epoch.ranges) {
                for (long at = range.from(); at < range.to(); at += events.count) {
                    workload.events(range.stream(), at, range.to(), startMillis, events);
                    model.apply(events);
                }
            }
            for (Evidence.Sample sample : epoch.samples) {
                Target target = sample.target();
                if (target.side() == Side.VIEWERS ? model.inSlice(target.number()) : fromViewer == 0) {
                    readsChecked++;
                    compare("a read", sample);
                }
            }
        }
    }

    /** Takes one row of an export that was made after everything had committed. Any thread. */
    public void checkFinalRow(Evidence.Sample row) {
        Target target = row.target();
        boolean again;
        synchronized (exported) {
            BitSet seen = exported(target.side());
            again = seen.get(target.number());
            seen.set(target.number());
        }
        if (again) wrong.add(() -> "the export holds " + target + " twice");
        compare("the export", row);
    }

    /** Forgets which rows an export that broke off has shown. */
    public void restartExport() {
        exported.clear();
    }

    /** Call once, after the last final row. */
    public Outcome finish() {
        long rowsChecked = 0;
        for (Side side : Side.values()) {
            BitSet seen = exported(side);
            int keys = workload.plan().keys().of(side);
            rowsChecked += seen.cardinality();
            for (int number = seen.nextClearBit(0); number < keys; number = seen.nextClearBit(number + 1)) {
                Target missing = new Target(side, number);
                wrong.add(() -> "the export lacks " + missing);
            }
        }
        return new Outcome(readsChecked, rowsChecked, wrong.summary(), gaps.summary());
    }

    private BitSet exported(Side side) {
        return exported.computeIfAbsent(side, _ -> new BitSet());
    }

    private void compare(String what, Evidence.Sample got) {
        long[] expected = model.row(got.target());
        if (Arrays.equals(expected, got.columns()) || history.isUncertain(got.target())) return;
        wrong.add(() -> what + " at epoch " + got.epoch() + " shows " + got.target() + " " + difference(got, expected));
    }

    private static String difference(Evidence.Sample got, long[] expected) {
        if (got.columns().length == 0) return "as missing";
        Side side = got.target().side();
        return Column.of(side).stream()
                .filter(column -> got.columns()[column.ordinal()] != expected[column.ordinal()])
                .map(column -> column == Column.MODEL
                        ? "another model"
                        : column.field(side) + " " + got.columns()[column.ordinal()] + " for "
                                + expected[column.ordinal()])
                .collect(Collectors.joining(", ", "with ", ""));
    }
}
