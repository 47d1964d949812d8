package io.tidetable.core.controller;

import io.tidetable.core.message.ToController;
import io.tidetable.core.port.EpochRun;
import io.tidetable.core.state.StreamId;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** The streams that some member knows to have a backlog. Event time must not take their silence for their end. */
record BehindStreams(SortedSet<StreamId> streams) {
    static BehindStreams of(Collection<ToController.Report> reports) {
        SortedSet<StreamId> streams = new TreeSet<>();
        reports.forEach(report -> streams.addAll(report.input().behind()));
        return new BehindStreams(streams);
    }

    List<EpochRun.StreamHash> holds() {
        return streams.stream()
                .map(stream -> EpochRun.StreamHash.of(stream.source(), stream.name()))
                .toList();
    }

    /** Those from which the epoch has nothing. */
    List<StreamId> missingFrom(Manifest manifest) {
        SortedSet<StreamId> missing = new TreeSet<>(streams);
        manifest.consumed().forEach(consumed -> missing.remove(consumed.stream()));
        return List.copyOf(missing);
    }
}
