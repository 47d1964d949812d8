package io.tidetable.core.deputy;

import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The members that share two deputies. They take turns, so that all do the same work, and a bad pair does not last. */
record Row(List<Downlink> lines) {
    /** So many rows that the controller has as many deputies to write to as each deputy has members. */
    static List<Row> of(List<Downlink> all) {
        int count = Math.max(1, (int) Math.sqrt(all.size() / 2.0));
        List<Row> rows = new ArrayList<>();
        for (int row = 0; row < count; row++)
            rows.add(new Row(all.subList(row * all.size() / count, (row + 1) * all.size() / count)));
        return rows;
    }

    /** Two that are well, from different failure domains if possible. None if the row has no two. */
    List<Peer> deputies(long turn, Predicate<Peer> fit) {
        List<Member> well = new ArrayList<>();
        for (int step = 0; step < lines.size(); step++) {
            Downlink line = lines.get(Math.floorMod(2 * turn + step, lines.size()));
            if (line.bypassed || !fit.test(line.member.peer())) continue;
            if (!well.isEmpty() && !well.getFirst().domain().equals(line.member.domain()))
                return List.of(well.getFirst().peer(), line.member.peer());
            well.add(line.member);
        }
        return well.size() < 2
                ? List.of()
                : List.of(well.get(0).peer(), well.get(1).peer());
    }
}
