package io.tidetable.control.seats;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** One machine: a disk that can fail, be swapped, or lose power at any write, and the real protocol on top. */
final class ModelMachine implements SeatHost {
    /** @param log null if the seat has none */
    record Stored(View under, ModelLog log, boolean intact) {}

    record Disk(Ledger ledger, boolean damaged, Map<Long, Stored> seats) {
        static final Disk EMPTY = new Disk(Ledger.EMPTY, false, Map.of());

        Disk withSeats(Consumer<Map<Long, Stored>> change) {
            Map<Long, Stored> changed = new TreeMap<>(seats);
            change.accept(changed);
            return new Disk(ledger, damaged, changed);
        }
    }

    /** Unwinds the protocol from the write at which the power failed. */
    static final class PowerCut extends RuntimeException {
        PowerCut() {
            super(null, null, false, false);
        }
    }

    final String name;
    final String address;
    private final World world;
    Disk disk = Disk.EMPTY;
    boolean diskFails;
    SeatKeeper keeper;
    ModelRaft raft;
    private long pause;
    private boolean pausing;

    ModelMachine(World world, int index) {
        this.world = world;
        this.name = "n" + index;
        this.address = "host" + index;
    }

    void start(List<String> seeds) {
        if (keeper != null) return;
        keeper = new SeatKeeper(name, address, seeds, this, world.random, world::now);
        resumeAfter(0);
    }

    void crash() {
        keeper = null;
        raft = null;
    }

    /** Null if the process is down, or dies of it. */
    Report answer(Call call) {
        List<Report> report = new ArrayList<>();
        inProcess(keeper, () -> {
            report.add(keeper.answer(call));
            if (keeper.hurried() && pausing) resumeAfter(0);
        });
        return report.isEmpty() ? null : report.getFirst();
    }

    void retire(String node) {
        inProcess(keeper, () -> keeper.retire(node));
    }

    private void round() {
        SeatKeeper process = keeper;
        // The operator keeps founding until the cluster has committed something.
        if (world.history().isEmpty()) process.allowNewCluster();
        pausing = false;
        world.callAll(
                address,
                process.begin(),
                answers -> inProcess(process, () -> {
                    long millis = process.conclude(answers);
                    resumeAfter(process.hurried() ? 0 : millis);
                }));
    }

    private void resumeAfter(long millis) {
        SeatKeeper process = keeper;
        long thisPause = ++pause;
        pausing = true;
        world.after(millis, () -> {
            if (thisPause == pause) inProcess(process, this::round);
        });
    }

    private void inProcess(SeatKeeper process, Runnable work) {
        if (process == null || !process.equals(keeper)) return;
        try {
            work.run();
        } catch (PowerCut e) {
            crash();
        }
    }

    private void write(Disk next) throws IOException {
        if (diskFails) throw new IOException("the disk fails");
        if (world.cutsPower()) throw new PowerCut();
        disk = next;
        if (world.cutsPower()) throw new PowerCut();
    }

    @Override
    public Contents read() throws IOException {
        if (diskFails) throw new IOException("the disk fails");
        List<Holding> holdings = new ArrayList<>();
        disk.seats()
                .forEach((id, seat) -> holdings.add(new Holding(
                        id,
                        seat.under(),
                        seat.log() == null ? View.NONE : seat.log().end(),
                        seat.intact())));
        return new Contents(disk.ledger(), disk.damaged(), holdings);
    }

    @Override
    public void save(Ledger ledger) throws IOException {
        write(new Disk(ledger, false, disk.seats()));
    }

    @Override
    public void promise(long seat, View under) throws IOException {
        write(disk.withSeats(seats -> seats.put(seat, new Stored(under, null, true))));
        world.criticalMoment();
    }

    @Override
    public void drop(long seat) throws IOException {
        write(disk.withSeats(seats -> seats.remove(seat)));
    }

    @Override
    public byte[] firstImage() {
        return ModelLog.image(List.of());
    }

    @Override
    public byte[] image(Holding holding) {
        return ModelLog.image(disk.seats().get(holding.seat()).log().records());
    }

    @Override
    public void found(Seat self, View group, byte[] image) throws IOException {
        serve(self, group, ModelLog.founded(group, image));
        world.criticalMoment();
    }

    @Override
    public void join(Seat self, View group) throws IOException {
        serve(self, group, null);
    }

    private void serve(Seat self, View group, ModelLog first) throws IOException {
        Function<ModelLog, Disk> with =
                log -> disk.withSeats(seats -> seats.put(self.id(), new Stored(group, log, true)));
        write(with.apply(first));
        raft = new ModelRaft(world, self, group, first, log -> disk = with.apply(log));
    }

    @Override
    public void leave() {
        raft = null;
    }

    @Override
    public Standing standing() {
        return raft == null ? Standing.NONE : raft.standing();
    }

    @Override
    public void reconfigure(List<Seat> seats) {
        raft.reconfigure(seats);
    }

    @Override
    public void resign() {
        raft.resign();
    }
}
