package io.ruthven.cli.query;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.Versioned;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.DismissPending;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.PendingAmendment;
import java.time.LocalDate;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven pending}. */
@Command(
        name = "pending",
        description = "List or dismiss the cancels and corrections whose original fill has not arrived.",
        subcommands = {PendingCommand.ListPending.class, PendingCommand.Dismiss.class})
public final class PendingCommand {
    @Command(name = "list", description = "List the pending cancels and corrections.")
    static final class ListPending extends ClientCommand {
        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            Versioned<List<PendingAmendment>> answer =
                    client.listPendingAmendments().join();
            printResult(new JsonObject()
                    .put("position", answer.position())
                    .put(
                            "pending",
                            answer.value().stream()
                                    .map(PendingCommand::describeAmendment)
                                    .toList()));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "dismiss", description = "Remove a pending cancel or correction whose original will never arrive.")
    static final class Dismiss extends ClientCommand {
        @Option(
                names = "--trade-date",
                required = true,
                paramLabel = "D",
                description = "Its own trade date, YYYY-MM-DD.")
        private LocalDate tradeDate;

        @Option(names = "--source", required = true, paramLabel = "S", description = "Its source.")
        private int source;

        @Option(names = "--fill-id", required = true, paramLabel = "ID", description = "Its own fill ID.")
        private String fillId;

        @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "Recorded in the fill history.")
        private String reason;

        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            DismissPending command = new DismissPending(new FillId(tradeDate, source, fillId), reason);
            return printCommandResult(new JsonObject(), client.submit(command).join());
        }
    }

    public static JsonObject describeAmendment(PendingAmendment pending) {
        Amendment amendment = pending.amendment();
        return new JsonObject()
                .put("position", pending.position())
                .put("time", EpochMicros.toInstant(pending.timestampMicros()))
                .put("action", amendment instanceof Cancel ? "cancel" : "correct")
                .put("trade_date", amendment.id().tradeDate())
                .put("source", amendment.id().source())
                .put("fill_id", amendment.id().text())
                .put("original_trade_date", amendment.originalId().tradeDate())
                .put("original_fill_id", amendment.originalId().text());
    }
}
