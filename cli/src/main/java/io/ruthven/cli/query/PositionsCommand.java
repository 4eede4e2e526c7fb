package io.ruthven.cli.query;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.Versioned;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven positions}. */
@Command(name = "positions", description = "Read an account's rows at one log position.")
public final class PositionsCommand extends ClientCommand {
    private static final int ALL_INSTRUMENTS = 0;

    @Option(names = "--account", required = true, paramLabel = "A", description = "An account ID or name.")
    private String account;

    @Option(names = "--instrument", paramLabel = "I", description = "An instrument ID or symbol (default: all).")
    private @Nullable String instrument;

    @Option(names = "--min-position", paramLabel = "N", description = "Read at log position N or later.")
    private long minPosition;

    @Override
    protected ExitStatus runWithClient(RuthvenClient client) {
        if (minPosition < 0) {
            throw new UsageException("--min-position must not be negative, but is " + minPosition);
        }
        int accountId = ClusterReferences.resolveOption("--account", account, ClusterReferences.indexAccounts(client));
        int instrumentId = instrument == null
                ? ALL_INSTRUMENTS
                : ClusterReferences.resolveOption(
                        "--instrument", instrument, ClusterReferences.indexInstruments(client));
        Versioned<List<PositionRow>> answer = client.readPositions(accountId, instrumentId, minPosition)
                .exceptionally(PositionsCommand::rethrowFailure)
                .join();
        printResult(new JsonObject()
                .put("position", answer.position())
                .put(
                        "rows",
                        answer.value().stream()
                                .map(PositionsCommand::describeRow)
                                .toList()));
        return ExitStatus.SUCCESS;
    }

    /** An undefined ID is wrong usage, as an undefined name is. */
    private static Versioned<List<PositionRow>> rethrowFailure(Throwable failure) {
        RequestFailedException cause = RequestFailedException.fromCause(failure);
        throw cause.getCode() == ErrorCode.NOT_FOUND ? new UsageException(String.valueOf(cause.getMessage())) : cause;
    }

    private static JsonObject describeRow(PositionRow row) {
        return new JsonObject()
                .put("account_id", row.accountId())
                .put("instrument_id", row.instrumentId())
                .put("quantity", row.quantity())
                .put("cash", row.cash());
    }
}
