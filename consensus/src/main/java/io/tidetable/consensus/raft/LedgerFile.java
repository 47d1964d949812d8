package io.tidetable.consensus.raft;

import io.tidetable.consensus.voters.Holding;
import io.tidetable.consensus.voters.Ledger;
import io.tidetable.consensus.voters.View;
import io.tidetable.consensus.voters.Voter;
import io.tidetable.wire.codec.Codec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The stored form of a {@link Ledger}. Version 1 knew retired machines by the ids of their voters, and version 2 by name. */
record LedgerFile(Path path) {
    private static final int VERSION = 2;
    private static final Codec<Ledger> CODEC = Codec.of(Ledger.class);
    static final Codec<Version1> VERSION_1 = Codec.of(Version1.class);

    record Version1(View known, List<Long> retiredVoters) {}

    /** Reads the names of the retired nodes from the state in the newest of the disk's logs. */
    interface RetiredInLog {
        List<String> read() throws IOException;
    }

    void write(Ledger ledger) throws IOException {
        CheckedFile.write(path, new CheckedFile.Content(VERSION, CODEC.encode(ledger)));
    }

    boolean readable() throws IOException {
        return CheckedFile.read(path, VERSION).isPresent();
    }

    /** Empty if the file is missing or damaged. The arguments serve to find the names that version 1 lacks. */
    Optional<Ledger> read(List<Holding> holdings, RetiredInLog inLog) throws IOException {
        CheckedFile.Content content = CheckedFile.read(path, VERSION).orElse(null);
        if (content == null) return Optional.empty();
        if (content.version() == VERSION) return Optional.of(CODEC.decode(content.body()));
        Version1 old = VERSION_1.decode(content.body());
        List<String> ofVoters = Stream.concat(
                        Stream.of(old.known), holdings.stream().flatMap(held -> Stream.of(held.under(), held.log())))
                .flatMap(view -> view.voterSet().all().stream())
                .filter(voter -> old.retiredVoters.contains(voter.id()))
                .map(Voter::node)
                .toList();
        return Optional.of(new Ledger(old.known, ofVoters).withRetired(inLog.read()));
    }
}
