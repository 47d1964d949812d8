package io.tidetable.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.consensus.Lines;
import io.tidetable.core.spi.cluster.ControlLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The listener's executor lags behind the log, so its proposals can be out of date. */
final class LeadershipTest implements ControlLog.Listener {
    private final Leadership leadership = new Leadership();
    private final Queue<Runnable> executor = new ArrayDeque<>();
    private final List<String> heard = new ArrayList<>();
    private final List<Long> proposedInTerms = new ArrayList<>();

    @BeforeEach
    void listen() {
        leadership.listen(this, executor::add);
    }

    @Test
    void aProposalFromAnEndedSessionIsDropped() {
        begin(1);
        drain();
        leadership.end();
        begin(2);
        leadership.propose(new byte[0]);
        drain();
        leadership.propose(new byte[0]);

        assertThat(heard).containsExactly("leading", "following", "leading");
        assertThat(proposedInTerms).containsExactly(2L);
    }

    @Test
    void aLaterLeadersRecordEndsTheSession() {
        begin(1);
        leadership.committed(1, new byte[0]);
        leadership.committed(2, new byte[0]);
        drain();
        assertThat(heard).containsExactly("leading", "committed", "following");
    }

    @Test
    void aFollowersProposalIsAnswered() {
        leadership.propose(new byte[0]);
        drain();
        assertThat(heard).containsExactly("following");
    }

    private void begin(long term) {
        leadership.begin(
                new Leadership.Session(
                        term, (session, record) -> proposedInTerms.add(session.term), _ -> OptionalLong.empty()),
                new Lines());
    }

    private void drain() {
        while (!executor.isEmpty()) executor.remove().run();
    }

    @Override
    public void leading(ControlLog.Machine copy) {
        heard.add("leading");
    }

    @Override
    public void committed(byte[] record) {
        heard.add("committed");
    }

    @Override
    public void following() {
        heard.add("following");
    }
}
