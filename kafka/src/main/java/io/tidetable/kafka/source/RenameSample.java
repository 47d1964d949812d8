package io.tidetable.kafka.source;

import io.tidetable.kafka.common.RecordShape;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.wire.catalog.Rename;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Finds a dropped field that a topic's producers go on sending, at times with an added field and at times without it. Either the two
 * are unrelated, or a rename is unfinished. The records and the deploys are the same in both cases, so only the operator can tell
 * whether those without the added field are sound.
 */
final class RenameSample implements RecordDecoder.Watch {
    private final SourceSettings source;
    private final List<Pair> pairs;

    private static final class Pair {
        final Rename rename;
        final Set<Integer> partitionsWithBoth = new HashSet<>();
        final boolean successorIsNew;
        boolean oldCameAlone;
        boolean oldAloneGoesOn;
        boolean newCameAlone;

        Pair(Rename rename, boolean successorIsNew) {
            this.rename = rename;
            this.successorIsNew = successorIsNew;
        }

        /**
         * Once the new name has come alone, producers are moving to it as in a rename, which must not be held up. Neither must one whose
         * producers have stopped, but it begins with a job that reads the new name.
         */
        boolean isDoubtful() {
            return !newCameAlone
                    && (oldAloneGoesOn || (successorIsNew && oldCameAlone && partitionsWithBoth.isEmpty()));
        }
    }

    private RenameSample(SourceSettings source, List<SourceSettings> running) {
        this.source = source;
        pairs = source.newRenames(running).stream()
                .map(rename -> new Pair(rename, source.addsField(rename.successor(), running)))
                .toList();
    }

    /**
     * Why the deploy must be refused, if it must.
     *
     * @param records in the order of their offsets
     */
    static Optional<String> judge(
            SourceSettings source, List<SourceSettings> running, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
        var sample = new RenameSample(source, running);
        if (sample.pairs.isEmpty()) return Optional.empty();
        var decoder = new RecordDecoder(source.format(), new FieldCensus(source.format()));
        for (var record : records) {
            decoder.add(record, sample);
            decoder.clear();
        }
        return sample.objection();
    }

    @Override
    public void see(ConsumerRecord<?, ?> record, RecordShape shape) {
        for (Pair pair : pairs) {
            boolean hasOld = shape.hasDropped(source.nameOf(pair.rename.dropped()));
            boolean hasNew = !shape.lacking().get(pair.rename.successor());
            pair.oldCameAlone |= hasOld && !hasNew;
            if (hasOld && hasNew) pair.partitionsWithBoth.add(record.partition());
            else if (hasOld) pair.oldAloneGoesOn |= pair.partitionsWithBoth.contains(record.partition());
            else if (hasNew) pair.newCameAlone = true;
        }
    }

    private Optional<String> objection() {
        List<Rename> doubtful =
                pairs.stream().filter(Pair::isDoubtful).map(pair -> pair.rename).toList();
        if (doubtful.isEmpty()) return Optional.empty();
        return Optional.of(
                ("some of the newest records of topic %s have the dropped field '%s' and lack '%s', so they would become"
                                + " dead letters. If that field was renamed, first move its producers to the new name. %s")
                        .formatted(
                                source.topic(),
                                source.nameOf(doubtful.getFirst().dropped()),
                                source.nameOf(doubtful.getFirst().successor()),
                                source.missing().unrelatedAdvice(doubtful)));
    }
}
