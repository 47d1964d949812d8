package io.tidetable.storage.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.storage.Rig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class ClusterIdFileTest {
    private static Rig used(long seed) throws IOException {
        var rig = new Rig(seed);
        rig.storage.journal().append(new byte[] {1}, () -> {});
        rig.put(List.of(rig.chunk(Rig.lineage(0, 1))), () -> {});
        rig.settle();
        return rig;
    }

    private static void assertEmpty(Rig rig) {
        assertThat(rig.storage.journal().recover()).isEmpty();
        assertThat(rig.held(1)).isEmpty();
    }

    @Test
    void aClaimSurvivesAPowerCutAndCannotBeChanged() throws IOException {
        var rig = new Rig(1);
        rig.storage.close();
        rig.disk.cutPower();
        rig.open();
        assertThat(rig.storage.clusterIdFile().cluster()).isEqualTo(Rig.CLUSTER);
        assertThatThrownBy(() -> rig.storage.clusterIdFile().claim(7)).hasMessageContaining("belongs to cluster 42");
    }

    @Test
    void aDamagedMarkOpensAsEmptyAndTheOldFilesStayUntilTheyAreGivenUp() throws IOException {
        var rig = used(2);
        rig.reopenAfter(files -> {
            files.get(ClusterIdFile.FILE)[15] ^= 1;
            files.put("notes.txt", new byte[3]);
        });
        List<byte[]> before = List.copyOf(rig.disk.contents().values());
        assertThat(rig.storage.clusterIdFile().cluster()).isZero();
        assertThat(rig.damage.count(DamageLog.Kind.MARK)).isOne();
        assertEmpty(rig);

        rig.storage.clusterIdFile().claim(Rig.CLUSTER);
        rig.reopenAfter(_ -> {});
        assertEmpty(rig);
        assertThat(rig.disk.contents().values()).containsAll(before);
        assertThat(rig.storage.scrubber().filesSetAside()).isEqualTo(3);

        rig.storage.scrubber().deleteSetAside();
        rig.settle();
        assertThat(rig.disk.list()).containsExactly(ClusterIdFile.FILE, "notes.txt");
    }

    @Test
    void filesThatWereSetAsideAreTakenBackWithTheirMark() throws IOException {
        var rig = used(6);
        byte[] clusterIdFile = rig.disk.contents().get(ClusterIdFile.FILE);
        rig.reopenAfter(files -> files.remove(ClusterIdFile.FILE));
        rig.storage.clusterIdFile().claim(Rig.CLUSTER);
        rig.storage.journal().append(new byte[] {2}, () -> {});
        rig.put(List.of(rig.chunk(Rig.lineage(0, 2))), () -> {});

        rig.reopenAfter(files -> files.put(ClusterIdFile.FILE, clusterIdFile));

        assertThat(rig.storage.journal().recover()).containsExactly(new byte[] {1});
        assertThat(rig.held(1)).containsExactly(Rig.lineage(0, 1));
        assertThat(rig.storage.scrubber().filesSetAside()).isEqualTo(2);
    }

    @Test
    void anotherDisksFilesAreNeverMixedIn() throws IOException {
        var foreign = used(3).disk.contents();
        foreign.remove(ClusterIdFile.FILE);
        var rig = new Rig(4);
        rig.reopenAfter(files -> files.putAll(foreign));
        rig.settle();
        assertThat(rig.disk.contents().values()).containsAll(foreign.values());
        assertEmpty(rig);
    }

    @Test
    void anotherFormatVersionIsAClearError() throws IOException {
        var rig = used(5);
        assertThatThrownBy(() -> rig.reopenAfter(files -> {
                    var clusterIdFile =
                            ByteBuffer.wrap(files.get(ClusterIdFile.FILE)).putInt(8, 2);
                    var crc = new CRC32C();
                    crc.update(files.get(ClusterIdFile.FILE), 0, 28);
                    clusterIdFile.putInt(28, (int) crc.getValue());
                }))
                .hasMessageContaining("format version 2");
    }
}
