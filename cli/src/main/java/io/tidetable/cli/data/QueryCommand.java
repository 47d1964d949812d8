package io.tidetable.cli.data;

import io.tidetable.cli.command.OneTableCommand;
import io.tidetable.client.Listing;
import io.tidetable.client.Query;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowPage;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.ExportJson;
import io.tidetable.client.json.JsonText;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Stack;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "query",
        description =
                "Writes the rows that pass a filter, or the first rows in an order, at one epoch and as export does.")
public final class QueryCommand extends OneTableCommand {
    @Parameters(paramLabel = "TABLE")
    private String table = "";

    @Mixin
    private WhereOption where = new WhereOption();

    @Option(
            names = "--by",
            paramLabel = "FIELD:VALUE",
            description = "As --where, but the field's index must answer it.")
    private @Nullable String by;

    @Option(
            names = "--order",
            paramLabel = "[-]FIELD",
            parameterConsumer = OrderConsumer.class,
            description = "Order by this field, with a minus for the highest first.")
    private @Nullable String order;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "At most this many rows. With --order, 100 by default and 1,000 at most.")
    private @Nullable Integer limit;

    @Option(names = "--fields", paramLabel = "FIELD", split = ",", description = "Only these fields.")
    private List<String> fields = new ArrayList<>();

    /** Takes the next argument as it is. The parser would take "-hits" for the option -h. */
    static final class OrderConsumer implements CommandLine.IParameterConsumer {
        @Override
        public void consumeParameters(
                Stack<String> args, CommandLine.Model.ArgSpec option, CommandLine.Model.CommandSpec command) {
            if (args.isEmpty())
                throw new CommandLine.ParameterException(command.commandLine(), "--order needs a field");
            option.setValue(args.pop());
        }
    }

    @Override
    protected String table() {
        return table;
    }

    @Override
    public void run(Tidetable client) throws IOException {
        if (limit != null && limit < 1) throw RefusedException.invalid("--limit must be 1 or more");
        Query query = Query.of(table).where(where.tests()).sync();
        if (by != null) query = query.by(by);
        if (!fields.isEmpty()) query = query.fields(fields);
        Session session = client.session();
        // System.out would swallow a failed write.
        OutputStream out = new FileOutputStream(FileDescriptor.out);
        int allFields = client.table(table).fields().size();
        if (order != null) {
            write(
                    ask(session, query.orderBy(order).limit(limit == null ? Query.DEFAULT_LIMIT : limit)),
                    allFields,
                    out);
            return;
        }
        long left = limit == null ? Long.MAX_VALUE : limit;
        do {
            Listing page =
                    ask(session, query.limit(by != null ? Listing.MOST_ROWS : (int) Math.min(left, Listing.MOST_ROWS)));
            List<Listing.Entry> wanted = page.rows().stream().limit(left).toList();
            write(new Listing(page.epoch(), wanted, page.cursor()), allFields, out);
            left -= wanted.size();
            query = query.after(page.cursor());
        } while (left > 0 && query.cursor() != Listing.NO_CURSOR);
    }

    private Listing ask(Session session, Query query) {
        Listing page = session.query(query);
        if (page.stale() && query.cursor() == Listing.NO_CURSOR)
            remark("epoch " + page.epoch() + " is stale: it may be more than two intervals old");
        return page;
    }

    private static void write(Listing page, int allFields, OutputStream out) throws IOException {
        if (page.rows().isEmpty()) return;
        RowPage rows = RowPage.of(page.rows());
        JsonText text = new JsonText(4 * rows.bytes().length);
        if (rows.table().fields().size() < allFields) ExportJson.writePartial(text, rows, page.epoch());
        else ExportJson.write(text, rows, page.epoch());
        out.write(text.toBytes());
    }
}
