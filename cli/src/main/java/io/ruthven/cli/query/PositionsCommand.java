package io.ruthven.cli.query;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.Versioned;
import io.ruthven.client.read.NamedRow;
import io.ruthven.client.read.ReadStream;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven positions}. */
@Command(name = "positions", description = "Read the rows of an account, a desk or an instrument at one log position.")
public final class PositionsCommand extends ClientCommand {
    private static final int ALL_INSTRUMENTS = 0;

    @Option(names = "--account", paramLabel = "A", description = "An account ID or name.")
    private @Nullable String account;

    @Option(names = "--desk", paramLabel = "D", description = "All accounts of this desk.")
    private String desk = "";

    @Option(names = "--instrument", paramLabel = "I", description = "An instrument ID or symbol (default: all).")
    private @Nullable String instrument;

    @Option(names = "--min-position", paramLabel = "N", description = "Read at log position N or later.")
    private long minPosition;

    @Override
    protected ExitStatus runWithClient(RuthvenClient client) {
        if (minPosition < 0) {
            throw new UsageException("--min-position must not be negative, but is " + minPosition);
        }
        if (account == null ? desk.isEmpty() && instrument == null : !desk.isEmpty()) {
            throw new UsageException(
                    "expected --account, --desk or --instrument; only --instrument combines with another");
        }
        int instrumentId =
                instrument == null ? ALL_INSTRUMENTS : ClusterReferences.resolveInstrument(client, instrument);
        if (account == null) {
            try (ReadStream<NamedRow> rows =
                    awaitRead(client.openPositions(new Query.Rows(desk, instrumentId), minPosition))) {
                printNamedRows(rows);
            }
        } else {
            Versioned<List<PositionRow>> answer = awaitRead(
                    client.readPositions(ClusterReferences.resolveAccount(client, account), instrumentId, minPosition));
            printResult(new JsonObject()
                    .put("position", answer.position())
                    .put(
                            "rows",
                            answer.value().stream()
                                    .map(PositionsCommand::describeRow)
                                    .toList()));
        }
        return ExitStatus.SUCCESS;
    }

    /** Prints while it reads. A failure leaves the JSON unterminated, so that it cannot pass for a whole answer. */
    private void printNamedRows(ReadStream<NamedRow> stream) {
        Iterator<JsonObject> rows = stream.streamBatches()
                .flatMap(List::stream)
                .map(named -> describeRow(named.row())
                        .put("account_name", named.accountName())
                        .put("symbol", named.symbol()))
                .iterator();
        printResult(new JsonObject()
                .put("position", stream.getWatermark().position())
                .put("rows", rows));
    }

    /** An undefined ID is wrong usage, as an undefined name is. */
    private static <T> T awaitRead(CompletableFuture<T> read) {
        return read.exceptionally(failure -> {
                    RequestFailedException cause = RequestFailedException.fromCause(failure);
                    throw cause.getCode() == ErrorCode.NOT_FOUND
                            ? new UsageException(String.valueOf(cause.getMessage()))
                            : cause;
                })
                .join();
    }

    private static JsonObject describeRow(PositionRow row) {
        return new JsonObject()
                .put("account_id", row.accountId())
                .put("instrument_id", row.instrumentId())
                .put("quantity", row.quantity())
                .put("cash", row.cash());
    }
}
