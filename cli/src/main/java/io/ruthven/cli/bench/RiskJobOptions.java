package io.ruthven.cli.bench;

import io.ruthven.cli.framework.UsageException;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.workload.Partition;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@link RiskWorkers}; a picocli mixin. */
final class RiskJobOptions {
    @Option(
            names = "--risk",
            paramLabel = "same|new",
            description = "Compute each worker's value at risk on every cut or snapshot. With 'new', the marks are"
                    + " decoded and valued again each time.")
    private RiskWorkers.@Nullable Marks marks;

    @Option(
            names = "--risk-reducer",
            paramLabel = "HOST:PORT",
            description = "With --partitions, where the first one receives the others' risk vectors, without TLS.")
    private @Nullable String reducerAddress;

    /** {@code isSharded} and {@code partitionCount} describe the run. */
    void checkOptions(boolean isSharded, int partitionCount) {
        if ((reducerAddress != null) != (marks != null && partitionCount > 1)) {
            throw new UsageException("--risk-reducer is required for --risk with --partitions, and excluded otherwise");
        }
        if (marks != null && partitionCount > 1 && !isSharded) {
            throw new UsageException("--risk with --partitions requires a sharded cluster");
        }
    }

    /** Returns null without {@code --risk}. */
    @Nullable
    RiskWorkers createWorkers(MainJob job, Path parentDirectory) throws IOException {
        if (marks == null) {
            return null;
        }
        Partition partition = job.getSettings().partition();
        RiskReducer reducer =
                new RiskReducer(reducerAddress == null ? null : parseAddress(reducerAddress), partition.index() == 0);
        return new RiskWorkers(job.getGenerator().getBook(), job.getSettings().seed(), marks, reducer, parentDirectory);
    }

    private static InetSocketAddress parseAddress(String text) {
        try {
            URI uri = URI.create("tcp://" + text);
            return new InetSocketAddress(uri.getHost(), uri.getPort());
        } catch (IllegalArgumentException e) {
            throw new UsageException("--risk-reducer '" + text + "' is invalid; expected HOST:PORT");
        }
    }
}
