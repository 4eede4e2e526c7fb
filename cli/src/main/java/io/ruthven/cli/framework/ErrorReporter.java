package io.ruthven.cli.framework;

import io.ruthven.client.config.ConfigException;
import io.ruthven.csv.CsvException;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.cut.InvalidSelectionException;
import java.io.FileNotFoundException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an exception into a one-line message and an exit status. {@code RUTHVEN_DEBUG=1} adds the stack trace. */
public final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
    private final boolean json;

    public ErrorReporter(boolean json) {
        this.json = json;
    }

    /** Returns the user-facing message of {@code failure}, without the wrappers that futures and streams add. */
    public static String describeFailure(Throwable failure) {
        Throwable cause = unwrapCause(failure);
        if (cause instanceof NoSuchFileException e) {
            return e.getFile() + ": no such file or directory";
        }
        if (cause instanceof AccessDeniedException e) {
            return e.getFile() + ": permission denied";
        }
        if (cause instanceof FileAlreadyExistsException e) {
            return e.getFile() + ": a file with this name already exists";
        }
        String message = cause.getMessage();
        return message == null ? cause.toString() : message;
    }

    /** Reports an error that was found before parsing, and returns its exit status. */
    public int reportUsageError(CommandLine command, String message) {
        printError(command, message);
        return ExitStatus.USAGE.getCode();
    }

    @Override
    public int handleParseException(ParameterException failure, String[] arguments) {
        CommandLine command = failure.getCommandLine();
        PrintWriter err = command.getErr();
        printError(command, describeFailure(failure));
        if (!UnmatchedArgumentException.printSuggestions(failure, err)
                && !command.getSubcommands().isEmpty()) {
            command.usage(err);
        } else {
            err.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
        }
        return ExitStatus.USAGE.getCode();
    }

    @Override
    public int handleExecutionException(Exception failure, CommandLine command, ParseResult parseResult) {
        printError(command, describeFailure(failure));
        if ("1".equals(System.getenv("RUTHVEN_DEBUG"))) {
            failure.printStackTrace(command.getErr());
        }
        Throwable cause = unwrapCause(failure);
        boolean isUsageError = cause instanceof UsageException
                || cause instanceof CsvException
                || cause instanceof InvalidSelectionException
                || cause instanceof ConfigException
                || cause instanceof InvalidCommandException
                || cause instanceof FileNotFoundException
                || cause instanceof NoSuchFileException
                || cause instanceof AccessDeniedException;
        return (isUsageError ? ExitStatus.USAGE : ExitStatus.FAILURE).getCode();
    }

    private void printError(CommandLine command, String message) {
        command.getErr().println("ruthven: " + message);
        Object userObject = command.getCommand();
        if (json && !(userObject instanceof BaseCommand base && base.isResultPrinted())) {
            new JsonObject().put("error", message).writeJson(command.getOut());
        }
    }

    private static Throwable unwrapCause(Throwable failure) {
        boolean isWrapper = failure instanceof CompletionException
                || failure instanceof ExecutionException
                || failure instanceof UncheckedIOException;
        Throwable cause = failure.getCause();
        return isWrapper && cause != null ? unwrapCause(cause) : failure;
    }
}
