package io.tidetable.client.internal.produce;

import io.tidetable.client.ProducerOptions;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.Exchange;
import io.tidetable.client.internal.net.Links;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.frame.RemoteClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * P6: tells a producer's node, whenever it asks, since when the producer has had events that an epoch lacks. That goes
 * over the point traffic class, so it gets through while the events themselves are stuck in a socket. Event loop only.
 */
final class ProgressReporter {
    interface Stream {
        /** When the producer was given its first event at or after that offset; {@code now} if it has none. */
        long givenNanos(long offset, long now);

        /** The offset after the last event that it was given. */
        long end();

        /** The offset below which all its events have committed. */
        long committed();

        /** The node has the stream's events up to that offset. */
        void reaches(long offset);

        /** The node wants no more than this unanswered. */
        void limit(long windowBytes);

        /** The node has gone, or takes no input. */
        void moveOn(String why);
    }

    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.PROGRESS_REPORT_HOLD_MILLIS * 3 / 2);

    private static final long BUSY_RETRY_MILLIS = 50;

    private final Dispatcher dispatcher;
    private final int source;
    private final ProducerOptions options;
    private final Stream stream;

    /** Nodes that it has turned from. They keep reads stale until they hear that another node speaks for the producer. */
    private final List<Contact> former = new ArrayList<>();

    /** Nodes that have been told so. Each waits for the stream to reach an offset, which it never will if the producer stops. */
    private final List<Contact> told = new ArrayList<>();

    private @Nullable Contact current;

    ProgressReporter(Dispatcher dispatcher, int source, ProducerOptions options, Stream stream) {
        this.dispatcher = dispatcher;
        this.source = source;
        this.options = options;
        this.stream = stream;
    }

    void turnTo(String node) {
        if (current != null && current.mayBeKnown) former.add(current);
        current = new Contact(node);
        current.send(Long.MIN_VALUE);
    }

    /** What is still uncommitted has failed, so no read lacks it. */
    void close() {
        if (current != null) former.add(current);
        current = null;
        former.addAll(told);
        leaveFormer(0);
    }

    /** A node that the map lacks is told too: it may only be fenced, and would then come back waiting for the producer. */
    private void leaveFormer(long offset) {
        for (Contact contact : former) {
            if (!contact.mayBeKnown || dispatcher.closed()) continue;
            contact.leftAt = offset;
            contact.leave();
            told.add(contact);
        }
        former.clear();
        told.removeIf(contact -> contact.leftAt <= stream.committed());
    }

    /** The producer as one node knows it. */
    private final class Contact {
        final String node;
        final long producer = ThreadLocalRandom.current().nextLong();
        boolean mayBeKnown = true;
        long leftAt;
        final RemoteClock clock = new RemoteClock();

        Contact(String node) {
            this.node = node;
        }

        void send(long nanos) {
            long cluster = dispatcher.view().topology().cluster();
            send(
                    id -> new Request.ProgressReport(
                            id, cluster, producer, source, options.stream(), options.bulk(), nanos),
                    true);
        }

        void send(LongFunction<Request> request, boolean steers) {
            dispatcher.send(node, Links.TrafficClass.POINT, new Message(this, request, steers), System.nanoTime());
        }

        void leave() {
            send(id -> new Request.Leave(id, producer, leftAt), false);
        }

        void answer(Reply.WantProgressReport question) {
            long now = System.nanoTime();
            clock.heard(question.clockNanos(), now);
            stream.reaches(question.offset());
            // Batches that callers handed over before now are in the loop's queue, ahead of this task.
            dispatcher.loop().execute(() -> {
                if (current != this) return;
                leaveFormer(stream.end());
                send(clock.remoteAt(stream.givenNanos(question.offset(), now)));
                stream.limit(question.windowBytes());
            });
        }
    }

    private final class Message implements Exchange {
        private final Contact contact;
        private final LongFunction<Request> request;
        private final boolean steers;
        private final long routingVersion = routingVersion();

        Message(Contact contact, LongFunction<Request> request, boolean steers) {
            this.contact = contact;
            this.request = request;
            this.steers = steers;
        }

        @Override
        public Request request(long id) {
            return request.apply(id);
        }

        @Override
        public void onReply(Reply reply) {
            if (reply instanceof Reply.Refused refused && refused.reason() == Refusal.BUSY) {
                var unused = dispatcher.loop().schedule(this::resend, BUSY_RETRY_MILLIS, TimeUnit.MILLISECONDS);
                return;
            }
            if (!matters()) return;
            if (reply instanceof Reply.WantProgressReport question) {
                contact.answer(question);
                return;
            }
            contact.mayBeKnown = contact.clock.known();
            // Any other refusal is left to the batches: an older node refuses progress reports, and takes events all
            // the
            // same.
            if (reply instanceof Reply.Refused refused && refused.reason() == Refusal.UNAVAILABLE)
                stream.moveOn(refused.message());
            else {
                leaveFormer(stream.end());
                stream.limit(Long.MAX_VALUE);
            }
        }

        /** A node that gets no answer gives the producer up, and would then call reads fresh that lack its events. */
        private void resend() {
            if (dispatcher.closed()) return;
            if (matters()) contact.send(request, true);
            else if (!steers) contact.leave();
        }

        @Override
        public void onLost(boolean written, String why) {
            if (!matters()) return;
            contact.mayBeKnown = contact.clock.known() || written;
            stream.moveOn(why);
        }

        @Override
        public boolean late(long waitedNanos) {
            return waitedNanos > LATE_NANOS;
        }

        /** A new routing version while the node is silent means that the cluster goes on without it, member or not. */
        @Override
        public boolean abandons(long now, boolean late) {
            // If the node is fenced, reads turn stale until this producer has found another.
            if (matters()) dispatcher.watchMembers();
            if (matters() && dispatcher.view().hasLeft(contact.node)) return true;
            return late && (!matters() || routingVersion != routingVersion());
        }

        private long routingVersion() {
            return dispatcher.view().topology().map().generation();
        }

        private boolean matters() {
            return steers && current == contact;
        }
    }
}
