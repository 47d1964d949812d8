package io.tidetable.core.controller.input;

import io.tidetable.core.message.Sender;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.spi.cluster.Peer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** P6: which members each sender has turned to. The controller keeps it, and each voter has a copy. */
public final class SenderDirectory {
    private final Map<Sender, Sender.Whereabouts> senders = new LinkedHashMap<>();
    private long version;

    /** Takes the controller's word, unless it is outdated or an earlier one is missing. */
    public void copy(ToMember.SenderCopy copy) {
        if (copy.whole() ? copy.version() < version : copy.version() != version + 1) return;
        if (copy.whole()) senders.clear();
        copy.senders().forEach(this::put);
        version = copy.version();
    }

    /** That of the last copy taken, or 0. */
    long version() {
        return version;
    }

    /** The member that it turned to last comes last. */
    List<Peer> membersOf(Sender sender) {
        Sender.Whereabouts known = senders.get(sender);
        return known == null ? List.of() : known.members();
    }

    void put(Sender.Whereabouts known) {
        if (known.members().isEmpty() && !known.missing()) senders.remove(known.sender());
        else senders.put(known.sender(), known);
    }

    List<Sender.Whereabouts> all() {
        return List.copyOf(senders.values());
    }
}
