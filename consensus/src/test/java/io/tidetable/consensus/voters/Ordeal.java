package io.tidetable.consensus.voters;

import io.tidetable.core.spi.cluster.VoterCandidates;
import io.tidetable.core.spi.cluster.VoterCandidates.Candidate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One seeded run: faults at random, then calm. Within the promise, at most two machines have lost their disks since
 * the group was last whole, and it must become whole again. Beyond it, disks are wiped at will, and the group may
 * refuse to go on. Either way {@link World#committed} checks every commit.
 */
final class Ordeal {
    private static final int FAULTS = 25;
    private static final long RECOVERY_MILLIS = 120_000;

    private final World world;
    private final boolean withinPromise;
    private final boolean zoned;
    private final Set<ModelMachine> harmed = new HashSet<>();
    private final List<ModelMachine> destroyed = new ArrayList<>();

    /** Those that are destroyed, and those that run on though they were retired. */
    private final Set<ModelMachine> retired = new LinkedHashSet<>();

    private final Map<ModelMachine, List<ModelMachine.Disk>> oldDisks = new HashMap<>();

    Ordeal(long seed) {
        this.world = new World(seed, 5 + (int) (seed % 4));
        this.withinPromise = seed % 5 != 0;
        this.zoned = seed % 3 != 0;
    }

    /** Returns the committed history. */
    List<Long> run() {
        world.lossRate = world.chance(0.5) ? 0.01 : 0.15;
        world.powerCutRate = world.chance(0.5) ? 0 : 0.02;
        double ambushRate = world.chance(0.5) ? 0.01 : 0.06;
        world.onCriticalMoment = () -> {
            if (world.chance(ambushRate))
                world.after(world.random.nextLong(world.chance(0.5) ? 100 : 1500), this::blackout);
        };
        startAll();
        for (int i = 0; i < FAULTS; i++) {
            world.run(world.random.nextLong(world.chance(0.3) ? 12_000 : 2_000));
            if (world.chance(0.3)) respite();
            if (whole()) harmed.clear();
            world.machines.forEach(machine ->
                    oldDisks.computeIfAbsent(machine, key -> new ArrayList<>()).add(machine.disk));
            fault();
        }
        calm();
        return world.history();
    }

    private void fault() {
        ModelMachine machine = any();
        switch (world.random.nextInt(19)) {
            case 0, 1 -> machine.crash();
            case 2 -> restartSome(3);
            case 3 -> blackout();
            case 4 -> harmDisk(machine);
            case 5 -> cut(Set.copyOf(List.of(any(), any(), any())), world.chance(0.3));
            case 6, 7 -> world.cutLinks.clear();
            case 8 -> failDisk(machine);
            case 9 -> destroy(machine);
            case 10 -> retireTheLiving(machine);
            case 11, 12 -> offerCandidates(peer -> world.chance(0.8));
            case 13, 14, 15 -> commitOnThreeDisksThenBlackout();
            default -> startAll();
        }
    }

    private void blackout() {
        living().forEach(ModelMachine::crash);
        List<ModelMachine> bestFirst = living().stream()
                .sorted(Comparator.comparing(Ordeal::newestLog).reversed())
                .toList();
        for (int i = 0, count = world.random.nextInt(withinPromise ? 3 : 4); i < count; i++)
            harmDisk(world.chance(0.7) ? bestFirst.get(i) : any());
        for (ModelMachine machine : living())
            world.after(world.random.nextLong(world.chance(0.8) ? 500 : 8_000), () -> start(machine));
    }

    private static Position newestLog(ModelMachine machine) {
        return machine.disk.voters().values().stream()
                .map(voter ->
                        voter.log() == null ? View.NONE.at() : voter.log().end().at())
                .max(Comparator.naturalOrder())
                .orElse(View.NONE.at());
    }

    /** The two that are cut off may include the leader, which then keeps a tail that never commits. */
    private void commitOnThreeDisksThenBlackout() {
        respite();
        cut(Set.copyOf(List.of(any(), any())), false);
        world.run(world.random.nextLong(500, 3000));
        blackout();
        world.cutLinks.clear();
    }

    private void respite() {
        world.cutLinks.clear();
        startAll();
        world.run(world.random.nextLong(6000));
    }

    private void restartSome(int count) {
        for (int i = 0; i < count; i++) any().crash();
        startAll();
    }

    private void harmDisk(ModelMachine machine) {
        if (!mayHarm(machine)) return;
        machine.crash();
        List<ModelMachine.Disk> earlier = oldDisks.getOrDefault(machine, List.of(ModelMachine.Disk.EMPTY));
        machine.disk = switch (withinPromise ? world.random.nextInt(4) : 0) {
            case 0 -> ModelMachine.Disk.EMPTY;
            case 1 -> earlier.get(world.random.nextInt(earlier.size()));
            case 2 -> earlier.getLast();
            default -> damaged(machine.disk);
        };
    }

    /** Logs are cut short, noticeably or not, and the ledger may be unreadable. */
    private ModelMachine.Disk damaged(ModelMachine.Disk disk) {
        ModelMachine.Disk cut = disk.withVoters(voters -> voters.replaceAll((id, voter) -> voter.log() == null
                ? voter
                : new ModelMachine.Stored(
                        voter.under(),
                        voter.log().prefix(world.random.nextInt(voter.log().size() + 1)),
                        world.chance(0.5))));
        return world.chance(0.5) ? cut : new ModelMachine.Disk(Ledger.EMPTY, true, cut.voters());
    }

    /** Before the first commit there is no cluster to keep, and once no seed knows of it a new one is right. */
    private boolean mayHarm(ModelMachine machine) {
        if (world.history().isEmpty()) return false;
        if (!withinPromise) return anotherSeedKnowsTheCluster(machine);
        if (harmed.size() < 2) harmed.add(machine);
        return harmed.contains(machine);
    }

    private boolean anotherSeedKnowsTheCluster(ModelMachine victim) {
        return world.machines.stream()
                .limit(VoterSet.VOTERS)
                .filter(seed -> !seed.equals(victim) && !destroyed.contains(seed))
                .anyMatch(seed -> seed.disk.ledger().known().exists());
    }

    private void failDisk(ModelMachine machine) {
        machine.diskFails = true;
        machine.crash();
        start(machine);
        world.after(world.random.nextLong(10_000), () -> machine.diskFails = false);
    }

    private void destroy(ModelMachine machine) {
        if (destroyed.size() == 2 || !world.chance(0.3) || !mayHarm(machine)) return;
        machine.crash();
        destroyed.add(machine);
        retire(machine);
    }

    /** An operator's mistake, which costs that machine for good. */
    private void retireTheLiving(ModelMachine machine) {
        if (world.chance(0.3) && mayHarm(machine)) retire(machine);
    }

    private void retire(ModelMachine machine) {
        retired.add(machine);
        any().retire(machine.name);
    }

    /** @param ragged cuts single links at random instead, each in one direction */
    private void cut(Set<ModelMachine> side, boolean ragged) {
        for (ModelMachine from : world.machines) {
            for (ModelMachine to : world.machines) {
                if (ragged ? world.chance(0.2) : side.contains(from) != side.contains(to))
                    world.cutLinks.add(List.of(from.address, to.address));
            }
        }
    }

    private void offerCandidates(Predicate<Candidate> chosen) {
        List<Candidate> peers = living().stream()
                .filter(machine -> !retired.contains(machine))
                .map(machine -> new Candidate(machine.name, machine.address, domain(machine)))
                .filter(chosen)
                .toList();
        running().forEach(machine -> machine.keeper.candidates(new VoterCandidates(peers)));
    }

    /** The first voters are crowded into two domains, so that votes also move while nothing is wrong. */
    private String domain(ModelMachine machine) {
        return zoned ? "zone" + world.machines.indexOf(machine) / 3 : "";
    }

    private void calm() {
        world.onCriticalMoment = () -> {};
        world.lossRate = 0;
        world.powerCutRate = 0;
        world.cutLinks.clear();
        world.run(20_000);
        startAll();
        offerCandidates(peer -> true);
        List.copyOf(retired).forEach(this::retire);
        int before = world.history().size();
        for (long waited = 0; waited < RECOVERY_MILLIS; waited += 1000) {
            world.run(1000);
            if (world.history().size() > before
                    && (world.machines.size() - retired.size() < VoterSet.VOTERS || voting())) return;
        }
        List<String> problems = running()
                .map(machine -> machine.name + ": " + machine.keeper.problem())
                .toList();
        if (withinPromise || problems.stream().noneMatch(problem -> problem.contains("records may be lost")))
            throw new AssertionError("the group did not recover:\n" + String.join("\n", problems));
    }

    /** Five running voters have applied the configuration that holds them. */
    private boolean voting() {
        return leader().filter(leader -> leader.voterSet().stable() && !leader.changing())
                .filter(leader -> running()
                                .filter(machine -> machine.raft != null
                                        && leader.voterSet().voters().contains(machine.raft.self)
                                        && machine.standing().applied().equals(leader.applied())
                                        && leader.applied().voterSet().equals(leader.voterSet()))
                                .count()
                        == VoterSet.VOTERS)
                .isPresent();
    }

    /** All voters are in place, every harmed machine knows it, and no voter is counted as retired. */
    private boolean whole() {
        if (!voting()) return false;
        View committed = leader().orElseThrow().applied();
        return retired.stream().noneMatch(machine -> committed.voterSet().names(machine.name))
                && living().stream()
                        .allMatch(machine -> !harmed.contains(machine)
                                || machine.disk.ledger().known().equals(committed));
    }

    private Optional<VoterHost.Standing> leader() {
        return running()
                .map(ModelMachine::standing)
                .filter(VoterHost.Standing::leading)
                .findAny();
    }

    private void startAll() {
        living().forEach(this::start);
    }

    private void start(ModelMachine machine) {
        if (!destroyed.contains(machine)) world.start(machine);
    }

    private ModelMachine any() {
        return living().get(world.random.nextInt(living().size()));
    }

    private List<ModelMachine> living() {
        return world.machines.stream()
                .filter(machine -> !destroyed.contains(machine))
                .toList();
    }

    private Stream<ModelMachine> running() {
        return world.machines.stream().filter(machine -> machine.keeper != null);
    }
}
