package io.tidetable.core.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.cluster.Peer;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first five nodes are the voters. */
class MachinesTest {
    @ParameterizedTest
    @CsvSource({
        "a:1 a:2 a:3 b:1 b:2,         2, one machine has most of the voters,        need 5 machines",
        "a:1 a:2 a:3 b:1 c:1,         3, one machine has most of the voters,        need 5 machines",
        "a:1 a:2 b:1 b:2 c:1,         3, two machines have most of the voters,      need 5 machines",
        "a:1 a:2 b:1 c:1 d:1,         3, two machines have most of the voters,      need 5 machines",
        "a:1 a:2 b:1 c:1 d:1 e:1,     3, two machines have most of the voters,      a domain of its own",
        "a:1 b:1 c:1 d:1 e:1 a:2,     2, two machines have all copies of a partition, a domain of its own",
        "a:1 b:1 c:1 d:1 e:1 a:2 a:3, 1, one machine has all copies of a partition, a domain of its own"
    })
    void nodesThatShareMachinesAreToldWhichLossCostsData(
            String addresses, int fewestCopyHosts, String danger, String cure) {
        assertThat(shortage(addresses, fewestCopyHosts).orElseThrow()).contains(danger, "lose data", cure);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a:1 b:1 c:1 d:1 e:1 a:2",
                "a:1 b:1 c:1 d:1",
                "127.0.0.1:1 127.0.0.1:2 127.0.0.1:3",
                "[::1]:1 [::1]:2 [::1]:3"
            })
    void enoughMachinesALostNodeAndLoopbackAreNoShortage(String addresses) {
        assertThat(shortage(addresses, 3)).isEmpty();
    }

    private static Optional<String> shortage(String addresses, int fewestCopyHosts) {
        List<Peer> nodes = Stream.of(addresses.split(" "))
                .map(address -> new Peer(address, 1, address))
                .toList();
        return Machines.shortage(nodes, nodes.stream().limit(5).map(Peer::name).toList(), fewestCopyHosts);
    }
}
