package io.tidetable.control.seats;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Raft with joint consensus, in place of Ratis. Each exchange is one step; links and servers fail between steps. */
final class ModelRaft {
    private static final long ELECTION_MILLIS = 500;
    private static final long SILENCE_MILLIS = 1000;
    private static final long STAGING_MILLIS = 5000;

    final Seat self;
    private final World world;
    private final long generation;
    private final Consumer<ModelLog> disk;
    private final Map<Seat, Integer> matched = new HashMap<>();
    private final Map<Seat, Long> answeredMillis = new HashMap<>();
    private ModelLog log;
    private long term;
    private int committed;
    private boolean leader;
    private long ledMillis = -SILENCE_MILLIS;
    private long timerMillis;
    private List<Seat> staged = List.of();
    private long stagedMillis;

    /** @param log null for a seat that the leader will fill */
    ModelRaft(World world, Seat self, View group, ModelLog log, Consumer<ModelLog> disk) {
        this.world = world;
        this.self = self;
        this.generation = group.generation();
        this.log = log;
        this.disk = disk;
        this.timerMillis = world.now();
    }

    SeatHost.Standing standing() {
        boolean leading =
                leader && committed > 0 && log.entries().get(committed - 1).term() == term && heard();
        return new SeatHost.Standing(
                true,
                leading,
                leading || world.now() - ledMillis < SILENCE_MILLIS,
                roster(),
                log == null ? View.NONE : log.stableWithin(committed),
                !staged.isEmpty());
    }

    void reconfigure(List<Seat> seats) {
        if (!leader || !roster().stable() || !roster().equals(log.roster(committed))) return;
        staged = seats;
        stagedMillis = world.now();
    }

    void resign() {
        leader = false;
        staged = List.of();
        timerMillis = world.now() + ELECTION_MILLIS;
    }

    void step() {
        if (leader) lead();
        else if (world.now() - timerMillis > ELECTION_MILLIS && inNewRoster(self) && world.chance(0.3)) campaign();
    }

    private void campaign() {
        List<ModelRaft> voters = roster().all().stream()
                .flatMap(seat -> peer(seat).stream())
                .filter(voter -> voter.self.equals(self) || voter.grants(this))
                .toList();
        if (!roster().majority(seat -> voters.stream().anyMatch(voter -> voter.self.equals(seat)))) return;
        long next = 1 + voters.stream().mapToLong(voter -> voter.term).max().orElseThrow();
        voters.forEach(voter -> voter.follow(next));
        leader = true;
        matched.clear();
        voters.forEach(voter -> answeredMillis.put(voter.self, world.now()));
        store(log.append(new ModelLog.Entry(term, 0, roster())));
    }

    private boolean grants(ModelRaft candidate) {
        return !leader
                && world.now() - ledMillis >= ELECTION_MILLIS
                && inNewRoster(candidate.self)
                && !log.end().newerThan(candidate.log.end());
    }

    private void lead() {
        while (world.chance(0.25)) store(log.append(new ModelLog.Entry(term, world.random.nextLong(), Roster.NONE)));
        Stream.concat(roster().all().stream(), staged.stream())
                .distinct()
                .filter(seat -> !seat.equals(self))
                .forEach(seat -> peer(seat).ifPresent(this::replicate));
        if (!leader || !heard()) {
            resign();
            return;
        }
        matched.put(self, log.size());
        for (int count = log.size();
                count > committed && log.entries().get(count - 1).term() == term;
                count--) {
            int wanted = count;
            if (roster().majority(seat -> matched.getOrDefault(seat, 0) >= wanted)) {
                committed = count;
                world.committed(log.prefix(count).records());
            }
        }
        changeConfiguration();
    }

    private void changeConfiguration() {
        if (!roster().stable() && log.roster(committed).equals(roster())) configure(Roster.of(roster().seats()));
        if (staged.isEmpty()) return;
        if (staged.stream().allMatch(seat -> roster().has(seat.id()) || matched.getOrDefault(seat, -1) >= committed))
            configure(new Roster(staged, roster().seats()));
        else if (world.now() - stagedMillis > STAGING_MILLIS) staged = List.of();
    }

    private void configure(Roster roster) {
        staged = List.of();
        store(log.append(new ModelLog.Entry(term, 0, roster)));
        world.criticalMoment();
    }

    private void replicate(ModelRaft follower) {
        if (follower.term > term) leader = false;
        if (!leader) return;
        follower.follow(term);
        follower.ledMillis = world.now();
        int from = matched.getOrDefault(follower.self, 0);
        ModelLog sent = world.chance(0.6) ? log : log.prefix(world.random.nextInt(from, log.size() + 1));
        if (follower.log == null || !follower.log.startsWith(sent)) follower.store(sent);
        follower.committed = Math.max(follower.committed, Math.min(committed, sent.size()));
        if (world.loses()) return;
        matched.put(follower.self, sent.size());
        answeredMillis.put(follower.self, world.now());
    }

    private void follow(long newTerm) {
        term = newTerm;
        leader = false;
        staged = List.of();
        timerMillis = world.now();
    }

    private boolean heard() {
        return roster().majority(seat ->
                seat.equals(self) || world.now() - answeredMillis.getOrDefault(seat, -SILENCE_MILLIS) < SILENCE_MILLIS);
    }

    private boolean inNewRoster(Seat seat) {
        return roster().seats().contains(seat);
    }

    private Roster roster() {
        return log == null ? Roster.NONE : log.roster(log.size());
    }

    private Optional<ModelRaft> peer(Seat seat) {
        if (seat.equals(self)) return Optional.of(this);
        return world.reach(self.address(), seat.address())
                .map(machine -> machine.raft)
                .filter(raft -> raft.self.equals(seat) && raft.generation == generation);
    }

    private void store(ModelLog next) {
        log = next;
        disk.accept(next);
    }
}
