package io.tidetable.core.controller.input;

import io.tidetable.core.message.Sender;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.spi.cluster.Peer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** P6: which members each sender has turned to. The controller keeps it, and each voter has a copy. */
public final class SenderDirectory {
    private final Map<Sender, List<Peer>> members = new LinkedHashMap<>();
    private long version;

    /** Takes the controller's word, unless it is outdated or an earlier one is missing. */
    public void copy(ToMember.SenderCopy copy) {
        if (copy.whole() ? copy.version() < version : copy.version() != version + 1) return;
        if (copy.whole()) members.clear();
        copy.senders().forEach(one -> put(one.sender(), one.members()));
        version = copy.version();
    }

    /** That of the last copy taken, or 0. */
    long version() {
        return version;
    }

    /** The member that it turned to last comes last. */
    List<Peer> membersOf(Sender sender) {
        return members.getOrDefault(sender, List.of());
    }

    void put(Sender sender, List<Peer> named) {
        if (named.isEmpty()) members.remove(sender);
        else members.put(sender, List.copyOf(named));
    }

    List<Sender.Whereabouts> all() {
        return members.entrySet().stream()
                .map(entry -> new Sender.Whereabouts(entry.getKey(), entry.getValue()))
                .toList();
    }
}
