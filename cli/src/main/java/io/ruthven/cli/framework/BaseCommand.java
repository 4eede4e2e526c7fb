package io.ruthven.cli.framework;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that prints one result. An exception becomes an error message through {@link ErrorReporter}. */
@Command(sortOptions = false, abbreviateSynopsis = true)
public abstract class BaseCommand implements Callable<Integer> {
    /** How long a result waits for the messages that precede it on a terminal. */
    private static final long MESSAGE_TIMEOUT_MS = 100;

    @Spec
    private CommandSpec spec;

    @Option(names = "--json", description = "Print the result as one JSON object.")
    private boolean json;

    private final MessageQueue messages =
            new MessageQueue(message -> getCommandLine().getErr().println(message));
    private boolean resultPrinted;

    protected abstract ExitStatus runCommand() throws Exception;

    @Override
    public final Integer call() throws Exception {
        try {
            OutputOptions.requireDistinctFiles(getCommandLine().getParseResult());
            return runCommand().getCode();
        } finally {
            messages.flush().join();
            forEachClientOptions(ClientOptions::closeHistory);
        }
    }

    /** Prints {@code result} as JSON with {@code --json}, else as aligned text. */
    protected final void printResult(JsonObject result) {
        printResult(result, out -> TextPrinter.printObject(out, result));
    }

    /** Prints {@code result} as JSON with {@code --json}, else calls {@code textPrinter} with standard output. */
    protected final void printResult(JsonObject result, Consumer<PrintWriter> textPrinter) {
        try {
            forEachClientOptions(ClientOptions::saveHistory);
        } finally {
            writeResult(result, textPrinter);
        }
    }

    private void writeResult(JsonObject result, Consumer<PrintWriter> textPrinter) {
        PrintWriter out = getCommandLine().getOut();
        resultPrinted = true;
        messages.flush()
                .thenApply(unused -> true)
                .completeOnTimeout(false, MESSAGE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
        if (json) {
            result.writeJson(out);
        } else {
            textPrinter.accept(out);
        }
        if (out.checkError()) {
            throw new CommandFailedException("cannot write the result to standard output");
        }
    }

    /** Prints and flushes a part of an unbounded output. */
    protected final void printLines(CharSequence lines) {
        forEachClientOptions(ClientOptions::saveHistory);
        if (getCommandLine().getOut().append(lines).checkError()) {
            throw new CommandFailedException("cannot write to standard output");
        }
    }

    /** Prints one line on standard error, without waiting for it. Thread-safe. */
    protected final void printMessage(String message) {
        messages.addMessage(message);
    }

    /** Starts a progress counter on standard error; {@code unit} names what it counts, such as "rows loaded". */
    protected final Progress startProgress(String unit) {
        return new Progress(unit, this::printMessage, System::nanoTime);
    }

    boolean isResultPrinted() {
        return resultPrinted;
    }

    private void forEachClientOptions(Consumer<ClientOptions> action) {
        for (Object mixin : getCommandLine().getMixins().values()) {
            if (mixin instanceof ClientOptions options) {
                action.accept(options);
            }
        }
    }

    private CommandLine getCommandLine() {
        return spec.commandLine();
    }
}
