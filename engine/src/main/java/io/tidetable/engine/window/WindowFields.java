package io.tidetable.engine.window;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidetable.api.BinaryField;
import io.tidetable.api.Field;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Tuple;
import io.tidetable.api.Window;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A window as the job holds it, to declare fields with. */
public final class WindowFields implements Window {
    /** The place of a window in its job. */
    public interface Site {
        /** @throws IllegalArgumentException unless the window's records have that field */
        void checkInput(Field field);

        /**
         * Declares a field of the job's table.
         *
         * @param measure what it computes, which no deploy may change
         */
        IntegerField declare(String name, String measure);
    }

    /** Part of the stored format. */
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final WindowFolds folds;
    private final Site site;
    private final @Nullable Predicate<Tuple> keep;

    public WindowFields(WindowFolds folds, Site site) {
        this(folds, site, null);
    }

    private WindowFields(WindowFolds folds, Site site, @Nullable Predicate<Tuple> keep) {
        this.folds = folds;
        this.site = site;
        this.keep = keep;
    }

    @Override
    public Window where(Predicate<Tuple> test) {
        return new WindowFields(folds, site, keep == null ? test : keep.and(test));
    }

    @Override
    public IntegerField count(String name) {
        return add(name, Measure.COUNT, _ -> 1, 0);
    }

    @Override
    public IntegerField sum(String name, IntegerField of) {
        return add(name, Measure.SUM, valueOf(of), 0);
    }

    @Override
    public IntegerField min(String name, IntegerField of) {
        return add(name, Measure.MIN, valueOf(of), 0);
    }

    @Override
    public IntegerField max(String name, IntegerField of) {
        return add(name, Measure.MAX, valueOf(of), 0);
    }

    @Override
    public IntegerField distinct(String name, BinaryField of) {
        site.checkInput(of);
        return add(name, Measure.DISTINCT, record -> HASHER.hashLongToLong(record.hash(of)), 0);
    }

    @Override
    public IntegerField distinct(String name, IntegerField of) {
        site.checkInput(of);
        return add(name, Measure.DISTINCT, record -> HASHER.hashLongToLong(record.get(of)), 0);
    }

    @Override
    public IntegerField quantile(String name, IntegerField of, double share) {
        if (!(share >= 0 && share <= 1))
            throw new IllegalArgumentException(
                    "quantile '" + name + "' needs a share from 0 to 1, such as 0.95, not " + share);
        return add(name, Measure.QUANTILE, valueOf(of), share);
    }

    private ToLongFunction<Tuple> valueOf(IntegerField field) {
        site.checkInput(field);
        return record -> record.get(field);
    }

    private IntegerField add(String name, Measure measure, ToLongFunction<Tuple> value, double share) {
        long quantiles = Arrays.stream(folds.columns.all)
                .filter(column -> column.measure() == Measure.QUANTILE)
                .count();
        if (folds.columns.all.length == Columns.MOST
                || (measure == Measure.QUANTILE && quantiles == Columns.MOST_QUANTILES))
            throw new IllegalArgumentException(site + " may have " + Columns.MOST + " fields at most, of which "
                    + Columns.MOST_QUANTILES + " may be quantiles: declare another window for '" + name + "'");
        String what = measure.name().toLowerCase(Locale.ROOT) + (measure == Measure.QUANTILE ? " " + share : "");
        IntegerField shown = site.declare(name, what);
        int tag = tagOf(name);
        Column other = folds.columns.withTag(tag);
        if (other != null) throw clash(name, other.shown().name());
        folds.columns.add(new Column(tag, measure, keep, value, share, shown, folds.values.integer(name)));
        return shown;
    }

    /** The number that marks the cells of a field with that name. */
    public static int tagOf(String name) {
        return (int) (HASHER.hashCharsToLong(name) >>> (Long.SIZE - Cells.TAG_BITS));
    }

    public static IllegalArgumentException clash(String name, String other) {
        return new IllegalArgumentException(
                "the names '%s' and '%s' happen to have the same hash, so one window cannot tell them apart: give '%s' another name"
                        .formatted(name, other, name));
    }
}
