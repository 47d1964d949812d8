package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A client whose map is from before a deploy or a restore, or from a node that is cut off. */
class OldMapTest {
    private static final RowKey ROW = FakeCluster.keyIn(1);

    private final FakeCluster cluster = new FakeCluster();

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void anUpdateIsNotDatedByANodeThatIsCutOff() throws InterruptedException {
        cluster.cutOff.add(0);
        cluster.epoch.set(500);

        var unused = cluster.connect().session().updateAsync(Update.of(ROW).add("count", 1));

        assertThat(cluster.next().update().born()).isEqualTo(500);
    }

    @Test
    void withoutAQuorumAClientConnectsButCallsNothingInvalid() {
        cluster.cutOff.addAll(List.of(0, 1, 2));
        Session session = cluster.connect().session().withTimeout(Duration.ofMillis(300));

        assertThatThrownBy(() -> session.get(RowKey.of("deployed-since", "k")))
                .isInstanceOfSatisfying(
                        RefusedException.class, e -> assertThat(e.reason()).isEqualTo(Refusal.UNAVAILABLE));
    }

    @Test
    void aValueThatOnlyTheNewSchemaTakesIsSaved() {
        Tidetable client = cluster.connect();
        List<Catalog.Field> wider = new ArrayList<>(FakeCluster.ROW_FIELDS);
        wider.set(3, FakeCluster.field("name", FieldType.STRING, 64));
        cluster.catalog = FakeCluster.catalog(2, wider);
        cluster.script = got -> got.reply(id -> new Reply.Saved(id, 11, 1, 0));

        assertThat(client.session()
                        .update(Update.of(ROW).set("name", "more than eight bytes"))
                        .stamp())
                .isEqualTo(11);
    }

    @Test
    void aReadThatWasSentBeforeTheClientLearntOfARestoreIsSentAgain() throws InterruptedException {
        Tidetable client = cluster.connect();
        restore();
        var read = client.session().getAsync(ROW);
        FakeCluster.Got early = cluster.next();
        client.refresh().join();
        cluster.script = got -> got.reply(id -> new Reply.Row(id, 10, false, 2, true, new byte[0]));

        early.reply(id -> new Reply.Row(id, 10, false, 2, false, new byte[0]));

        assertThat(read.join().row()).isNotNull();
    }

    @Test
    void theFirstListingAfterARestoreIsOfTheRestoredTable() {
        Tidetable client = cluster.connect();
        restore();
        Set<Integer> scanned = ConcurrentHashMap.newKeySet();
        cluster.script = got -> {
            if (got.request() instanceof Request.Query scan) {
                scanned.add(scan.rows().table());
                got.reply(id -> new Reply.Parts(id, List.of(new Reply.Part(new byte[0], Reply.Part.END)), false));
            } else
                got.reply(id -> got.request() instanceof Request.Pin ? new Reply.Done(id) : new Reply.AtEpoch(id, 10));
        };

        client.list("t", entry -> true, 10, Listing.NO_CURSOR);

        assertThat(scanned).containsExactly(2);
    }

    @Test
    void aConnectionSaysWhichClusterItIsMeantFor() {
        cluster.connect().refresh().join();

        assertThat(cluster.meantFor).containsExactly(FakeCluster.ID);
    }

    /** Table "t" goes from number 1 to number 2. */
    private void restore() {
        List<Catalog.Table> own = cluster.catalog.tables();
        var replaced = new Catalog.Table(Catalog.REPLACED_PREFIX + "1:t", FakeCluster.ROW_FIELDS, 0);
        cluster.catalog = new Catalog(2, List.of(own.get(0), replaced, own.get(1)), List.of());
    }
}
