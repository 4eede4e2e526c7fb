package io.ruthven.cli.query;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.HistoryToken;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeBatch;
import io.ruthven.client.changes.ChangeStream;
import io.ruthven.client.changes.ChangeSubscription;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven changes}. */
@Command(name = "changes", description = "Follow the row changes after a log position, as JSON lines.")
public final class ChangesCommand extends ClientCommand {
    private static final long PROGRESS_INTERVAL_NS = 100_000_000;

    @Option(names = "--after", required = true, paramLabel = "N", description = "Start after log position N.")
    private long afterPosition;

    @Option(names = "--until", paramLabel = "M", description = "Stop after log position M (default: never).")
    private long lastPosition = ChangeSubscription.UNBOUNDED;

    @Option(names = "--account", paramLabel = "A", description = "An account ID or name (default: all).")
    private @Nullable String account;

    @Option(names = "--instrument", paramLabel = "I", description = "An instrument ID or symbol (default: all).")
    private @Nullable String instrument;

    @Option(
            names = "--progress",
            description = "Also print lines without changes, which give the position reached and a history token.")
    private boolean printsProgress;

    @Option(
            names = "--reference",
            description = "Also print the changes of accounts, instruments, attributes and marks.")
    private boolean includesReference;

    @Option(
            names = "--history-token",
            paramLabel = "TOKEN",
            description = "Fail if a restore has replaced the history of this token.")
    private @Nullable String historyToken;

    @Override
    protected ExitStatus runWithClient(RuthvenClient client) {
        ChangeStream stream = client.getHistoryClient().openChangeStream(createSubscription(client));
        long nextProgressNs = System.nanoTime();
        do {
            ChangeBatch batch = stream.readBatch().join();
            batch.writeJsonLines(this::printLines);
            if (printsProgress && (stream.isFinished() || System.nanoTime() - nextProgressNs >= 0)) {
                nextProgressNs = System.nanoTime() + PROGRESS_INTERVAL_NS;
                printLines("{\"position\":" + batch.position() + ",\"time\":null,\"changes\":[],\"history_token\":\""
                        + client.getHistoryToken() + "\"}\n");
            }

        } while (!stream.isFinished());
        return ExitStatus.SUCCESS;
    }

    private ChangeSubscription createSubscription(RuthvenClient client) {
        if (afterPosition < 0 || afterPosition > lastPosition) {
            throw new UsageException("--after must be neither negative nor above --until, but is " + afterPosition);
        }
        int accountId = account == null ? 0 : ClusterReferences.resolveAccount(client, account);
        int instrumentId = instrument == null ? 0 : ClusterReferences.resolveInstrument(client, instrument);
        try {
            return new ChangeSubscription(
                    afterPosition,
                    lastPosition,
                    accountId,
                    instrumentId,
                    historyToken == null ? null : HistoryToken.parse(historyToken),
                    includesReference);
        } catch (IllegalArgumentException e) {
            throw new UsageException(String.valueOf(e.getMessage()));
        }
    }
}
