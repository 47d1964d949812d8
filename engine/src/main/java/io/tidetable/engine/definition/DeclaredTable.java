package io.tidetable.engine.definition;

import static io.tidetable.engine.definition.Definition.require;

import io.tidetable.api.CappedList;
import io.tidetable.api.Changes;
import io.tidetable.api.DistinctCount;
import io.tidetable.api.DoubleField;
import io.tidetable.api.Field;
import io.tidetable.api.FloatsField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.engine.blocks.DistinctSketch;
import io.tidetable.engine.blocks.TextList;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.store.row.RowLayout;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.Derivations;
import io.tidetable.wire.text.ListText;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A table as the job declared it. */
final class DeclaredTable extends DeclaredSchema implements Table {
    /** Such a list fits a row even if all its bytes are escaped. */
    private static final int MAX_LIST_BYTES = 100_000;

    long expiryMillis;

    @Nullable
    DeclaredChanges changes;

    /** That flow, those that start with the existing rows, and those of its indexes. */
    final List<DeclaredChanges> allChanges = new ArrayList<>();

    /** The names of the stages that may write it. */
    final Set<String> folds = new HashSet<>();

    final Set<String> ranked = new TreeSet<>();
    final Set<Derivations.GroupRank> rankedWithin = new LinkedHashSet<>();

    /** Updates are applied in round 0. */
    int lastRoundWritten;

    /** The place of its expiry stage among the job's stages, once anything takes its changes. */
    private int expiryStage = -1;

    DeclaredTable(Definition job, String name) {
        super(job, "table", name);
    }

    @Override
    public Table expireAfter(Duration ttl) {
        Definition.require(ttl.toMillis() > 0, this + " needs a lifetime of a millisecond or more");
        expiryMillis = ttl.toMillis();
        return this;
    }

    @Override
    public Table rankBy(Field field) {
        ranked.add(rankable(field));
        return this;
    }

    @Override
    public Table rankBy(Field field, Field group) {
        requireOwn(group, "rank within");
        require(
                !(group instanceof DoubleField || group instanceof FloatsField),
                this + " cannot rank within '" + group.name() + "', which is a double or a vector");
        rankedWithin.add(new Derivations.GroupRank(rankable(field), group.name()));
        return this;
    }

    private String rankable(Field field) {
        requireOwn(field, "rank by");
        Definition.require(
                field instanceof IntegerField || field instanceof DoubleField,
                this + " cannot rank by '" + field.name() + "', which is neither an integer nor a double");
        return field.name();
    }

    @Override
    public CappedList cappedList(String field, int maxItems, int maxItemBytes) {
        require(
                Math.min(maxItems, maxItemBytes) > 0 && (long) maxItems * maxItemBytes <= MAX_LIST_BYTES,
                "in " + this + ", list '" + field + "' needs limits above 0, whose product is at most "
                        + MAX_LIST_BYTES);
        int size = (int) ListText.mostBytes(maxItems, maxItemBytes);
        var declared = new Catalog.Field(
                field, FieldType.STRING, size, List.of(), Long.MIN_VALUE, false, maxItems, maxItemBytes);
        return new TextList(add(declared, new StringField(field, nextId)), maxItems, maxItemBytes);
    }

    @Override
    public DistinctCount distinctCount(String field, int sketchBytes) {
        require(
                Integer.bitCount(sketchBytes) == 1
                        && sketchBytes >= DistinctSketch.LEAST_REGISTERS
                        && sketchBytes <= DistinctSketch.MOST_REGISTERS,
                "in " + this + ", the sketch of '" + field + "' takes a power of two from 16 to 65,536 bytes, not "
                        + sketchBytes);
        return new DistinctSketch(
                integer(field), bytes(field + "_sketch", DistinctSketch.HEADER_BYTES + sketchBytes), sketchBytes);
    }

    @Override
    public Changes changes() {
        if (changes == null) changes = job.mustLeadOn(new DeclaredChanges(this, Watch.Taker.JOB, null));
        return changes;
    }

    @Override
    public Changes changesWithExistingRows(String flow) {
        Definition.checkName(
                "in " + this + ", flow",
                flow,
                allChanges.stream().flatMap(other -> other.fill().stream()).map(fill -> fill.kind.flow()));
        return job.mustLeadOn(new DeclaredChanges(this, Watch.Taker.JOB, new TableKind.Fill(name, flow)));
    }

    @Override
    public Table keepHistory(Duration keepFor, int mostChanges, Field... kept) {
        job.derivations.keepHistory(this, keepFor, mostChanges, List.of(kept));
        return this;
    }

    @Override
    public Table index(Field field) {
        job.derivations.index(this, field);
        return this;
    }

    void requireOwn(Field field, String use) {
        require(declares(field), this + " cannot " + use + " '" + field.name() + "', which is not its own field");
    }

    /**
     * Returns the place of the stage that removes an expired row, which the first call adds. Lineage keeps that stage's records, so
     * no later owner reports an expiry again.
     */
    int watch() {
        if (expiryStage >= 0) return expiryStage;
        String stage = Catalog.EXPIRY_PREFIX + name;
        DeclaredSchema due = job.addBuiltIn(new DeclaredSchema(job, "schema", stage));
        expiryStage = job.stages.size();
        new DeclaredFlow(due, stage, 0).addBuiltInStage(stage, due.string("key"), this, (_, row, _) -> {
            if (!row.exists()) row.delete();
        });
        return expiryStage;
    }

    @Override
    int bytes(Catalog.Field field) {
        return RowLayout.width(field);
    }

    @Override
    public Table publish(Duration keepFor, Field... published) {
        job.feeds.publish(this, keepFor, List.of(published));
        return this;
    }

    /** Its name, or for the panes of a window, that of the window's table. */
    String ownerName() {
        return TableKind.of(name) instanceof TableKind.Panes panes ? panes.table() : name;
    }

    void noteWriter(String stage, int round) {
        Definition.require(
                allChanges.isEmpty(),
                "stage '" + stage + "' folds into " + this + " after changes() was called for it: declare the stage"
                        + " first. A table's changes cannot lead back into it.");
        folds.add(stage);
        lastRoundWritten = Math.max(lastRoundWritten, round);
    }

    @Override
    public Timer timer(String name) {
        return new DeclaredTimer(this, name, false, false);
    }

    @Override
    public Timer eventTimer(String name) {
        return new DeclaredTimer(this, name, true, false);
    }
}
