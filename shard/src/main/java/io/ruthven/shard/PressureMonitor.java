package io.ruthven.shard;

import io.ruthven.protocol.command.PressureReport;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.shard.file.SliceFiles;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the log when this server lacks memory or disk space, and when that has ended. Runs on the client's loop. */
final class PressureMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(PressureMonitor.class);
    private static final long DISK_CHECK_INTERVAL_NS = 250_000_000;

    private final ClusterLink link;
    private final ShardLimits limits;
    private final SliceFiles files;
    private final LongSupplier copyBytes;
    private PressureReport reported;
    private boolean isReporting;
    private boolean isDiskFull;

    PressureMonitor(ClusterLink link, ShardLimits limits, SliceFiles files, LongSupplier copyBytes) {
        this.link = link;
        this.limits = limits;
        this.files = files;
        this.copyBytes = copyBytes;
        reported = createReport(false);
    }

    void checkPeriodically() {
        long checkpointBytes = link.getStatus().checkpoints().stream()
                .mapToLong(checkpoint ->
                        checkpoint.files().stream().mapToLong(SliceFile::size).sum())
                .max()
                .orElse(0);
        isDiskFull = files.pollFreeBytes() <= limits.diskReserveBytes() + checkpointBytes;
        reportChange();
        link.getClient().getLoop().schedule(DISK_CHECK_INTERVAL_NS, this::checkPeriodically);
    }

    boolean isDiskFull() {
        return isDiskFull;
    }

    void reportChange() {
        PressureReport current = createReport(copyBytes.getAsLong() > limits.getMaxCopyBytes());
        if (isReporting || current.equals(reported)) {
            return;
        }
        LOG.warn("Reporting memory_full={} and disk_full={}", current.isMemoryFull(), current.isDiskFull());
        isReporting = true;
        link.submitCommand(current, result -> {
            isReporting = false;
            reported = current;
        });
    }

    private PressureReport createReport(boolean isMemoryFull) {
        RegisterShard registration = link.getRegistration();
        return new PressureReport(registration.shardId(), registration.incarnation(), isMemoryFull, isDiskFull);
    }
}
