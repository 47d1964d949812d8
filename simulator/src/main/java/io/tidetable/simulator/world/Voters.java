package io.tidetable.simulator.world;

import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.core.spi.cluster.VoterCandidates;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Who votes in the {@link ControlGroup}. A voter belongs to a process, so one that restarts must be made a voter anew (R13). */
final class Voters {
    private static final int VOTERS = 5;
    private static final long REJOIN_NANOS = SECOND;
    private static final long REPLACE_NANOS = 3 * SECOND;

    private static final class Voter {
        final Server server;

        @Nullable
        ControlMember holder;

        long heardAt;

        Voter(Server server, long now) {
            this.server = server;
            this.holder = server.member();
            this.heardAt = now;
        }

        boolean filled() {
            return holder != null && holder.alive();
        }
    }

    private final World world;
    private final List<Voter> members = new ArrayList<>();
    private final Set<Server> retired = new HashSet<>();
    private VoterCandidates candidates = VoterCandidates.NONE;

    Voters(World world) {
        this.world = world;
        for (Server server : world.servers.subList(0, VOTERS)) members.add(new Voter(server, 0));
    }

    List<Server> voters() {
        return members.stream().map(voter -> voter.server).toList();
    }

    void nominate(VoterCandidates nodes) {
        candidates = nodes;
    }

    void retire(Server server) {
        retired.add(server);
    }

    boolean hasQuorum(ControlMember member) {
        boolean voting = false;
        int votes = 0;
        for (Voter voter : members) {
            voting |= member.equals(voter.holder);
            if (voter.filled() && reaches(member.server, voter.server)) votes++;
        }
        return voting && member.alive() && member.server.awake() && majority(votes);
    }

    /** What sick machines add to the time until a majority has answered the leader. */
    long sicknessNanos(Server leader) {
        return members.stream()
                .filter(voter -> voter.filled() && reaches(leader, voter.server))
                .mapToLong(voter -> world.network.sicknessNanos(leader, voter.server)
                        + world.network.sicknessNanos(voter.server, leader))
                .sorted()
                .skip(members.size() / 2)
                .findFirst()
                .orElse(0);
    }

    List<ControlMember> electable() {
        return members.stream()
                .flatMap(voter -> Stream.ofNullable(voter.holder))
                .filter(this::hasQuorum)
                .toList();
    }

    /** A leader's work: one change of voters at a time. */
    void tend(Server leader) {
        for (int i = 0; i < members.size(); i++) {
            Voter voter = members.get(i);
            if (reaches(leader, voter.server) && !retired.contains(voter.server)) {
                if (candidates.contains(voter.server.name)) voter.heardAt = world.now();
                ControlMember process = Objects.requireNonNull(voter.server.member());
                if (!voter.filled() && world.now() - process.startedAt >= REJOIN_NANOS) {
                    voter.holder = process;
                    return;
                }
            }
            if (world.now() - voter.heardAt > REPLACE_NANOS && replace(voter, leader, VoterCandidates.ANY_CROWDING))
                return;
        }
        if (members.size() < VOTERS) addAnother(leader, names(), VoterCandidates.ANY_CROWDING);
        else if (members.stream().allMatch(voter -> voter.filled() && voter.heardAt == world.now())) spread(leader);
    }

    private void spread(Server leader) {
        List<String> voters = names();
        candidates
                .surplus(voters, leader.name)
                .ifPresent(surplus -> replace(
                        members.get(voters.indexOf(surplus.name())), leader, candidates.crowding(surplus, voters)));
    }

    private boolean replace(Voter voter, Server leader, int crowd) {
        List<String> others =
                names().stream().filter(name -> !name.equals(voter.server.name)).toList();
        return addAnother(leader, others, crowd) && members.remove(voter);
    }

    List<String> names() {
        return voters().stream().map(voter -> voter.name).toList();
    }

    /** With too few voters, the group forms again, but only once every voter is back or retired. */
    void reformIfLost() {
        if (!lost() || !awaited().isEmpty()) return;
        List<Server> back =
                voters().stream().filter(server -> !retired.contains(server)).toList();
        if (back.isEmpty() || !back.stream().allMatch(server -> reaches(back.getFirst(), server))) return;
        members.clear();
        for (Server server : back) members.add(new Voter(server, world.now()));
    }

    String problem() {
        return lost() ? "the control group has no quorum, and waits for " + awaited() : "";
    }

    /** @param crowd the new voter's crowding by the others must be less than this */
    private boolean addAnother(Server leader, List<String> others, int crowd) {
        Optional<Server> spare = candidates.free(names()).stream()
                .filter(node -> candidates.crowding(node, others) < crowd)
                .sorted(Comparator.comparingInt(node -> candidates.crowding(node, others)))
                .map(node -> world.serverAt(node.address()))
                .filter(server -> !retired.contains(server) && reaches(leader, server))
                .findFirst();
        spare.ifPresent(server -> members.add(new Voter(server, world.now())));
        return spare.isPresent();
    }

    private List<Server> awaited() {
        return voters().stream()
                .filter(server -> !server.awake() && !retired.contains(server))
                .toList();
    }

    private boolean lost() {
        return !majority((int) members.stream().filter(Voter::filled).count());
    }

    private boolean majority(int votes) {
        return votes > members.size() / 2;
    }

    private boolean reaches(Server from, Server to) {
        return to.awake() && world.network.connected(from, to);
    }
}
