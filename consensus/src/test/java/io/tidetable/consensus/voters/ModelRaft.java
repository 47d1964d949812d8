package io.tidetable.consensus.voters;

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

    final Voter self;
    private final World world;
    private final long quorumId;
    private final Consumer<ModelLog> disk;
    private final Map<Voter, Integer> matched = new HashMap<>();
    private final Map<Voter, Long> answeredMillis = new HashMap<>();
    private ModelLog log;
    private long term;
    private int committed;
    private boolean leader;
    private long ledMillis = -SILENCE_MILLIS;
    private long timerMillis;
    private List<Voter> staged = List.of();
    private long stagedMillis;

    /** @param log null for a voter that the leader will fill */
    ModelRaft(World world, Voter self, View group, ModelLog log, Consumer<ModelLog> disk) {
        this.world = world;
        this.self = self;
        this.quorumId = group.quorumId();
        this.log = log;
        this.disk = disk;
        this.timerMillis = world.now();
    }

    VoterHost.Standing standing() {
        boolean leading =
                leader && committed > 0 && log.entries().get(committed - 1).term() == term && heard();
        return new VoterHost.Standing(
                true,
                leading,
                leading || world.now() - ledMillis < SILENCE_MILLIS,
                voterSet(),
                log == null ? View.NONE : log.stableWithin(committed),
                !staged.isEmpty());
    }

    void reconfigure(List<Voter> voters) {
        if (!leader || !voterSet().stable() || !voterSet().equals(log.voterSet(committed))) return;
        staged = voters;
        stagedMillis = world.now();
    }

    void resign() {
        leader = false;
        staged = List.of();
        timerMillis = world.now() + ELECTION_MILLIS;
    }

    void step() {
        if (leader) lead();
        else if (world.now() - timerMillis > ELECTION_MILLIS && inNewVoterSet(self) && world.chance(0.3)) campaign();
    }

    private void campaign() {
        List<ModelRaft> voters = voterSet().all().stream()
                .flatMap(member -> peer(member).stream())
                .filter(voter -> voter.self.equals(self) || voter.grants(this))
                .toList();
        if (!voterSet().majority(member -> voters.stream().anyMatch(voter -> voter.self.equals(member)))) return;
        long next = 1 + voters.stream().mapToLong(voter -> voter.term).max().orElseThrow();
        voters.forEach(voter -> voter.follow(next));
        leader = true;
        matched.clear();
        voters.forEach(voter -> answeredMillis.put(voter.self, world.now()));
        store(log.append(new ModelLog.Entry(term, 0, voterSet())));
    }

    private boolean grants(ModelRaft candidate) {
        return !leader
                && world.now() - ledMillis >= ELECTION_MILLIS
                && inNewVoterSet(candidate.self)
                && !log.end().newerThan(candidate.log.end());
    }

    private void lead() {
        while (world.chance(0.25)) store(log.append(new ModelLog.Entry(term, world.random.nextLong(), VoterSet.NONE)));
        Stream.concat(voterSet().all().stream(), staged.stream())
                .distinct()
                .filter(member -> !member.equals(self))
                .forEach(member -> peer(member).ifPresent(this::replicate));
        if (!leader || !heard()) {
            resign();
            return;
        }
        matched.put(self, log.size());
        for (int count = log.size();
                count > committed && log.entries().get(count - 1).term() == term;
                count--) {
            int wanted = count;
            if (voterSet().majority(member -> matched.getOrDefault(member, 0) >= wanted)) {
                committed = count;
                world.committed(log.prefix(count).records());
            }
        }
        changeConfiguration();
    }

    private void changeConfiguration() {
        if (!voterSet().stable() && log.voterSet(committed).equals(voterSet()))
            configure(VoterSet.of(voterSet().voters()));
        if (staged.isEmpty()) return;
        if (staged.stream()
                .allMatch(member -> voterSet().has(member.id()) || matched.getOrDefault(member, -1) >= committed))
            configure(new VoterSet(staged, voterSet().voters()));
        else if (world.now() - stagedMillis > STAGING_MILLIS) staged = List.of();
    }

    private void configure(VoterSet voterSet) {
        staged = List.of();
        store(log.append(new ModelLog.Entry(term, 0, voterSet)));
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
        return voterSet()
                .majority(member -> member.equals(self)
                        || world.now() - answeredMillis.getOrDefault(member, -SILENCE_MILLIS) < SILENCE_MILLIS);
    }

    private boolean inNewVoterSet(Voter member) {
        return voterSet().voters().contains(member);
    }

    private VoterSet voterSet() {
        return log == null ? VoterSet.NONE : log.voterSet(log.size());
    }

    private Optional<ModelRaft> peer(Voter member) {
        if (member.equals(self)) return Optional.of(this);
        return world.reach(self.address(), member.address())
                .map(machine -> machine.raft)
                .filter(raft -> raft.self.equals(member) && raft.quorumId == quorumId);
    }

    private void store(ModelLog next) {
        log = next;
        disk.accept(next);
    }
}
