package io.tidetable.engine.definition;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Output;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.Table;
import io.tidetable.engine.heap.JobFrames;
import io.tidetable.engine.jar.EmptyJob;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a job declared, checked for mistakes in its wiring. Each mistake is an {@link IllegalArgumentException}. */
public final class Definition implements JobBuilder {
    private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_]{0,63}");
    private static final String PLATFORM_PARAMETERS = "kafka.";

    final List<DeclaredSchema> schemas = new ArrayList<>();
    /** Those of them that came from {@link #schema}. */
    final List<DeclaredSchema> declaredAsSchema = new ArrayList<>();

    final List<DeclaredStage> stages = new ArrayList<>();
    final DeclaredTiming timing;
    int schemaCount;
    final DeclaredFeeds feeds = new DeclaredFeeds(this);
    final DeclaredDerivations derivations = new DeclaredDerivations(this);

    private final Map<String, String> parameters = new TreeMap<>();
    private final Set<String> askedFor = new TreeSet<>();
    private final List<DeclaredFlow> deadEnds = new ArrayList<>();
    private boolean defined;
    private boolean mayBeEmpty;

    private Definition(EventRounds rounds) {
        timing = new DeclaredTiming(rounds);
    }

    /** For a deploy. */
    public static Definition of(JobSpec spec, Function<JobSpec, Job> jobs) {
        return EventRounds.settle(rounds -> declare(spec, jobs, rounds));
    }

    /** As it was when it was deployed with that catalog. */
    public static Definition of(JobSpec spec, Function<JobSpec, Job> jobs, Catalog deployed) {
        return EventRounds.isMarked(deployed) ? of(spec, jobs) : declare(spec, jobs, EventRounds.VERSION_1);
    }

    private static Definition declare(JobSpec spec, Function<JobSpec, Job> jobs, EventRounds rounds) {
        Definition definition = new Definition(rounds);
        for (JobSpec.Parameter parameter : spec.parameters())
            require(
                    definition.parameters.put(parameter.name(), parameter.value()) == null,
                    "parameter '" + parameter.name() + "' is given twice");
        try {
            Job job = jobs.apply(spec);
            definition.mayBeEmpty = job instanceof EmptyJob;
            job.define(definition);
        } catch (IllegalArgumentException e) {
            throw e;
        } catch (Throwable e) {
            if (e instanceof OutOfMemoryError lack && !JobFrames.ranOutOfMemory(lack)) throw lack;
            throw new IllegalArgumentException(
                    "the job cannot be loaded: " + e + (e.getCause() == null ? "" : ", caused by " + e.getCause()), e);
        }
        definition.feeds.finish();
        definition.derivations.finish();
        definition.defined = true;
        definition.check();
        return definition;
    }

    static void require(boolean condition, String problem) {
        if (!condition) throw new IllegalArgumentException(problem);
    }

    static void checkName(String kind, String name, Stream<String> taken) {
        require(
                NAME.matcher(name).matches(),
                kind + " '" + name
                        + "' needs a name of up to 64 letters, digits and underscores, that starts with a letter");
        require(taken.noneMatch(name::equals), kind + " '" + name + "' is declared twice");
    }

    @Override
    public String parameter(String name, String otherwise) {
        askedFor.add(name);
        return parameters.getOrDefault(name, otherwise);
    }

    @Override
    public int intParameter(String name, int otherwise) {
        String value = parameter(name, Integer.toString(otherwise));
        try {
            return Integer.parseInt(value);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("parameter '" + name + "' must be an integer, not '" + value + "'", e);
        }
    }

    @Override
    public Source source(String name) {
        DeclaredSource source = add(new DeclaredSource(this, name));
        mustLeadOn(source.flow);
        return source;
    }

    @Override
    public Table table(String name) {
        require(!name.equals(Catalog.DEAD_LETTERS), "table '" + name + "' is built in");
        return add(new DeclaredTable(this, name));
    }

    @Override
    public Source follow(String output) {
        DeclaredSource source = own(source(output), DeclaredSource.class);
        feeds.follow(source);
        return source;
    }

    @Override
    public Table copyOf(String table, String name) {
        DeclaredTable copy = own(table(name), DeclaredTable.class);
        feeds.copy(table, copy);
        return copy;
    }

    @Override
    public Output output(String name, Duration keepFor) {
        return add(new DeclaredOutput(this, name, keepFor));
    }

    @Override
    public Schema schema(String name) {
        declaredAsSchema.add(add(new DeclaredSchema(this, "schema", name)));
        return declaredAsSchema.getLast();
    }

    <T extends DeclaredSchema> List<T> all(Class<T> kind) {
        return schemas.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    <T extends DeclaredSchema> T own(Schema schema, Class<T> kind) {
        require(schemas.contains(schema), "a schema or table was not declared by this job");
        return kind.cast(schema);
    }

    /** One that the engine makes for its own use, under a name that no job can give. */
    <T extends DeclaredSchema> T addBuiltIn(T schema) {
        schemas.add(schema);
        return schema;
    }

    boolean isBeingRestored() {
        return parameters.containsKey(JobSpec.RESTORING);
    }

    boolean isPaused() {
        return JobSpec.PAUSED.value().equals(parameters.get(JobSpec.PAUSED.name()));
    }

    boolean isDefined() {
        return defined;
    }

    <T extends DeclaredFlow> T mustLeadOn(T flow) {
        deadEnds.add(flow);
        return flow;
    }

    private <T extends DeclaredSchema> T add(T schema) {
        checkName(
                schema.kind,
                schema.name,
                schemas.stream().filter(other -> other.kind.equals(schema.kind)).map(other -> other.name));
        schemas.add(schema);
        return schema;
    }

    private void check() {
        timing.check(this);
        all(DeclaredSource.class).forEach(DeclaredSource::check);
        for (String name : parameters.keySet())
            require(
                    askedFor.contains(name)
                            || name.startsWith(PLATFORM_PARAMETERS)
                            || name.equals(JobSpec.RESTORING)
                            || name.equals(JobSpec.NATIVE_CODE.name())
                            || JobSpec.isOfPause(name),
                    "the job has no parameter '" + name + "'; it has " + askedFor);
        require(mayBeEmpty || !all(DeclaredTable.class).isEmpty(), "the job declares no table");
        for (DeclaredFlow flow : deadEnds)
            require(!flow.steps.isEmpty(), flow.origin + " leads to no stage: send its records to a fold or an output");
        for (DeclaredSchema schema : schemas) Catalogs.checkSize(schema.toString(), schema.fields);
    }
}
