package io.tidetable.bench.check;

import io.tidetable.bench.load.Plan;
import io.tidetable.bench.load.Side;
import io.tidetable.bench.load.Target;
import io.tidetable.bench.load.Workload;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compares one portion of a run's answers with the {@link Model}: first the sampled reads, then every row at the end. */
public final class Checker {
    /**
     * @param wrong answers that differ from the model, or that broke a promise
     * @param gaps what could not be checked, because a client never learned its outcome
     */
    public record Outcome(long readsChecked, long rowsChecked, Findings.Summary wrong, Findings.Summary gaps) {
        /** With that of another portion. Every portion finds the same gaps. */
        public Outcome plus(Outcome other) {
            Findings both = new Findings();
            both.addAll(wrong);
            both.addAll(other.wrong);
            return new Outcome(
                    readsChecked + other.readsChecked, rowsChecked + other.rowsChecked, both.summary(), gaps);
        }
    }

    private static final int NUMBERS_PER_UPDATE = 4;

    private final PortionEvents events;
    private final Map<Side, int[]> portionKeys = new EnumMap<>(Side.class);
    private final Findings wrong = new Findings();
    private final Findings gaps = new Findings();
    private final History history;
    private final Model model;
    private final Map<Side, BitSet> exported = new EnumMap<>(Side.class);
    private long readsChecked;

    /**
     * Replays the whole run and checks the sampled reads, which may take minutes.
     *
     * @param evidence of all shares, each cut down by {@link Evidence#about}
     * @param vectorBytes memory for model vectors; if they need more, the run is replayed once for each slice that fits
     */
    public Checker(
            Workload workload,
            Portion portion,
            int modelSize,
            long startMillis,
            List<Evidence> evidence,
            long vectorBytes) {
        for (Side side : Side.values()) {
            IntStream numbers = IntStream.range(0, workload.plan().keys().of(side));
            portionKeys.put(
                    side,
                    numbers.parallel()
                            .filter(number -> portion.has(new Target(side, number)))
                            .toArray());
        }
        int[] viewers = Objects.requireNonNull(portionKeys.get(Side.VIEWERS));
        long fitting = Math.min(vectorBytes / Float.BYTES, Integer.MAX_VALUE - 16) / modelSize;
        int slice = Math.max(1, (int) Math.min(fitting, viewers.length));
        events = new PortionEvents(workload, startMillis, keySet(Side.VIEWERS), keySet(Side.VIDEOS));
        history = new History(workload, evidence, gaps);
        model = new Model(workload, modelSize, viewers, slice);
        evidence.forEach(share -> wrong.addAll(share.brokenPromises()));
        for (int from = 0; from == 0 || from < viewers.length; from += slice)
            replay(from, Math.min(viewers.length, from + slice));
    }

    /**
     * The memory that this process has left for model vectors.
     *
     * @throws IllegalArgumentException if it could not check the run, so ask beforehand
     */
    public static long vectorBytes(Plan plan) {
        int shares = plan.clients().shares();
        long numbers = plan.updateSchedule().total() * shares * NUMBERS_PER_UPDATE
                + (long) plan.keys().viewers() * (Column.of(Side.VIEWERS).size() + shares) / shares
                + (long) plan.keys().videos() * Column.of(Side.VIDEOS).size();
        long heapBytes = 2 * numbers * Long.BYTES;
        long mostBytes = Runtime.getRuntime().maxMemory();
        if (heapBytes > mostBytes)
            throw new IllegalArgumentException("checking this run needs a larger heap: set TIDETABLE_JAVA_OPTS=-Xmx"
                    + Math.ceilDiv(heapBytes, 1L << 30) + "g, or use fewer viewers");
        return Math.max(mostBytes / 4, (mostBytes - heapBytes) * 3 / 4);
    }

    private BitSet keySet(Side side) {
        BitSet numbers = new BitSet();
        for (int number : Objects.requireNonNull(portionKeys.get(side))) numbers.set(number);
        return numbers;
    }

    private void replay(int fromSlot, int toSlot) {
        model.restart(fromSlot, toSlot);
        for (History.Epoch epoch : history.epochs()) {
            for (History.Saved saved : history.updates(epoch)) model.apply(saved.update());
            events.forEach(epoch.ranges, model::apply);
            for (Evidence.Sample sample : epoch.samples) {
                Target target = sample.target();
                if (target.side() == Side.VIEWERS ? model.hasVector(target.number()) : fromSlot == 0) {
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
        if (target.side() == Side.VIDEOS || model.keeps(target.number())) compare("the export", row);
        else wrong.add(() -> "the export holds " + target + " in another partition than its own");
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
            rowsChecked += seen.cardinality();
            for (int number : Objects.requireNonNull(portionKeys.get(side)))
                if (!seen.get(number)) wrong.add(() -> "the export lacks " + new Target(side, number));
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
