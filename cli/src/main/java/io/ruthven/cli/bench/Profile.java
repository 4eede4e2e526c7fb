package io.ruthven.cli.bench;

import io.ruthven.loadgen.traffic.Traffic;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.IdFormat;
import java.time.Duration;

/** The defaults of the options that define the main job. */
enum Profile {
    /** One firm's book. Each partition has this size. */
    FIRM(2_000_000, 50, 12_000, Book.Shape.EVEN, 250_000, 30, Traffic.STEADY, IdFormat.UUID, 0, 1, 3),

    /** A clearing house's book, which the partitions divide. */
    CLEARING(
            500_000_000,
            10,
            2_000_000,
            Book.Shape.SKEWED,
            1_000_000,
            1000,
            Traffic.SKEWED,
            IdFormat.MULTI_SOURCE,
            2,
            100,
            10);

    final int rowCount;
    final int rowsPerAccount;
    final int instrumentCount;
    final Book.Shape shape;
    final long rate;
    final int gatewayCount;
    final Traffic traffic;
    final IdFormat idFormat;
    final int amendmentPercent;
    final int workerCount;
    final Duration cutInterval;

    Profile(
            int rowCount,
            int rowsPerAccount,
            int instrumentCount,
            Book.Shape shape,
            long rate,
            int gatewayCount,
            Traffic traffic,
            IdFormat idFormat,
            int amendmentPercent,
            int workerCount,
            int cutIntervalSeconds) {
        this.rowCount = rowCount;
        this.rowsPerAccount = rowsPerAccount;
        this.instrumentCount = instrumentCount;
        this.shape = shape;
        this.rate = rate;
        this.gatewayCount = gatewayCount;
        this.traffic = traffic;
        this.idFormat = idFormat;
        this.amendmentPercent = amendmentPercent;
        this.workerCount = workerCount;
        cutInterval = Duration.ofSeconds(cutIntervalSeconds);
    }

    boolean isDivided() {
        return this == CLEARING;
    }
}
