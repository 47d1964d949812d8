package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.simulator.job.Ledger;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An account that may not read must not learn a row's integers from whether its adds fit. */
class BlindUpdatesTest extends Script {
    private long requests;

    @Test
    void anAddThatIsLargeEnoughToTestTheRowNeedsTheReadRight() {
        serve();

        for (long amount : List.of(Long.MAX_VALUE - 73, Long.MIN_VALUE, 1L << 48))
            assertThat(add(amount, false))
                    .isInstanceOfSatisfying(
                            Reply.Refused.class,
                            refused -> assertThat(refused.reason()).isEqualTo(Refusal.FORBIDDEN));
        assertThat(add((1L << 48) - 1, false)).isInstanceOf(Reply.Saved.class);
        assertThat(add(1L << 48, true)).isInstanceOf(Reply.Saved.class);
    }

    /** Shows an open bug. The first add stands for thousands of smaller ones, which the account may make itself. */
    @Test
    void expectedToFailASmallAddTellsNothingOfAFieldNearItsLimit() {
        serve();
        add(Long.MAX_VALUE - 73, true);

        Reply verdict = add(74, false);

        assertThatThrownBy(() -> assertThat(verdict).isNotInstanceOf(Reply.Judged.class))
                .isInstanceOf(AssertionError.class);
    }

    private Reply add(long amount, boolean mayRead) {
        var edit = new RowUpdate.Edit(Ledger.COUNT, true, Ledger.varint(Packed.zigzag(amount)));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), false, List.of(edit)));
        List<Reply> replies = new ArrayList<>();
        owner(partition(ACCOUNT))
                .incarnation()
                .node()
                .handle(
                        new Request.Update(0, 0, 7, ++requests, Request.Update.CALLER_KEY, body),
                        new RecordingCaller(replies) {
                            @Override
                            public boolean mayRead(String table) {
                                return mayRead;
                            }
                        });
        within(10, () -> !replies.isEmpty());
        return replies.getFirst();
    }
}
