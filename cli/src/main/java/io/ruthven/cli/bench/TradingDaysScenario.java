package io.ruthven.cli.bench;

import io.ruthven.loadgen.cluster.RuthvenTarget;
import io.ruthven.loadgen.measure.Resources;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.scenario.RetentionScenarios;
import io.ruthven.loadgen.traffic.GatewayGroup;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.KeyPattern;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;

/** Ten trade dates with cuts, a retention period and {@code eod}, followed by the main job on the next date. */
final class TradingDaysScenario {
    private static final int DAY_COUNT = 10;
    private static final int CUTS_PER_DAY = 4;
    private static final int GATEWAYS_PER_DAY = 3;

    /** Shorter than the pause between two days, so that a cut expires on the next day. */
    private static final String RETENTION_PERIOD = "1s";

    private static final Duration PAUSE_BETWEEN_DAYS = Duration.ofSeconds(3);

    private TradingDaysScenario() {}

    static BenchmarkResults runTradingDays(MainJob job, RuthvenTarget target, Path configFile, JobOptions options)
            throws IOException {
        new ClientProcess(configFile, "cut", "retention", RETENTION_PERIOD).waitForSuccess();
        List<BenchmarkResults> days = new ArrayList<>();
        for (LocalDate date :
                Book.TRADE_DATE.minusDays(DAY_COUNT).datesUntil(Book.TRADE_DATE).toList()) {
            job.reportProgress("Trade date " + date);
            GatewayGroup gateways = job.getGenerator()
                    .addGateways(
                            GATEWAYS_PER_DAY,
                            date,
                            KeyPattern.ZIPF,
                            job.getSettings().idFormat());
            for (int cutIndex = 0; cutIndex < CUTS_PER_DAY; cutIndex++) {
                job.sendAtFullSpeed(gateways, options.getFillCount() / (DAY_COUNT * CUTS_PER_DAY));
                job.getRiskClient().takeCut();
            }
            try (TemporaryDirectory extract = new TemporaryDirectory(options.getParentDirectory(), "ruthven-eod-")) {
                // Each date has new sources, so the earlier ones never book a later date.
                ClientProcess endOfDay = new ClientProcess(
                        configFile,
                        "eod",
                        "--trade-date=" + date,
                        "--output-directory=" + extract.getPath(),
                        "--confirm");
                extract.addStopAction(endOfDay::killProcess);
                endOfDay.waitForSuccess();
            }
            job.getSupervisor().sleepUntil(System.nanoTime() + PAUSE_BETWEEN_DAYS.toNanos());
            long residentBytes =
                    Resources.getMaxResidentBytes(target.getReplicaProcesses().values());
            days.add(RetentionScenarios.describeDiskUse(target).put("resident", residentBytes / 1_000_000));
        }
        job.warmUp();
        return job.finishRun(job.measurePeriod("the next trade date")).put("mb_after_each_day", days);
    }
}
