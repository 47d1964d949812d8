package io.tidetable.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.storage.Journal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class JournalTest {
    /** The history is a list of ids. A record is one id and filler; a snapshot is all ids so far. */
    private static final class History {
        final List<Integer> ids = new ArrayList<>();
        int synced;
        int nextId;

        void act(Rig rig) {
            Journal journal = rig.storage.journal();
            if (journal.wantsSnapshot() || rig.random.nextInt(30) == 0) journal.snapshot(encode(true, ids, rig));
            ids.add(nextId++);
            int count = ids.size();
            journal.append(encode(false, List.of(ids.getLast()), rig), () -> {
                assertThat(count).as("callbacks come in order").isEqualTo(synced + 1);
                synced = count;
            });
            for (int steps = rig.random.nextInt(4); steps > 0; steps--) rig.step();
        }

        static byte[] encode(boolean snapshot, List<Integer> ids, Rig rig) {
            byte[] filler = rig.bytes(rig.random.nextInt(40) == 0 ? 15_000 : 200);
            var record = ByteBuffer.allocate(5 + 4 * ids.size() + filler.length);
            record.put((byte) (snapshot ? 1 : 0)).putInt(ids.size());
            ids.forEach(record::putInt);
            return record.put(filler).array();
        }

        static List<Integer> decode(List<byte[]> records) {
            List<Integer> ids = new ArrayList<>();
            for (int i = 0; i < records.size(); i++) {
                var record = ByteBuffer.wrap(records.get(i));
                if (record.get() == 1) assertThat(i).as("a snapshot's place").isZero();
                for (int count = record.getInt(); count > 0; count--) ids.add(record.getInt());
            }
            return ids;
        }
    }

    @Property(tries = 1500)
    void aCrashAtAnyPointKeepsAllThatWasSyncedAndInventsNothing(@ForAll long seed) throws IOException {
        var rig = new Rig(seed);
        var history = new History();
        for (int life = 0; life < 12; life++) {
            rig.disk.failAfter(rig.random.nextInt(1 << rig.random.nextInt(9)));
            for (int acts = rig.random.nextInt(40); acts > 0; acts--) history.act(rig);
            assertThat(rig.failures).allMatch(IOException.class::isInstance);
            rig.crash();
            rig.open();

            List<Integer> recovered = History.decode(rig.storage.journal().recover());
            assertThat(recovered.size()).isBetween(history.synced, history.ids.size());
            history.ids.subList(recovered.size(), history.ids.size()).clear();
            assertThat(recovered).isEqualTo(history.ids);
            history.synced = recovered.size();
        }
    }

    @Test
    void twoTornWritesOfDifferentLivesDoNotAddUpToARecord() throws IOException {
        aCrashAtAnyPointKeepsAllThatWasSyncedAndInventsNothing(-5122);
    }

    @Property(tries = 1000)
    void damageLeavesAPrefixWithNoHole(@ForAll long seed) throws IOException {
        var rig = new Rig(seed);
        var history = new History();
        for (int acts = 0; acts < 60; acts++) history.act(rig);
        rig.settle();
        rig.storage.close();
        rig.disk.damage();
        rig.open();

        List<Integer> recovered = History.decode(rig.storage.journal().recover());
        assertThat(recovered).isEqualTo(history.ids.subList(0, recovered.size()));
    }

    /** Syncs ten records one by one, behind a snapshot, and opens the journal again with a bit of one of them flipped. */
    private static Rig withFlippedRecord(int flipped) throws IOException {
        var rig = new Rig(3);
        Journal journal = rig.storage.journal();
        journal.append("superseded".getBytes(US_ASCII), () -> {});
        rig.settle();
        for (int i = 0; i < 10; i++) {
            byte[] record = ("record " + i).getBytes(US_ASCII);
            if (i == 0) journal.snapshot(record);
            else journal.append(record, () -> {});
            rig.settle();
        }
        rig.reopenAfter(files -> files.values().forEach(file -> {
            int at = new String(file, ISO_8859_1).indexOf("record " + flipped);
            if (at >= 0) file[at] ^= 1;
        }));
        return rig;
    }

    @Test
    void aJournalThatLacksASyncedRecordDoesNotPassForAShorterOne() throws IOException {
        for (int flipped = 0; flipped < 9; flipped++) {
            Rig rig = withFlippedRecord(flipped);
            assertThat(rig.storage.journal().recover()).isEmpty();
            assertThat(rig.damage.count()).isPositive();

            rig.storage.journal().append(new byte[] {1}, () -> {});
            rig.reopenAfter(files -> {});
            assertThat(rig.storage.journal().recover()).containsExactly(new byte[] {1});
        }
    }

    /** A write that a power cut tore looks the same, and must not cost the records before it. P1 counts this disk as lost. */
    @Test
    void oneWhoseLastRecordIsDamagedKeepsThoseBeforeIt() throws IOException {
        assertThat(withFlippedRecord(9).storage.journal().recover()).hasSize(9);
    }

    @Test
    void appendsThatWaitShareOneSync() throws IOException {
        var rig = new Rig(1);
        var synced = new AtomicInteger();
        for (int i = 0; i < 50; i++) rig.storage.journal().append(new byte[1], synced::incrementAndGet);
        rig.step();
        rig.step();
        assertThat(synced).hasValue(50);
    }

    @Test
    void anOversizeSnapshotIsReplacedThoughNothingIsAppended() throws IOException {
        Journal journal = new Rig(2).storage.journal();
        journal.snapshot(new byte[1_000_000]);
        assertThat(journal.wantsSnapshot()).isTrue();

        journal.snapshot(new byte[10]);
        assertThat(journal.wantsSnapshot()).isFalse();
    }

    @Test
    void oneSnapshotFreesWhatAnOutageHasAppended() throws IOException {
        var rig = new Rig(2);
        rig.storage.journal().append(new byte[1_000_000], () -> {});
        rig.settle();
        rig.storage.journal().snapshot(new byte[] {7});
        rig.settle();
        assertThat(rig.disk.usedBytes()).isLessThan(10_000);

        rig.crash();
        rig.open();
        assertThat(rig.storage.journal().recover()).containsExactly(new byte[] {7});
    }

    @Test
    void filesShrinkAgainAfterALargeSnapshot() throws IOException {
        var rig = new Rig(2);
        for (int bytes : new int[] {1_000_000, 10, 10}) {
            rig.storage.journal().snapshot(new byte[bytes]);
            rig.settle();
        }
        assertThat(rig.disk.usedBytes()).isLessThan(10_000);
    }
}
