package io.ruthven.cli.eod;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** Archives trade dates and closes them. The cluster refuses to close a date with a booking that the archive lacks. */
record DateCloser(
        RuthvenClient client,
        Path outputDirectory,
        Function<String, LongConsumer> progressFactory,
        Consumer<String> printer) {
    private static final int MAX_ARCHIVE_ATTEMPTS = 5;

    /** The cluster's answer to the last attempt to close {@code dates}. */
    record Outcome(Result result, List<LocalDate> dates) {}

    Outcome closeDatesBefore(LocalDate tradeDate, boolean confirmed) throws IOException {
        Set<OpenDate> archived = new HashSet<>();
        for (int attempt = 1; ; attempt++) {
            LedgerSummary summary = client.getSummary().join().value();
            List<OpenDate> earlierDates = OpenDate.groupSources(summary.sources(), tradeDate::isAfter);
            for (OpenDate date : earlierDates) {
                if (archived.add(date)) {
                    new FillArchive(outputDirectory, date).writeAndVerify(client, progressFactory);
                }
            }
            String checksum = FillArchive.computeJointChecksum(outputDirectory, earlierDates);
            Result result = client.submit(new CloseDates(tradeDate, summary.position(), checksum, confirmed))
                    .join();
            if (result.reason() != Reason.ARCHIVE_INCOMPLETE || attempt == MAX_ARCHIVE_ATTEMPTS) {
                return new Outcome(
                        result, earlierDates.stream().map(OpenDate::tradeDate).toList());
            }
            printer.accept("ruthven: a fill for an earlier date arrived during the archive; archiving again");
        }
    }
}
