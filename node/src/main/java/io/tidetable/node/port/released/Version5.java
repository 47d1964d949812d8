package io.tidetable.node.port.released;

import io.netty.buffer.ByteBuf;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.upgrade.ReleasedCatalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The dialect of release 0.6.0. */
final class Version5 implements Dialect {
    static final Dialect DIALECT = new Version5();

    private final Codec<Request> requests = Codec.of(Request.class, Format.V5);
    private final Codec<Reply> replies = Codec.of(Reply.class, Format.V5);
    private final Codec<RetiredRequest> retiredRequests = Codec.of(RetiredRequest.class, Format.V5);
    private final Codec<RetiredReply> retiredReplies = Codec.of(RetiredReply.class, Format.V5);
    private final Codec<RetiredDeploy.WithTicket> deploys = Codec.of(RetiredDeploy.WithTicket.class, Format.V5);
    private final Set<Short> retiredTags = tagsOf(RetiredRequest.class);
    private final Set<Short> deployTags = tagsOf(RetiredDeploy.class);
    private final short ticketedTag = Codec.tag(Request.Ticketed.class);

    private Version5() {}

    private static Set<Short> tagsOf(Class<?> sealedType) {
        return Arrays.stream(sealedType.getPermittedSubclasses())
                .map(Codec::tag)
                .collect(Collectors.toUnmodifiableSet());
    }

    @Override
    public boolean predatesFrames() {
        return true;
    }

    @Override
    public Request read(ByteBuf frame) {
        short tag = frame.getShort(frame.readerIndex());
        if (retiredTags.contains(tag)) return retiredRequests.readAll(frame).current();
        if (tag == ticketedTag && deployTags.contains(frame.getShort(frame.readerIndex() + Short.BYTES)))
            return deploys.readAll(frame.skipBytes(Short.BYTES)).current();
        return requests.readAll(frame);
    }

    @Override
    public void write(ByteBuf out, Reply reply) {
        if (!(reply instanceof Reply.ClusterMap map)) replies.write(out, reply);
        else if (map.cutOff()) retiredReplies.write(out, new RetiredReply.LastMap(withWidths(map)));
        else replies.write(out, withWidths(map));
    }

    /** The client packs events by the first widths, and looks for those in a source that takes nothing. */
    private static Reply.ClusterMap withWidths(Reply.ClusterMap map) {
        Catalog catalog = map.catalog();
        List<Catalog.Field> widths = catalog.declarations().firstWidths().entrySet().stream()
                .map(width -> new Catalog.Field(
                        width.getKey(), FieldType.BYTES, width.getValue(), List.of(), Long.MIN_VALUE, false))
                .toList();
        if (widths.isEmpty()) return map;
        List<Catalog.Source> sources = new ArrayList<>(catalog.sources());
        sources.add(new Catalog.Source(ReleasedCatalog.FIRST_WIDTHS, widths, false));
        return new Reply.ClusterMap(
                map.id(),
                map.cluster(),
                map.generation(),
                map.epoch(),
                map.intervalMillis(),
                map.nodes(),
                map.owners(),
                catalog.withSchemas(catalog.tables(), sources));
    }
}
