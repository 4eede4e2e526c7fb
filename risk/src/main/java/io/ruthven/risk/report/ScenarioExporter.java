package io.ruthven.risk.report;

import de.siegmar.fastcsv.writer.CsvWriter;
import io.ruthven.csv.CsvOutput;
import java.io.IOException;
import java.io.OutputStream;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a report's scenario vectors as CSV: one row per firm, desk and account that has figures. */
public final class ScenarioExporter {
    private ScenarioExporter() {}

    public static void exportScenarios(RiskReport report, OutputStream output) throws IOException {
        try (CsvWriter writer = CsvOutput.openWriter(output)) {
            Stream<String> dates = report.scenarioDates().stream().map(LocalDate::toString);
            writer.writeRecord(Stream.concat(Stream.of("scope", "desk", "account_id"), dates)
                    .toList());
            writeRow(writer, "firm", "", "", report.firm());
            report.desks().forEach(desk -> writeRow(writer, "desk", desk.desk(), "", desk.figures()));
            report.accounts()
                    .forEach(risk -> writeRow(
                            writer,
                            "account",
                            risk.account().desk(),
                            Integer.toString(risk.account().id()),
                            risk.figures()));
        }
    }

    private static void writeRow(
            CsvWriter writer, String scope, String desk, String accountId, @Nullable RiskFigures figures) {
        if (figures == null) {
            return;
        }
        Stream<String> profits = Arrays.stream(figures.scenarioProfits()).mapToObj(Double::toString);
        writer.writeRecord(Stream.concat(Stream.of(scope, CsvOutput.escapeFormula(desk), accountId), profits)
                .toList());
    }
}
