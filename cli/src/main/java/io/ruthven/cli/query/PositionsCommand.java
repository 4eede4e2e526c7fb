package io.ruthven.cli.query;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.Versioned;
import io.ruthven.client.read.NamedRow;
import io.ruthven.client.read.ReadStream;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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

    @Option(
            names = "--where",
            paramLabel = "NAME=VALUE",
            description =
                    "Only the rows with this attribute, desk, currency or symbol. Values of one name are alternatives. Takes a cut.")
    private List<String> conditions = new ArrayList<>();

    @Option(names = "--min-position", paramLabel = "N", description = "Read at log position N or later.")
    private long minPosition;

    @Override
    protected ExitStatus runWithClient(RuthvenClient client) throws IOException {
        if (minPosition < 0) {
            throw new UsageException("--min-position must not be negative, but is " + minPosition);
        }
        if (account == null ? desk.isEmpty() && instrument == null && conditions.isEmpty() : !desk.isEmpty()) {
            throw new UsageException(
                    "expected --account, --desk, --instrument or --where; only --instrument and --where combine with another");
        }
        int instrumentId =
                instrument == null ? ALL_INSTRUMENTS : ClusterReferences.resolveInstrument(client, instrument);
        if (!conditions.isEmpty()) {
            printSelectedRows(client, instrumentId);
        } else if (account == null) {
            try (ReadStream<NamedRow> rows =
                    awaitRead(client.openPositions(new Query.Rows(desk, instrumentId), minPosition))) {
                printNamedRows(
                        rows.getWatermark().position(), rows.streamBatches().flatMap(List::stream));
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

    private void printSelectedRows(RuthvenClient client, int instrumentId) throws IOException {
        int accountId = account == null ? 0 : ClusterReferences.resolveAccount(client, account);
        List<String> allConditions = new ArrayList<>(conditions);
        if (!desk.isEmpty()) {
            allConditions.add("desk=" + desk);
        }
        try (Cut cut = SelectedPositions.createCut(client)) {
            if (cut.getPosition() < minPosition) {
                throw new CommandFailedException(
                        "the log ends at position " + cut.getPosition() + ", before --min-position " + minPosition);
            }
            printNamedRows(
                    cut.getPosition(), SelectedPositions.streamRows(cut, allConditions, accountId, instrumentId));
        }
    }

    /** Prints while it reads. A failure leaves the JSON unterminated, so that it cannot pass for a whole answer. */
    private void printNamedRows(long position, Stream<NamedRow> stream) {
        Iterator<JsonObject> rows = stream.map(named -> describeRow(named.row())
                        .put("account_name", named.accountName())
                        .put("symbol", named.symbol()))
                .iterator();
        printResult(new JsonObject().put("position", position).put("rows", rows));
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
