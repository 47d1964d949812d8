package io.tidetable.engine.jar;

import io.tidetable.api.BooleanField;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.Context;
import io.tidetable.api.DoubleField;
import io.tidetable.api.FloatsField;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Row;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Tuple;
import io.tidetable.wire.JobSpec;
import java.util.List;

/**
 * The job of a rehearsal, so that no user's code ever meets a made-up record. It has an ordered fold and combining folds.
 *
 * <p>It gives the engine three different functions of each kind. The compiler then expects no particular one, and so keeps the engine's
 * code when the real job's functions come.
 */
public final class StandInJob implements Job {
    public static final String SOURCE = "orders";
    public static final String BUYERS = "buyers";
    public static final String ITEMS = "items";

    public enum Payment {
        CARD,
        CASH,
        CREDIT
    }

    public static JobSpec spec() {
        return EmptyJob.naming(StandInJob.class);
    }

    @Override
    public void define(JobBuilder job) {
        var orders = new Orders(job.source(SOURCE));
        var buyers = new Buyers(job.table(BUYERS), orders);
        var items = new Totals(job, ITEMS);
        var shops = new Totals(job, "shops");
        var towns = new Totals(job, "towns");
        Flow accepted = orders.source.keyBy(orders.buyer).fold("by_buyer", buyers.table, buyers::fold);
        accepted.map(items.sale, (order, sale) -> items.ofOrder(orders, orders.item, order, sale))
                .keyBy(items.key)
                .combine(items::merge)
                .fold("by_item", items.table, items::fold);
        accepted.filter(order -> order.get(orders.payment) != Payment.CARD)
                .map(shops.sale, (order, sale) -> shops.ofOrder(orders, orders.shop, order, sale))
                .keyBy(shops.key)
                .combine(shops::merge)
                .fold("by_shop", shops.table, shops::fold);
        accepted.filter(order -> order.get(orders.payment) == Payment.CREDIT)
                .map(towns.sale, (order, sale) -> towns.ofOrder(orders, orders.shop, order, sale))
                .keyBy(towns.key)
                .combine(towns::merge)
                .fold("by_town", towns.table, towns::fold);
    }

    private static final class Orders {
        final Source source;
        final StringField buyer;
        final StringField item;
        final StringField shop;
        final ChoiceField<Payment> payment;
        final IntegerField cents;

        Orders(Source source) {
            this.source = source;
            buyer = source.key("buyer");
            item = source.key("item");
            shop = source.key("shop");
            payment = source.choice("payment", Payment.class);
            cents = source.integer("cents", 0);
            source.integer("time");
        }
    }

    private static final class Buyers {
        final Table table;
        final Orders orders;
        final IntegerField count;
        final IntegerField cents;
        final BooleanField closed;
        final DoubleField mean;
        final StringField lastItem;
        final FloatsField tastes;

        Buyers(Table table, Orders orders) {
            this.table = table;
            this.orders = orders;
            count = table.integer("count");
            cents = table.integer("cents");
            closed = table.bool("closed");
            mean = table.real("mean");
            lastItem = table.string("last_item");
            tastes = table.floats("tastes", 24);
            table.rankBy(count);
        }

        void fold(Tuple order, Row buyer, Context context) {
            if (buyer.get(closed)) return;
            long price = order.get(orders.cents);
            buyer.add(count, 1);
            buyer.set(cents, buyer.get(cents) + price);
            buyer.set(lastItem, order, orders.item);
            if (order.get(orders.payment) == Payment.CASH) {
                buyer.set(mean, (buyer.get(mean) + (double) price) / 2);
                int taste = (int) (order.crc32c(orders.item) % tastes.length());
                buyer.set(tastes, taste, buyer.get(tastes, taste) + 1);
            }
            context.emit(order);
        }
    }

    private static final class Totals {
        final Schema sale;
        final StringField key;
        final List<IntegerField> ofSale;
        final Table table;
        final List<IntegerField> ofRow;
        final BooleanField closed;

        Totals(JobBuilder job, String name) {
            sale = job.schema(name + "_sale");
            key = sale.string("key");
            ofSale = List.of(sale.integer("count"), sale.integer("cents"));
            table = job.table(name);
            ofRow = List.of(table.integer("count"), table.integer("cents"));
            closed = table.bool("closed");
            table.rankBy(ofRow.getFirst());
        }

        void ofOrder(Orders orders, StringField by, Tuple order, MutableTuple into) {
            into.set(key, order, by);
            into.add(ofSale.getFirst(), 1);
            into.add(ofSale.getLast(), order.get(orders.cents));
        }

        void merge(MutableTuple into, Tuple from) {
            for (int i = 0; i < ofSale.size(); i++) into.add(ofSale.get(i), from.get(ofSale.get(i)));
        }

        void fold(Tuple sum, Row row, Context context) {
            if (row.get(closed)) return;
            for (int i = 0; i < ofSale.size(); i++) row.add(ofRow.get(i), sum.get(ofSale.get(i)));
        }
    }
}
