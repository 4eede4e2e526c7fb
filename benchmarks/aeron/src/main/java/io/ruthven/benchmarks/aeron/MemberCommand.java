package io.ruthven.benchmarks.aeron;

import io.ruthven.cli.bench.TemporaryDirectory;
import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.UsageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one member of a temporary cluster on several machines, and deletes its files when it is stopped. */
@Command(name = "benchmarks/aeron/run member", mixinStandardHelpOptions = true)
public final class MemberCommand extends BaseCommand {
    @Option(names = "--id", required = true, paramLabel = "N", description = "This member's index in --hosts, from 0.")
    private int memberId;

    @Option(names = "--hosts", required = true, split = ",", paramLabel = "HOST", description = "The three members.")
    private List<String> hosts = new ArrayList<>();

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIR",
            description = "The parent of the data directory.")
    private Path parentDirectory = Path.of("");

    @Option(names = "--tuning", paramLabel = "NAME", description = "latency (default), throughput or failover.")
    private AeronProcesses.Tuning tuning = AeronProcesses.Tuning.LATENCY;

    @Option(names = "--pin-recorder", description = AeronReplica.PIN_RECORDER_DESCRIPTION)
    private boolean pinsRecorder;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new MemberCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler(new ErrorReporter(false))
                .execute(arguments));
    }

    @Override
    protected ExitStatus runCommand() throws IOException, InterruptedException {
        Endpoints endpoints = new Endpoints(hosts);
        if (memberId < 0 || memberId >= hosts.size()) {
            throw new UsageException("--id is " + memberId + "; expected 0 to " + (hosts.size() - 1));
        }
        try (TemporaryDirectory sharedMemory = AeronProcesses.createSharedMemoryDirectory();
                TemporaryDirectory data = AeronProcesses.createDirectory(parentDirectory)) {
            Process member =
                    new AeronProcesses(data, sharedMemory, pinsRecorder).startMember(memberId, endpoints, tuning);
            throw new CommandFailedException("member " + memberId + " exited with status " + member.waitFor());
        }
    }
}
