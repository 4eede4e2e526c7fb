package io.ruthven.cli.bench;

import io.ruthven.cli.frame.BaseCommand;
import io.ruthven.cli.frame.ErrorReporter;
import io.ruthven.cli.frame.ExitStatus;
import io.ruthven.cli.frame.JsonObject;
import io.ruthven.loadgen.report.Figures;
import io.ruthven.loadgen.verify.VerificationException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;

/** A command that runs a benchmark and prints its figures, or {@code verified: false} if an answer is wrong or missing. */
public abstract class FiguresCommand extends BaseCommand {
    protected abstract Figures runBenchmark() throws IOException;

    @Override
    protected final ExitStatus runCommand() throws IOException {
        try {
            printFigures(runBenchmark());
            return ExitStatus.SUCCESS;
        } catch (VerificationException | CompletionException e) {
            printFigures(new Figures().put("verified", false).put("error", ErrorReporter.describeFailure(e)));
            throw e;
        }
    }

    private void printFigures(Figures figures) {
        printResult(toJson(figures), out -> out.print(figures.formatText()));
    }

    private static JsonObject toJson(Figures figures) {
        JsonObject json = new JsonObject();
        figures.getValues().forEach((name, value) -> json.put(name, convertValue(value)));
        return json;
    }

    private static Object convertValue(Object value) {
        if (value instanceof List<?> elements) {
            return elements.stream().map(FiguresCommand::convertValue).toList();
        }
        return value instanceof Figures nested ? toJson(nested) : value;
    }
}
