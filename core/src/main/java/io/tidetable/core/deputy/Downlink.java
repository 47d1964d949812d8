package io.tidetable.core.deputy;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.Mail;
import io.tidetable.core.metadata.decision.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The controller's end of its line to one member. Its times count only while the controller listens. */
final class Downlink {
    record Entrusted(long number, Mail.Item item, long nanos) {}

    final Member member;
    final Inbox<Envelope> inbox = new Inbox<>();
    /** They wait for the row's next bundle. */
    final List<Mail.Item> unsent = new ArrayList<>();
    /** Those that only deputies have been given, until the member has taken them. */
    final Queue<Entrusted> entrusted = new ArrayDeque<>();

    /** Null in a cluster that has become small again. */
    @Nullable
    Row row;

    long sent;
    long heardNanos;
    /** Whether the deputies have failed it lately, or it has failed itself. */
    boolean bypassed;

    long overdueNanos;

    Downlink(Member member, long now) {
        this.member = member;
        heardNanos = now;
    }

    /** Since when a message or an acknowledgement of the member's has been awaited. */
    long waitingSinceNanos() {
        return entrusted.isEmpty() ? heardNanos : Math.min(heardNanos, entrusted.element().nanos);
    }
}
