package io.ruthven.cli.eod;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.eod.DefinedSources;
import io.ruthven.protocol.command.DefineSource;
import io.ruthven.protocol.command.FinishDate;
import io.ruthven.protocol.command.Result;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven source}. */
@Command(
        name = "source",
        description = "State which sources must finish a trade date before it closes.",
        subcommands = {SourceCommand.Define.class, SourceCommand.Finish.class, SourceCommand.ListSources.class})
public final class SourceCommand {
    /** Returns the first failure, or else the last result. Every source is validated before any command is sent. */
    private static Result submitForEach(
            RuthvenClient client,
            List<Integer> sources,
            Function<Integer, io.ruthven.protocol.command.Command> factory) {
        List<CompletableFuture<Result>> results = sources.stream().map(factory).toList().stream()
                .map(client::submit)
                .toList();
        return results.stream()
                .map(CompletableFuture::join)
                .reduce((first, next) -> first.isSuccess() ? next : first)
                .orElseThrow();
    }

    @Command(name = "define", description = "Keep each date open until this source has finished it.")
    static final class Define extends ClientCommand {
        @Option(names = "--source", required = true, paramLabel = "S", split = ",", description = "The sources.")
        private List<Integer> sources;

        @Option(
                names = "--from-date",
                required = true,
                paramLabel = "D",
                description = "Its first trade date, YYYY-MM-DD.")
        private LocalDate firstDate;

        @Option(names = "--to-date", paramLabel = "D", description = "Its last trade date, once it is discontinued.")
        private @Nullable LocalDate lastDate;

        @Option(
                names = "--in-date-order",
                description =
                        "It sends no date ahead of its backlog, so a fill of a later date also finishes the earlier ones.")
        private boolean isInDateOrder;

        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            if (lastDate != null && lastDate.isBefore(firstDate)) {
                throw new UsageException("--to-date " + lastDate + " precedes --from-date " + firstDate);
            }
            return printCommandResult(
                    new JsonObject(),
                    submitForEach(
                            client, sources, source -> new DefineSource(source, firstDate, lastDate, isInDateOrder)));
        }
    }

    @Command(name = "finish", description = "State that a defined source has sent every booking up to a trade date.")
    static final class Finish extends ClientCommand {
        @Option(names = "--source", required = true, paramLabel = "S", split = ",", description = "The sources.")
        private List<Integer> sources;

        @Option(names = "--trade-date", required = true, paramLabel = "D", description = "The date, YYYY-MM-DD.")
        private LocalDate tradeDate;

        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            return printCommandResult(
                    new JsonObject(), submitForEach(client, sources, source -> new FinishDate(source, tradeDate)));
        }
    }

    @Command(name = "list", description = "List the defined sources and their last finished dates.")
    static final class ListSources extends ClientCommand {
        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            printResult(new JsonObject()
                    .put(
                            "sources",
                            DefinedSources.fetchSources(client).join().sources().stream()
                                    .map(source -> new JsonObject()
                                            .put("source", source.definition().source())
                                            .put(
                                                    "from_date",
                                                    source.definition().firstDate())
                                            .put("to_date", source.definition().lastDate())
                                            .put(
                                                    "in_date_order",
                                                    source.definition().isInDateOrder())
                                            .put("finished_date", source.finishedDate()))
                                    .toList()));
            return ExitStatus.SUCCESS;
        }
    }
}
