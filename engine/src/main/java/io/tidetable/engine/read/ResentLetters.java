package io.tidetable.engine.read;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidetable.engine.flow.Shuffle;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Reach;
import io.tidetable.engine.plan.ResentFold;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.tuple.Conversion;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.frame.Resent;
import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.timer.FailureMark;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** For one thread's read tasks: finds the source that takes a {@link Resent} letter in this job, and removes the letter. */
final class ResentLetters {
    /** Its group is the stage's name, without the number that a changed input gave the source. */
    private static final Pattern RETRY_SOURCE =
            Pattern.compile(Catalog.RETRY_PREFIX + "(?:held:|timer:)?(\\D.*?)(?::\\d+)?");

    /** A deadline that has passed in every epoch. A row that is restored with it is gone at once. */
    private static final long LONG_AGO = 1;

    /**
     * @param conversion none if the record is an event that was never let in, and so must meet its source's rules
     */
    record Taker(int source, Optional<Conversion> conversion) {}

    private record Origin(String stage, String source) {}

    private final Plan plan;
    private final Shuffle shuffle;
    private final List<String> sources;
    private final Map<Origin, Optional<Taker>> takers = new HashMap<>();
    private final Map<Integer, Conversion> eventChecks = new HashMap<>();
    private final Slots removal;

    /** The numbers of the sources whose records may be changes, or may have been made from changes. */
    private final BitSet ofChanges = new BitSet();

    /** The numbers of the sources that take a join's records again. Their partners may have gone. */
    private final BitSet ofJoins = new BitSet();

    /** The names of the stages in which records wait for event time. */
    private final Set<String> holdingStages = new HashSet<>();

    /** By the number of a timer's source. */
    private final Map<Integer, Timing.Retry> retries = new HashMap<>();

    ResentLetters(Plan plan, Shuffle shuffle) {
        this.plan = plan;
        this.shuffle = shuffle;
        sources = plan.inlets().stream().map(Plan.Inlet::name).toList();
        removal = new Slots(plan.restoring(0).input());
        Stream.concat(
                        plan.watches().stream().map(Watch::letterSource),
                        Reach.ofChanges(plan).stream()
                                .mapToObj(id -> plan.stages().get(id).retrySource()))
                .filter(sources::contains)
                .forEach(source -> ofChanges.set(sources.indexOf(source)));
        for (int source = 0; source < sources.size(); source++)
            if (plan.inlets().get(source).followed()) ofChanges.set(source);
        for (Timing.Sequence sequence : plan.timing().sequences())
            if (sequence.isJoin())
                for (Timing.Waiting waiting : sequence.stages())
                    ofJoins.set(
                            sources.indexOf(plan.stages().get(waiting.stage()).retrySource()));
        for (Timing.Sequence sequence : plan.timing().sequences())
            for (Timing.Waiting waiting : sequence.stages())
                holdingStages.add(plan.stages().get(waiting.holding()).name());
        for (Timing.Retry retry : plan.timing().retries())
            retries.put(sources.indexOf(plan.stages().get(retry.firing()).retrySource()), retry);
    }

    /** @throws MalformedException if no letter can have that key */
    Optional<Taker> takerOf(Resent letter) {
        if (letter.key().length == 0 || letter.key().length > Limits.KEY_BYTES)
            throw new MalformedException("a dead letter's key takes 1 to " + Limits.KEY_BYTES + " bytes");
        if (!sources.contains(letter.source())) return Optional.empty();
        return takers.computeIfAbsent(new Origin(letter.stage(), letter.source()), this::find)
                .filter(taker -> !SourceKind.of(sources.get(taker.source)).writesDerived())
                .filter(taker -> letter.outOfOrder() || !mayUndoNewer(letter, taker));
    }

