package io.tidetable.core.deputy;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.FromController;
import io.tidetable.core.message.Mail;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.spi.Ports;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.wire.codec.Format;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Passes mail on between the controller and a row. It needs no state of the cluster, so any node can be one at any time. The row's
 * letters go in one bundle as soon as all have answered an order or a decision, and otherwise after a short wait.
 */
public final class Deputy {
    static final Duration LINGER = Duration.ofMillis(10);

    private static final class Bundle {
        final Peer controller;
        final Format format;
        final List<Mail.Letter> letters = new ArrayList<>();

        Bundle(Peer controller, Format format) {
            this.controller = controller;
            this.format = format;
        }
    }

    private final Ports ports;
    /** For each kind of answer, the incarnations that owe one. */
    private final Map<Class<? extends ToController>, Set<Long>> owing = new HashMap<>();

    private @Nullable Bundle bundle;

    public Deputy(Ports ports) {
        this.ports = ports;
    }

    public void passDown(Format format, Mail.ToRow row) {
        Map<Class<? extends ToController>, Set<Long>> asked = new HashMap<>();
        for (Mail.Addressee addressee : row.addressees()) {
            List<Mail.Item> items =
                    addressee.items().stream().map(row.items()::get).toList();
            var down = new Mail.Down(row.route(), addressee.first(), items, addressee.taken());
            ports.links().send(addressee.member(), TrafficClass.PROMPT, new Envelope(format, 0, down));
            for (Mail.Item item : items) {
                Class<? extends ToController> answer = answerTo(item.message());
                if (answer != null)
                    asked.computeIfAbsent(answer, _ -> new HashSet<>())
                            .add(addressee.member().incarnation());
            }
        }
        owing.putAll(asked);
        ports.links().flush();
    }

    private static @Nullable Class<? extends ToController> answerTo(FromController message) {
        return switch (message) {
            case ToExecutor.Tick _ -> ToController.Report.class;
            case ToExecutor.Opening _ -> ToController.Prepared.class;
            case ToMember.Decided _ -> ToController.Follows.class;
            case ToMember _ -> null;
        };
    }

    public void passUp(Format format, Mail.Up up) {
        if (bundle != null && (!bundle.controller.equals(up.controller()) || bundle.format != format)) send(bundle);
        Bundle open = bundle == null ? begin(up.controller(), format) : bundle;
        open.letters.add(up.letter());
        Set<Long> members = owing.get(up.letter().message().getClass());
        if (members != null && members.remove(up.letter().member()) && members.isEmpty()) send(open);
    }

    private Bundle begin(Peer controller, Format format) {
        var begun = new Bundle(controller, format);
        bundle = begun;
        ports.host().after(LINGER.toNanos(), () -> send(begun));
        return begun;
    }

    private void send(Bundle full) {
        if (!full.equals(bundle)) return;
        bundle = null;
        ports.links()
                .send(
                        full.controller,
                        TrafficClass.PROMPT,
                        new Envelope(full.format, 0, new Mail.FromRow(full.letters)));
    }
}
