package io.tidetable.consensus.voters;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.cluster.VoterCandidates;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the real voter protocol puts the voters of nine machines. */
final class VoterSpreadTest {
    private World world;
    private IntFunction<String> zones = index -> "zone" + index % 3;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void noZoneEverGetsAMajorityWhileMachinesRebootInTurn(long seed) {
        start(seed);
        for (int round = 0; round < 2; round++) {
            for (ModelMachine machine : world.machines) {
                machine.crash();
                runSpread(10_000);
                assertThat(voters()).doesNotContain(machine);
                world.start(machine);
                runSpread(5_000);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void aZoneThatReturnsGetsVotersAgain(long seed) {
        start(seed);
        List<ModelMachine> zone = world.machines.stream()
                .filter(machine -> zoneOf(machine).equals("zone0"))
                .toList();
        zone.forEach(ModelMachine::crash);
        run(15_000);
        assertThat(votersByZone()).containsExactly(2L, 3L);

        zone.forEach(world::start);
        run(10_000);

        assertThat(votersByZone()).containsExactly(1L, 2L, 2L);
    }

    @Test
    void seedsOfOneZoneAreSpreadAndThenNoVoteMoves() {
        zones = index -> index < 5 ? "seeds" : "zone" + index % 2;
        start(1);
        run(15_000);
        List<ModelMachine> spread = voters();
        assertThat(votersByZone()).containsExactly(1L, 2L, 2L);

        for (int second = 0; second < 30; second++) {
            run(1000);
            assertThat(voters()).isEqualTo(spread);
        }
    }

    /** Five hosts have two nodes each, and lie in zones of two, two and one. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void theVotersOfAZoneGoToDifferentHostsAndThenNoVoteMoves(long seed) {
        zones = index -> "zone" + index / 2 % 3;
        world = new World(seed, 10, index -> "host" + index / 2 + ":" + index);
        world.machines.forEach(world::start);
        run(10_000);
        run(20_000);
        List<ModelMachine> spread = voters();

        assertThat(spread)
                .hasSize(5)
                .map(voter -> voter.address.split(":", -1)[0])
                .doesNotHaveDuplicates();
        for (int second = 0; second < 30; second++) {
            run(1000);
            assertThat(voters()).isEqualTo(spread);
        }
    }

    @Test
    void aDeadVoterIsReplacedFromACrowdedZoneIfNoOtherAnswers() {
        start(1);
        ModelMachine alone = world.machines.get(2);
        for (int spare : new int[] {5, 8}) world.machines.get(spare).diskFails = true;
        for (int index : new int[] {2, 5, 8}) world.machines.get(index).crash();
        world.start(world.machines.get(5));
        world.start(world.machines.get(8));

        run(15_000);

        assertThat(voters()).hasSize(5).doesNotContain(alone);
    }

    private void start(long seed) {
        world = new World(seed, 9);
        world.machines.forEach(world::start);
        run(10_000);
    }

    private void runSpread(long millis) {
        for (long ran = 0; ran < millis; ran += 100) {
            run(100);
            assertThat(votersByZone()).allMatch(count -> count < VoterSet.MAJORITY);
        }
    }

    /** The running machines are the candidates, as the controller would say. */
    private void run(long millis) {
        List<ModelMachine> running = world.machines.stream()
                .filter(machine -> machine.keeper != null)
                .toList();
        var candidates = new VoterCandidates(running.stream()
                .map(machine -> new VoterCandidates.Candidate(machine.name, machine.address, zoneOf(machine)))
                .toList());
        running.forEach(machine -> machine.keeper.candidates(candidates));
        world.run(millis);
    }

    private List<Long> votersByZone() {
        return voters().stream().collect(Collectors.groupingBy(this::zoneOf, Collectors.counting())).values().stream()
                .sorted()
                .toList();
    }

    /** None while there is no leader. */
    private List<ModelMachine> voters() {
        return world.machines.stream()
                .filter(machine -> machine.keeper != null && machine.standing().leading())
                .limit(1)
                .flatMap(leader -> world.machines.stream()
                        .filter(machine ->
                                leader.standing().applied().voterSet().names(machine.name)))
                .toList();
    }

    private String zoneOf(ModelMachine machine) {
        return zones.apply(world.machines.indexOf(machine));
    }
}
