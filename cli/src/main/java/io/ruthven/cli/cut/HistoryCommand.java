package io.ruthven.cli.cut;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.Polling;
import io.ruthven.client.CutLister;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CutPage;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.SliceStatus;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven history}. */
@Command(
        name = "history",
        description = "Show or delete the retained history.",
        subcommands = {HistoryCommand.Show.class, HistoryCommand.Delete.class})
public final class HistoryCommand {
    private static JsonObject describeHistory(RuthvenClient client) {
        CutPage page = new CutLister(client).readTotals();
        return new JsonObject()
                .put("oldest_position", page.oldestPosition())
                .put("retained_cut_count", page.retainedCount());
    }

    @Command(name = "show", description = "Show the position after which the history is complete.")
    static final class Show extends ClientCommand {
        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            printResult(describeHistory(client));
            return ExitStatus.SUCCESS;
        }
    }

    @Command(
            name = "delete",
            description =
                    "Delete old history of closed dates from every replica. End-of-day cuts stay. This cannot be undone.")
    static final class Delete extends ClientCommand {
        static final class Limit {
            @Option(
                    names = "--through-date",
                    paramLabel = "DATE",
                    description = "Delete up to the first retained end-of-day cut of this trade date.")
            @Nullable
            LocalDate tradeDate;

            @Option(
                    names = "--through-position",
                    paramLabel = "N",
                    description = "Delete up to the newest retained checkpoint at or below N.")
            long position;
        }

        @ArgGroup(multiplicity = "1")
        private Limit limit = new Limit();

        @Option(names = "--release-cuts", description = "Also release the intraday cuts that need that history.")
        private boolean releasesCuts;

        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            CutLister cuts = new CutLister(client);
            long position = limit.tradeDate == null ? limit.position : findEndOfDayPosition(cuts, limit.tradeDate);
            if (!releasesCuts) {
                requireNoIntradayCut(cuts, position);
                requireCheckInLog(client);
            }
            awaitStableSlices(client, position);
            Result result =
                    client.submit(new DeleteHistory(position, releasesCuts)).join();
            if (result.status() == Status.CONFLICT) {
                throw describeRetainedCut(result.position(), position);
            }
            return printCommandResult(describeHistory(client), result);
        }

        /** The log deletes the history of a sharded cluster only up to slice files that three copies hold. */
        private void awaitStableSlices(RuthvenClient client, long position) {
            if (!client.getSliceMap().join().value().isSharded()) {
                return;
            }
            long retainedPosition = client.getSliceStatus(0, 0).join().checkpoints().stream()
                    .filter(checkpoint ->
                            checkpoint.retention().canStartHistory() && checkpoint.getPosition() <= position)
                    .mapToLong(SliceStatus.Checkpoint::getPosition)
                    .max()
                    .orElse(0);
            if (!Polling.waitUntil(
                    getTimeout(), () -> client.getSliceStatus(0, 0).join().stablePosition() >= retainedPosition)) {
                throw new CommandFailedException("nothing was deleted, because slice checkpoint " + retainedPosition
                        + " is not stable yet; that needs three running copies of every slice");
            }
        }

        /** A restatement lies after commands that may be unarchived, or belong to later trade dates. */
        private static long findEndOfDayPosition(CutLister cuts, LocalDate tradeDate) {
            return cuts.findFirstEndOfDay(tradeDate)
                    .orElseThrow(() -> new CommandFailedException(
                            "trade date " + tradeDate + " has no retained end-of-day cut; use --through-position"))
                    .position();
        }

        private static void requireNoIntradayCut(CutLister cuts, long position) {
            cuts.streamCuts(0, false)
                    .takeWhile(cut -> cut.position() < position)
                    .filter(cut -> cut.endOfDay() == null)
                    .findFirst()
                    .ifPresent(cut -> {
                        throw describeRetainedCut(cut.position(), position);
                    });
        }

        /** Only the logged check detects a past cut that is requested after {@link #requireNoIntradayCut}. */
        private static void requireCheckInLog(RuthvenClient client) {
            int version = client.getStatus().join().findStateMachineVersion().orElse(Integer.MAX_VALUE);
            if (version >= CommandType.DELETE_HISTORY.getMinVersion()
                    && version < CommandType.DELETE_UNUSED_HISTORY.getMinVersion()) {
                throw new CommandFailedException(
                        "no retained cut needs this history, but state machine version " + version
                                + " would also release a past cut that is requested meanwhile; complete the upgrade, or add --release-cuts");
            }
        }

        private static CommandFailedException describeRetainedCut(long cutPosition, long position) {
            return new CommandFailedException("the retained cut " + cutPosition + " needs the history before position "
                    + position + "; add --release-cuts to release it and any others");
        }
    }
}
