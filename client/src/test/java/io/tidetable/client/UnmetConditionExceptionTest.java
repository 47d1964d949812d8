package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.RowUpdate.Edit;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnmetConditionExceptionTest {
    private final Edit condition = Edit.condition(0, new byte[1]);
    private final Edit set = new Edit(1, false, new byte[1]);
    private final Edit add = new Edit(2, true, new byte[1]);

    @Test
    void namesOnlyTheCausesThatTheUpdateCanHave() {
        assertThat(unmet(condition, set)).hasMessageContaining("a condition").hasMessageNotContaining("a sum");
        assertThat(unmet(set, add)).hasMessageContaining("a sum").hasMessageNotContaining("a condition");
        assertThat(unmet(condition, add)).hasMessageContainingAll("a condition", "a sum");
    }

    private static UnmetConditionException unmet(Edit... edits) {
        return new UnmetConditionException(1, new RowUpdate(0, new byte[1], false, List.of(edits)));
    }
}
