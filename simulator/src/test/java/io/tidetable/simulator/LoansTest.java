package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToHotRowCache;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Projection;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.frame.ReadFrames;
import io.tidetable.wire.frame.RowFrames;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoansTest extends Script {
    private int borrowed;

    @BeforeEach
    void writeTheRow() {
        serve();
        commit(0);
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToHotRowCache.Borrow) borrowed++;
            }
        });
    }

    @Test
    void aRowIsBorrowedOnceForEachEpochAndEqualsTheOwners() {
        for (int round = 1; round <= 3; round++) {
            long epoch = commit(round);
            List<List<Reply>> together = Stream.generate(() -> ask(borrower(), copyAt(epoch)))
                    .limit(10)
                    .toList();
            Reply later = answer(borrower(), copyAt(epoch));
            Reply cached = ask(borrower(), copyAt(epoch)).getFirst();

            assertThat(Stream.concat(together.stream().map(List::getFirst), Stream.of(later, cached)))
                    .allSatisfy(
                            copy -> assertThat(copy).usingRecursiveComparison().isEqualTo(read(ACCOUNT, epoch)));
            assertThat(borrowed).isEqualTo(round);
        }
    }

    @Test
    void everyCopyGivesOnlyTheChosenFieldsAlsoAfterAWait() {
        List<Catalog.Field> fields =
                state.job().catalog().tables().get(ACCOUNT.table()).fields();
        Server owner = owner(partition(ACCOUNT));
        for (int round = 1; round <= 3; round++) {
            var chosen = new Projection(new byte[] {(byte) round});
            var early = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), state.committed() + 1, false, 5000)
                    .of(chosen);
            List<List<Reply>> waited =
                    List.of(ask(owner, early), ask(owner, early.showing(ReadOptions.Updates.OWN, "ann")));
            long epoch = commit(round);
            Reply lent = answer(borrower(), early.from(ReadOptions.Copy.BORROWED));
            Reply cached = answer(borrower(), early.from(ReadOptions.Copy.BORROWED));

            byte[] whole = ((Reply.Row) answer(borrower(), copyAt(epoch))).row();
            assertThat(List.of(waited.getFirst().getFirst(), waited.getLast().getFirst(), lent, cached))
                    .allSatisfy(reply -> assertThat(((Reply.Row) reply).row())
                            .isEqualTo(chosen.apply(fields, whole))
                            .isNotEqualTo(whole));
        }
    }

    @Test
    void aBatchAnswersBorrowedAndOwnRowsInTheOrderOfItsReads() {
        long epoch = ((Reply.Row) answer(borrower(), copyAt(0))).epoch();
        Ledger.Key own = Stream.iterate(0, i -> i + 1)
                .map(i -> new Ledger.Key(Ledger.ACCOUNTS, "k" + i))
                .filter(key -> owner(partition(key)).equals(borrower()))
                .findFirst()
                .orElseThrow();
        List<Ledger.Key> keys = List.of(ACCOUNT, own, ACCOUNT, own, ACCOUNT);
        var frames = new ReadFrames();
        for (Ledger.Key key : keys) {
            byte[] frame =
                    Request.CODEC.encode(new Request.Read(0, state.cluster(), key.table(), key.bytes(), 0, false, 0)
                            .from(ReadOptions.Copy.BORROWED));
            assertThat(frames.add(Unpooled.wrappedBuffer(frame), 0, frame.length))
                    .isTrue();
        }
        var batch = new Lookups(frames, new RowFrames());

        Objects.requireNonNull(borrower().incarnation()).node().read(batch);

        for (int i = 0; i < keys.size(); i++) {
            int start = (i == 0 ? 0 : batch.replyEnd(i - 1)) + Integer.BYTES;
            assertThat(Arrays.copyOfRange(batch.replies.bytes(), start, batch.replyEnd(i)))
                    .isEqualTo(Reply.CODEC.encode(read(keys.get(i), epoch)));
        }
    }

    @Test
    void aSessionThatIsAheadOfTheBorrowerGetsNoOlderCopy() {
        long epoch = state.committed();
        answer(borrower(), copyAt(0));
        List<Reply> ahead = ask(borrower(), copyAt(epoch + 1));
        assertThat(ahead).isEmpty();

        commit(1);

        assertThat(((Reply.Row) ahead.getFirst()).epoch()).isGreaterThan(epoch);
    }

    @Test
    void aBorrowerThatHearsNothingFromTheOwnerSendsTheReaderThere() {
        owner(partition(ACCOUNT)).handicaps.trafficClassDelayNanos[TrafficClass.PROMPT.ordinal()] = 10 * SECOND;

        assertThat(((Reply.Refused) answer(borrower(), copyAt(0))).reason()).isEqualTo(Refusal.NOT_OWNER);
    }

    @Test
    void aBorrowerThatIsCutOffFromTheControllerMarksItsCopiesStale() {
        Server borrower = borrower();
        world.network.cut(leader(), borrower);
        world.timeline.runFor(11 * SECOND / 10);

        assertThat(((Reply.Row) answer(borrower, copyAt(0))).stale()).isTrue();
    }

    private long commit(long offset) {
        long epoch = ((Reply.Committed) answer(leader(), move(offset))).epoch();
        world.timeline.runFor(SECOND / 20);
        return epoch;
    }

    private Server borrower() {
        return world.servers.stream()
                .filter(server -> !server.equals(leader()) && !server.equals(owner(partition(ACCOUNT))))
                .findFirst()
                .orElseThrow();
    }

    private static Request copyAt(long leastEpoch) {
        return new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), leastEpoch, false, 1000)
                .from(ReadOptions.Copy.BORROWED);
    }
}
