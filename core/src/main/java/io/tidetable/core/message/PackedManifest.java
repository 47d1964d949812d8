package io.tidetable.core.message;

import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.PackedReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A manifest as it is sent to owners. The owners do not change within a routing version, so most readers can go by number.
 *
 * <pre>
 * attempt: its reader's place among the owners + 1, or 0 and the incarnation | its number
 * </pre>
 */
final class PackedManifest {
    private PackedManifest() {}

    static byte[] pack(List<ToExecutor.AttemptId> manifest, List<Peer> owners) {
        Map<Long, Integer> places = new HashMap<>();
        for (int place = 0; place < owners.size(); place++)
            places.put(owners.get(place).incarnation(), place);
        Varints out = new Varints();
        for (ToExecutor.AttemptId id : manifest) {
            int place = places.getOrDefault(id.reader(), -1);
            out.add(place + 1L);
            if (place < 0) out.add(id.reader());
            out.add(id.attempt());
        }
        return out.toBytes();
    }

    static List<ToExecutor.AttemptId> unpack(byte[] bytes, List<Peer> owners) {
        List<ToExecutor.AttemptId> manifest = new ArrayList<>();
        for (PackedReader in = new PackedReader(bytes, 0, bytes.length); in.hasMore(); ) {
            int place = (int) in.varint() - 1;
            long reader = place < 0 ? in.varint() : owners.get(place).incarnation();
            manifest.add(new ToExecutor.AttemptId(reader, in.varint()));
        }
        return manifest;
    }
}
