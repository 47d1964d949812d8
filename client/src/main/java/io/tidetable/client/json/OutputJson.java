package io.tidetable.client.json;

import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;

/** An output's records, and what a reader has missed, as JSON. */
public final class OutputJson {
    private OutputJson() {}

    private static JsonText record(JsonText out, OutputRecord record) {
        out.raw("{").name("epoch").number(record.epoch());
        out.name("time").number(record.timeMillis());
        return out.name("record").record(record).raw("}");
    }

    private static JsonText missed(JsonText out, OutputPage.Missed missed) {
        out.raw("{").name("from_epoch").number(missed.fromEpoch());
        out.name("through_epoch").number(missed.throughEpoch());
        out.name("records");
        return (missed.records().isPresent() ? out.number(missed.records().getAsLong()) : out.raw("null")).raw("}");
    }

    /** JSON Lines: what was missed, if anything, and then the records up to and including that epoch. */
    public static byte[] lines(OutputPage page, long lastEpoch) {
        JsonText out = new JsonText(1 << 16);
        page.missed().ifPresent(gap -> missed(out.raw("{").name("missed"), gap).raw("}\n"));
        for (OutputRecord record : page.records())
            if (record.epoch() <= lastEpoch) record(out, record).raw("\n");
        return out.toBytes();
    }

    /** Adds the page's properties to the open object. */
    public static void page(JsonText out, OutputPage page) {
        out.name("epoch").number(page.next().completeEpoch());
        out.name("stale").raw(Boolean.toString(page.stale()));
        out.name("missed");
        page.missed().ifPresentOrElse(missed -> missed(out, missed), () -> out.raw("null"));
        out.name("records").raw("[");
        for (int i = 0; i < page.records().size(); i++)
            record(out.raw(i == 0 ? "" : ","), page.records().get(i));
        out.raw("]").name("backlog").number(page.backlog());
        out.name("cursor").string(page.next().toString());
    }
}
