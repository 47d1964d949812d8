import io.tidetable.core.idempotency.*;
import io.tidetable.core.message.LogEntry;
import io.tidetable.core.metadata.UncountedEpochs;
import io.tidetable.engine.memory.NativeBlocks;
import io.tidetable.wire.*;
import java.util.*;

/** KeyTiming PARTITIONS KEYS_AN_EPOCH EPOCHS FINGERPRINT_MIB: times an owner's work for each new key, on one thread. */
public class KeyTiming {
    public static void main(String[] a) {
        int partitions = Integer.parseInt(a[0]), perEpoch = Integer.parseInt(a[1]), epochs = Integer.parseInt(a[2]);
        long most = Long.parseLong(a[3]) << 20;
        var answers = new NativeBlocks();
        var prints = new NativeBlocks();
        var tables = new IdempotencyTable[partitions];
        Arrays.setAll(tables, _ -> new IdempotencyTable(500_000_000, answers, prints));
        var all = Arrays.stream(tables).map(IdempotencyTable::fingerprints).toList();
        var catalog = new Catalog(1, List.of(new Catalog.Table(Catalog.DEAD_LETTERS, List.of(), 0), new Catalog.Table("videos", List.of(), 0)), List.of());
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(1, new byte[] {'v'}, false, List.of(new RowUpdate.Edit(0, false, new byte[1]))));
        var random = new SplittableRandom(1);
        var clock = java.lang.management.ManagementFactory.getThreadMXBean();
        long find = 0, add = 0, age = 0, worst = 0, found = 0;
        int step = epochs / 8;
        for (long epoch = 1; epoch <= epochs; epoch++) {
            long millis = 1_800_000_000_000L + 500 * epoch;
            long[] ids = random.longs(2L * perEpoch).toArray();
            int[] homes = random.ints(perEpoch, 0, partitions).toArray();
            List<List<LogEntry>> entries = new ArrayList<>();
            for (int p = 0; p < partitions; p++) entries.add(new ArrayList<>());
            for (int i = 0; i < perEpoch; i++)
                entries.get(homes[i]).add(new LogEntry(0, i, epoch, ids[2 * i], ids[2 * i + 1], epoch + 1400, "", body, LogEntry.IdKind.CALLERS_KEY));
            var applied = entries.stream().map(some -> IdempotencyTable.Applied.of(some, millis, catalog)).toList();
            long t0 = clock.getCurrentThreadCpuTime();
            for (int i = 0; i < perEpoch; i++) {
                var table = tables[homes[i]];
                long high = ids[2 * i], low = ids[2 * i + 1];
                found += table.load(Fingerprints.of(high, low)) + table.loadAnswer(Fingerprints.of(high, ~low));
                if (table.findKey(high, low) != null || table.findKey(high, ~low) != null || table.fingerprints().contains(Fingerprints.of(high, low))) found++;
            }
            long t1 = clock.getCurrentThreadCpuTime();
            for (int p = 0; p < partitions; p++) tables[p].add(applied.get(p));
            long t2 = clock.getCurrentThreadCpuTime();
            for (var table : tables) table.expire(epoch, millis, UncountedEpochs.NONE);
            if (FingerprintBudget.isExceeded(prints.usedBytes(), most)) FingerprintBudget.enforce(all, prints.usedBytes(), most, millis);
            long t3 = clock.getCurrentThreadCpuTime();
            find += t1 - t0; add += t2 - t1; age += t3 - t2;
            worst = Math.max(worst, Math.max(t2 - t1, t3 - t2));
            if (epoch % step != 0) continue;
            long keys = (long) step * perEpoch;
            System.out.printf("%5.1f M keys: find %5d ns, add %4d, age %4d; longest epoch %5.1f ms; answers %4d MB, fingerprints %4d MB%n",
                    epoch * perEpoch / 1e6, find / keys, add / keys, age / keys, worst / 1e6, answers.usedBytes() >> 20, prints.usedBytes() >> 20);
            find = add = age = worst = 0;
        }
        if (found == 42) System.out.println();
    }
}
