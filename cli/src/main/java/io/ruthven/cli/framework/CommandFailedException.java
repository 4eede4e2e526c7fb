package io.ruthven.cli.framework;

/** A failed operation. Ends the command with {@link ExitStatus#FAILURE}. */
public final class CommandFailedException extends RuntimeException {
    public CommandFailedException(String message) {
        super(message);
    }

    public CommandFailedException(String message, Throwable cause) {
        super(message, cause);
    }
}
