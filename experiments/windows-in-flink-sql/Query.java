import java.lang.management.ManagementFactory;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.TableEnvironment;

/** Runs the query of examples/windows in Flink SQL over a folder of CSV, and prints the process's processor time. See README.md. */
void main(String[] args) throws Exception {
    var settings = new Configuration();
    settings.setString("parallelism.default", "1");
    settings.setString("pipeline.object-reuse", "true");
    settings.setString("table.optimizer.agg-phase-strategy", "ONE_PHASE");
    settings.setString("taskmanager.memory.managed.size", "512m");
    TableEnvironment flink = TableEnvironment.create(settings);
    flink.executeSql("""
            create table events (viewer string, video string, `type` string, watch_ms bigint, ts bigint,
                t as to_timestamp_ltz(ts, 3), watermark for t as t - interval '10' second)
            with ('connector' = 'filesystem', 'path' = '%s', 'format' = 'csv', 'source.monitor-interval' = '1 h')"""
            .formatted(args[0]));
    flink.executeSql("create table lately (video string, n bigint) with ('connector' = 'blackhole')");
    flink.executeSql("create table hourly (video string, watch_ms bigint, viewers bigint) with ('connector' = 'blackhole')");
    var queries = flink.createStatementSet();
    queries.addInsertSql("""
            insert into lately select video, count(*) filter (where `type` = 'view')
            from table(hop(table events, descriptor(t), interval '10' second, interval '5' minute))
            group by video, window_start, window_end""");
    queries.addInsertSql("""
                insert into hourly select video, sum(watch_ms), count(distinct viewer)
                from table(hop(table events, descriptor(t), interval '1' minute, interval '1' hour))
                group by video, window_start, window_end""");
    var system = ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class);
    long before = system.getProcessCpuTime();
    var job = queries.execute().getJobClient().orElseThrow();
    // A source that ended would close another hour of windows. So it stays open, and the work is over when the process is idle.
    for (long last = -1_000_000_000; system.getProcessCpuTime() - last > 300_000_000; Thread.sleep(5000)) last = system.getProcessCpuTime();
    System.out.printf("%s: %.1f s of processor time%n", job.getJobStatus().get(), (system.getProcessCpuTime() - before) / 1e9);
    System.exit(0);
}
