package io.tidetable.consensus.voters;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** One machine: a disk that can fail, be swapped, or lose power at any write, and the real protocol on top. */
final class ModelMachine implements VoterHost {
    /** @param log null if the voter has none */
    record Stored(View under, ModelLog log, boolean intact) {}

    record Disk(Ledger ledger, boolean damaged, Map<Long, Stored> voters) {
        static final Disk EMPTY = new Disk(Ledger.EMPTY, false, Map.of());

        Disk withVoters(Consumer<Map<Long, Stored>> change) {
            Map<Long, Stored> changed = new TreeMap<>(voters);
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
    VoterManager keeper;
    ModelRaft raft;
    private long pause;
    private boolean pausing;

    ModelMachine(World world, int index, String address) {
        this.world = world;
        this.name = "n" + index;
        this.address = address;
    }

    void start(List<String> seeds) {
        if (keeper != null) return;
        keeper = new VoterManager(name, address, seeds, this, world.random, world::now);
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
        VoterManager process = keeper;
        // The operator keeps founding until the cluster has committed something.
        if (world.history().isEmpty()) process.allowNewCluster(Map.of());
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
        VoterManager process = keeper;
        long thisPause = ++pause;
        pausing = true;
        world.after(millis, () -> {
            if (thisPause == pause) inProcess(process, this::round);
        });
    }

    private void inProcess(VoterManager process, Runnable work) {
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
        disk.voters()
                .forEach((id, voter) -> holdings.add(new Holding(
                        id,
                        voter.under(),
                        voter.log() == null ? View.NONE : voter.log().end(),
                        voter.intact())));
        return new Contents(disk.ledger(), disk.damaged(), holdings);
    }

    @Override
    public void save(Ledger ledger) throws IOException {
        write(new Disk(ledger, false, disk.voters()));
    }

    @Override
    public void promise(long voter, View under) throws IOException {
        write(disk.withVoters(voters -> voters.put(voter, new Stored(under, null, true))));
        world.criticalMoment();
    }

    @Override
    public void drop(long voter) throws IOException {
        write(disk.withVoters(voters -> voters.remove(voter)));
    }

    @Override
    public byte[] firstImage() {
        return ModelLog.image(List.of());
    }

    @Override
    public byte[] image(Holding holding) {
        return ModelLog.image(disk.voters().get(holding.voter()).log().records());
    }

    @Override
    public void found(Voter self, View group, byte[] image) throws IOException {
        serve(self, group, ModelLog.founded(group, image));
        world.criticalMoment();
    }

    @Override
    public void join(Voter self, View group) throws IOException {
        serve(self, group, null);
    }

    private void serve(Voter self, View group, ModelLog first) throws IOException {
        Function<ModelLog, Disk> with =
                log -> disk.withVoters(voters -> voters.put(self.id(), new Stored(group, log, true)));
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
    public void reconfigure(List<Voter> voters) {
        raft.reconfigure(voters);
    }

    @Override
    public void resign() {
        raft.resign();
    }
}
