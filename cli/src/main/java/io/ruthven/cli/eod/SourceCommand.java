package io.ruthven.cli.eod;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.eod.DefinedSources;
import io.ruthven.protocol.command.DefineSource;
import io.ruthven.protocol.command.FinishDate;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven source}. */
@Command(
        name = "source",
        description = "State which sources must finish a trade date before it closes.",
        subcommands = {SourceCommand.Define.class, SourceCommand.Finish.class, SourceCommand.ListSources.class})
public final class SourceCommand {
    @Command(name = "define", description = "Keep each date open until this source has finished it.")
    static final class Define extends ClientCommand {
        @Option(names = "--source", required = true, paramLabel = "S", description = "The source.")
        private int source;

        @Option(
                names = "--from-date",
                required = true,
                paramLabel = "D",
                description = "Its first trade date, YYYY-MM-DD.")
        private LocalDate firstDate;

        @Option(names = "--to-date", paramLabel = "D", description = "Its last trade date, once it is discontinued.")
        private @Nullable LocalDate lastDate;

        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            if (lastDate != null && lastDate.isBefore(firstDate)) {
                throw new UsageException("--to-date " + lastDate + " precedes --from-date " + firstDate);
            }
            return printCommandResult(
                    new JsonObject(),
                    client.submit(new DefineSource(source, firstDate, lastDate)).join());
        }
    }

    @Command(name = "finish", description = "State that a defined source has sent every booking up to a trade date.")
    static final class Finish extends ClientCommand {
        @Option(names = "--source", required = true, paramLabel = "S", description = "The source.")
        private int source;

        @Option(names = "--trade-date", required = true, paramLabel = "D", description = "The date, YYYY-MM-DD.")
        private LocalDate tradeDate;

        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            return printCommandResult(
                    new JsonObject(),
                    client.submit(new FinishDate(source, tradeDate)).join());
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
                                            .put("finished_date", source.finishedDate()))
                                    .toList()));
            return ExitStatus.SUCCESS;
        }
    }
}
