package io.tidetable.simulator.world;

import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.core.port.VoterCandidates;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Who votes in the {@link ControlGroup}. A seat belongs to a process, so one that restarts must be seated anew (R13). */
final class Seats {
    private static final int SEATS = 5;
    private static final long REJOIN_NANOS = SECOND;
    private static final long REPLACE_NANOS = 3 * SECOND;

    private static final class Seat {
        final Server server;

        @Nullable
        ControlMember holder;

        long heardAt;

        Seat(Server server, long now) {
            this.server = server;
            this.holder = server.member();
            this.heardAt = now;
        }

        boolean filled() {
            return holder != null && holder.alive();
        }
    }

    private final World world;
    private final List<Seat> seats = new ArrayList<>();
    private final Set<Server> retired = new HashSet<>();
    private VoterCandidates candidates = VoterCandidates.NONE;

    Seats(World world) {
        this.world = world;
        for (Server server : world.servers.subList(0, SEATS)) seats.add(new Seat(server, 0));
    }

    List<Server> voters() {
        return seats.stream().map(seat -> seat.server).toList();
    }

    void nominate(VoterCandidates nodes) {
        candidates = nodes;
    }

    void retire(Server server) {
        retired.add(server);
    }

    boolean hasQuorum(ControlMember member) {
        boolean seated = false;
        int votes = 0;
        for (Seat seat : seats) {
            seated |= member.equals(seat.holder);
            if (seat.filled() && reaches(member.server, seat.server)) votes++;
        }
        return seated && member.alive() && member.server.awake() && majority(votes);
    }

    List<ControlMember> electable() {
        return seats.stream()
                .flatMap(seat -> Stream.ofNullable(seat.holder))
                .filter(this::hasQuorum)
                .toList();
    }

    /** A leader's work: one change of seats at a time. */
    void tend(Server leader) {
        for (int i = 0; i < seats.size(); i++) {
            Seat seat = seats.get(i);
            if (reaches(leader, seat.server) && !retired.contains(seat.server)) {
                if (candidates.contains(seat.server.name)) seat.heardAt = world.now();
                ControlMember process = Objects.requireNonNull(seat.server.member());
                if (!seat.filled() && world.now() - process.startedAt >= REJOIN_NANOS) {
                    seat.holder = process;
                    return;
                }
            }
            if (world.now() - seat.heardAt > REPLACE_NANOS && replace(seat, leader, SEATS)) return;
        }
        if (seats.size() < SEATS) seatAnother(leader, names(), SEATS);
        else if (seats.stream().allMatch(seat -> seat.filled() && seat.heardAt == world.now())) spread(leader);
    }

    private void spread(Server leader) {
        List<String> voters = names();
        candidates
                .surplus(voters, leader.name)
                .ifPresent(surplus -> replace(
                        seats.get(voters.indexOf(surplus.name())), leader, candidates.neighbours(surplus, voters)));
    }

    private boolean replace(Seat seat, Server leader, int crowd) {
        List<String> others =
                names().stream().filter(name -> !name.equals(seat.server.name)).toList();
        return seatAnother(leader, others, crowd) && seats.remove(seat);
    }

    List<String> names() {
        return voters().stream().map(voter -> voter.name).toList();
    }

    /** With too few seats filled, the group forms again, but only once every voter is back or retired. */
    void reformIfLost() {
        if (!lost() || !awaited().isEmpty()) return;
        List<Server> back =
                voters().stream().filter(server -> !retired.contains(server)).toList();
        if (back.isEmpty() || !back.stream().allMatch(server -> reaches(back.getFirst(), server))) return;
        seats.clear();
        for (Server server : back) seats.add(new Seat(server, world.now()));
    }

    String problem() {
        return lost() ? "the control group has no quorum, and waits for " + awaited() : "";
    }

    /** @param crowd the new voter's failure domain must have fewer of the others than this */
    private boolean seatAnother(Server leader, List<String> others, int crowd) {
        Optional<Server> spare = candidates.free(names()).stream()
                .filter(node -> candidates.neighbours(node, others) < crowd)
                .sorted(Comparator.comparingInt(node -> candidates.neighbours(node, others)))
                .map(node -> world.serverAt(node.address()))
                .filter(server -> !retired.contains(server) && reaches(leader, server))
                .findFirst();
        spare.ifPresent(server -> seats.add(new Seat(server, world.now())));
        return spare.isPresent();
    }

    private List<Server> awaited() {
        return voters().stream()
                .filter(server -> !server.awake() && !retired.contains(server))
                .toList();
    }

    private boolean lost() {
        return !majority((int) seats.stream().filter(Seat::filled).count());
    }

    private boolean majority(int votes) {
        return votes > seats.size() / 2;
    }

    private boolean reaches(Server from, Server to) {
        return to.awake() && world.network.connected(from, to);
    }
}
