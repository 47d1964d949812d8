package io.tidetable.bench.load;

/** Small plans for tests: 1,000 events, 100 reads and 100 updates a second, for 2 and then 20 seconds. */
public final class Plans {
    private Plans() {}

    public static Plan of(Load load, Plan.Keys keys, Plan.Burst burst) {
        return of(load, keys, burst, 1);
    }

    public static Plan ofShares(int shares) {
        return of(Load.STANDARD, new Plan.Keys(10, 10), Plan.Burst.NONE, shares);
    }

    private static Plan of(Load load, Plan.Keys keys, Plan.Burst burst, int shares) {
        Plan.Clients clients = new Plan.Clients(shares, shares, shares, 1, shares);
        return new Plan(load, 42, keys, new Plan.Rates(1000, 100, 100), burst, clients, 2, 20, 3000, false);
    }
}
