package io.tidetable.consensus.voters;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Seeded time and a faulty network around some machines, and the one history that all their commits must extend. */
final class World {
    private static final long TIMEOUT_MILLIS = 1000;
    private static final long LATEST_CALL_MILLIS = 20_000;

    private record Event(long atMillis, long order, Runnable action) {}

    final SplittableRandom random;
    final List<ModelMachine> machines;
    final Set<List<String>> cutLinks = new HashSet<>();
    double lossRate;
    double powerCutRate;
    /** Runs when a promise, a start or a change of configuration has just reached a disk. */
    Runnable onCriticalMoment = () -> {};

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMillis).thenComparingLong(Event::order));
    private List<Long> history = List.of();
    private long nowMillis;
    private long scheduled;

    World(long seed, int size) {
        this(seed, size, index -> "host" + index);
    }

    World(long seed, int size, IntFunction<String> addresses) {
        this.random = new SplittableRandom(seed);
        this.machines = IntStream.range(0, size)
                .mapToObj(i -> new ModelMachine(this, i, addresses.apply(i)))
                .toList();
        machines.forEach(this::stepRaft);
    }

    long now() {
        return nowMillis;
    }

    boolean chance(double rate) {
        return random.nextDouble() < rate;
    }

    boolean loses() {
        return chance(lossRate);
    }

    boolean cutsPower() {
        return chance(powerCutRate);
    }

    void criticalMoment() {
        onCriticalMoment.run();
    }

    void start(ModelMachine machine) {
        machine.start(machines.stream()
                .limit(VoterSet.VOTERS)
                .map(seed -> seed.address)
                .toList());
    }

    void after(long millis, Runnable action) {
        events.add(new Event(nowMillis + millis, scheduled++, action));
    }

    void run(long millis) {
        long end = nowMillis + millis;
        while (events.element().atMillis() <= end) {
            Event event = events.remove();
            nowMillis = event.atMillis();
            event.action().run();
        }
        nowMillis = end;
    }

    List<Long> history() {
        return history;
    }

    /** A leader has committed something new, so its records must be all of history and perhaps more. */
    void committed(List<Long> records) {
        int shared = Math.min(records.size(), history.size());
        if (!records.subList(0, shared).equals(history.subList(0, shared)))
            throw new AssertionError("a committed record was lost or replaced at " + nowMillis + " ms");
        if (records.size() > shared) history = records;
    }

    Optional<ModelMachine> reach(String from, String to) {
        if (!from.equals(to) && (cutLinks.contains(List.of(from, to)) || loses())) return Optional.empty();
        return machines.stream().filter(machine -> machine.address.equals(to)).findAny();
    }

    /** Calls are lost, delayed far past their round, and repeated. */
    void callAll(String from, Map<String, Call> calls, Consumer<Map<String, Report>> then) {
        Map<String, Report> answers = new TreeMap<>();
        long latency = random.nextLong(2, 60);
        calls.forEach((to, call) -> {
            if (loses()) after(random.nextLong(LATEST_CALL_MILLIS), () -> deliver(from, to, call));
            after(
                    random.nextLong(latency),
                    () -> deliver(from, to, call)
                            .filter(report -> reach(to, from).isPresent())
                            .ifPresent(report -> answers.put(to, report)));
        });
        after(
                latency,
                () -> after(
                        answers.size() < calls.size() && chance(0.5) ? TIMEOUT_MILLIS : 0, () -> then.accept(answers)));
    }

    private Optional<Report> deliver(String from, String to, Call call) {
        return reach(from, to).map(machine -> machine.answer(call));
    }

    private void stepRaft(ModelMachine machine) {
        if (machine.raft != null) machine.raft.step();
        after(random.nextLong(50, 200), () -> stepRaft(machine));
    }
}
