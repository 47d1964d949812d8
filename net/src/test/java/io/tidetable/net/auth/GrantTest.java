package io.tidetable.net.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrantTest {
    private final Account team = account("read:job=a,update:table=t,read:output=o");

    @Test
    void aLimitedRightHoldsOnlyWhereItSays() {
        assertThat(team.rights()).isEmpty();
        assertThat(team.inJob("a").rights()).containsExactly(Right.READ);
        assertThat(team.inJob("t").rights()).isEmpty();
        assertThat(Stream.of("a", "t", "o", "output:o")
                        .filter(table -> team.inJob("b").mayOn(Right.READ, table)))
                .containsExactly("output:o");
        assertThat(team.inJob("b").mayOn(Right.UPDATE, "t")).isTrue();
    }

    @Test
    void aFaultyFileCanOnlyNarrowRights() {
        assertThat(team.narrowedTo(account("read,ingest,update:table=u")))
                .isEqualTo(account("read:job=a,read:output=o"));
        assertThat(account("read").narrowedTo(team)).isEqualTo(account("read:job=a,read:output=o"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "admin:job=a",
                "read:videos",
                "read:table=",
                "update:output=o",
                "read:table=dead_letters",
                "write:job=a"
            })
    void refuses(String text) {
        assertThatThrownBy(() -> Grant.parse(text)).isInstanceOf(IllegalArgumentException.class);
    }

    private static Account account(String rights) {
        return Account.of("team", Stream.of(rights.split(",")).map(Grant::parse).toList());
    }
}
