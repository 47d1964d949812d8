package io.tidetable.core.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MachinesTest {
    @Test
    void nodesThatShareTooFewMachinesAreToldWhatAFailureCosts() {
        assertThat(Machines.shortage(List.of("a:1", "a:2", "a:3", "b:1", "b:2")).orElseThrow())
                .contains("5 nodes", "[a, b]", "lose data");
        assertThat(Machines.shortage(List.of("a:1", "a:2", "b:1", "b:2", "c:1")).orElseThrow())
                .contains("[a, b, c]", "can stop")
                .doesNotContain("lose data");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a:1 a:2 b:1 c:1 d:1 e:1", "a:1 b:1 c:1 d:1", "127.0.0.1:1 127.0.0.1:2", "[::1]:1 [::1]:2"})
    void enoughMachinesALostNodeAndLoopbackAreNoShortage(String addresses) {
        assertThat(Machines.shortage(List.of(addresses.split(" ")))).isEmpty();
    }
}