    /** A change was made before its row's later ones, and would arrive after them. Only the job's author knows if that does harm. */
    private boolean mayUndoNewer(Resent letter, Taker taker) {
        // If a firing left no mark, its row cannot show whether the timer has been set and cleared since.
        return ofChanges.get(taker.source)
                || ofJoins.get(taker.source)
                || (retries.containsKey(taker.source) && !FailureMark.wasLeftBy(letter.key()));
    }

    /** None before the revised rules. A record that was late had been overtaken before it failed, perhaps by another late one. */
    Optional<ResentFold.Origin> originOf(Resent letter) {
        if (!plan.revisedRules()) return Optional.empty();
        var hash = Hashing.komihash5_0();
        return Optional.of(
                holdingStages.contains(letter.stage())
                        ? new ResentFold.Origin(0, hash.hashBytesToLong(letter.key()), letter.outOfOrder())
                        : new ResentFold.Origin(
                                letter.failedEpoch(), hash.hashCharsToLong(letter.queue()), letter.outOfOrder()));
    }

    /** The stage that takes the letter in place of its source, if it is a firing whose order the user has accepted. */
    Optional<Plan.Stage> stageOfFiringOutOfOrder(Resent letter, Taker taker) {
        return Optional.ofNullable(retries.get(taker.source))
                .filter(_ -> letter.outOfOrder())
                .map(retry -> plan.stages()
                        .get(FailureMark.wasLeftBy(letter.key()) ? retry.ifMarkedOrRead() : retry.ifCleared()));
    }

    /** Whether the letter has an event, between those addresses, that gives a replaced field alone. */
    boolean mayLoseValue(Resent letter, Taker taker, long from, long end) {
        if (!letter.stage().equals(Resent.READING) || letter.kind() != BatchKind.EVENTS) return false;
        Shape shape = plan.inlets().get(taker.source).shape();
        return eventChecks
                .computeIfAbsent(taker.source, _ -> new Conversion(shape, shape))
                .mayLoseValue(from, end);
    }

    void remove(byte[] key) {
        removal.clear().setRun(removal.shape().slot(0), key, 0, key.length);
        removal.setNumber(removal.shape().slot(1), LONG_AGO);
        shuffle.send(plan.restoring(0), removal);
    }

    /**
     * The letter's own source takes it while the job reads that. Otherwise the present source of its stage does.
     *
     * <p>A stage that was the only step of one of the job's sources has put that source on its letters. A deploy may have
     * added steps since, so those letters go by their stage.
     */
    private Optional<Taker> find(Origin origin) {
        int own = sources.indexOf(origin.source);
        Matcher retry = RETRY_SOURCE.matcher(origin.source);
        boolean isEvent =
                !retry.matches() && List.of(Resent.READING, Resent.DECODING).contains(origin.stage);
        boolean isJobsSource = SourceKind.of(origin.source) instanceof SourceKind.Declared;
        if (!plan.inlets().get(own).steps().isEmpty() && (isEvent || !isJobsSource))
            return Optional.of(isEvent ? new Taker(own, Optional.empty()) : converting(own, own));
        String name = retry.matches() ? retry.group(1) : origin.stage;
        return plan.stages().stream()
                .filter(stage -> stage.fold() != null && stage.name().equals(name))
                .map(Plan.Stage::retrySource)
                .findFirst()
                .or(() -> sourceOfChanges(name))
                .or(() -> Optional.of(origin.source).filter(this::leadsOnlyToAStage))
                .map(source -> converting(own, sources.indexOf(source)));
    }

    private boolean leadsOnlyToAStage(String source) {
        return plan.stages().stream().anyMatch(stage -> stage.retrySource().equals(source));
    }

    private Optional<String> sourceOfChanges(String name) {
        return plan.watches().stream()
                .filter(watch ->
                        name.equals(Watch.LETTERS_PREFIX + watch.change().name()))
                .map(Watch::letterSource)
                .filter(sources::contains)
                .findFirst();
    }

    private Taker converting(int from, int to) {
        return new Taker(
                to,
                Optional.of(new Conversion(
                        plan.inlets().get(from).shape(), plan.inlets().get(to).shape())));
    }
}
